//! The patterns of `KEYS`, `SCAN` and `PSUBSCRIBE`. Unlike in paths, braces and slashes are ordinary bytes.

/// Returns the rest of `pattern` after its first element, if that element matches `byte`.
fn match_element(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    match pattern {
        [] => None,
        [b'?', rest @ ..] => Some(rest),
        [b'[', b'^', class @ ..] => Some(match_class(class, byte)).filter(|result| !result.0).map(|result| result.1),
        [b'[', class @ ..] => Some(match_class(class, byte)).filter(|result| result.0).map(|result| result.1),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte).then_some(rest),
    }
}

/// Returns whether the class has `byte`, and the rest of the pattern.
fn match_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_member = false;
    loop {
        let (first, last, rest) = match class {
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] | rest @ [] => return (is_member, rest),
            [first, b'-', last, rest @ ..] => (first.min(last), first.max(last), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        is_member |= (*first..=*last).contains(&byte);
        class = rest;
    }
}

pub(super) fn matches_pattern(mut pattern: &[u8], mut text: &[u8]) -> bool {
    let mut last_star = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            (pattern, last_star) = (rest, Some((rest, text)));
        } else if text.is_empty() {
            return pattern.is_empty();
        } else if let Some(rest) = match_element(pattern, text[0]) {
            (pattern, text) = (rest, &text[1..]);
        } else if let Some((star_pattern, [_, rest @ ..])) = last_star {
            (pattern, text, last_star) = (star_pattern, rest, Some((star_pattern, rest)));
        } else {
            return false;
        }
    }
}
