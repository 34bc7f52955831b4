//! Finds the watched texts in a log message, in time that does not depend on their number.

use aho_corasick::AhoCorasick;

/// std's vectorized search is faster than the automaton for this many texts.
const MAX_SEPARATE_SEARCH_COUNT: usize = 4;

/// A set of texts. Its methods allocate, so a run calls them on the side heap.
#[derive(Default)]
pub(crate) struct LogMatcher {
    texts: Vec<String>,
    /// Built by the first search after a change of `texts`.
    automaton: Option<AhoCorasick>,
}

impl LogMatcher {
    pub(crate) fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    pub(crate) fn add_text(&mut self, text: &str) {
        self.texts.push(text.to_owned());
        self.automaton = None;
    }

    /// Returns false only if `message` contains no text. Unlike the other methods, it does not allocate.
    pub(crate) fn can_match(&self, message: &str) -> bool {
        if self.texts.len() <= MAX_SEPARATE_SEARCH_COUNT {
            return self.texts.iter().any(|text| message.contains(text));
        }
        self.automaton.as_ref().is_none_or(|automaton| automaton.is_match(message))
    }

    /// Lists each text that `message` contains once, in ascending order.
    pub(crate) fn find_texts<'a>(&mut self, message: &'a str) -> Vec<&'a str> {
        let build_automaton = || AhoCorasick::new(&self.texts).expect("the texts have fewer than 2^31 bytes");
        let matches = self.automaton.get_or_insert_with(build_automaton).find_overlapping_iter(message);
        let mut texts = Vec::from_iter(matches.filter_map(|found| message.get(found.range())));
        texts.sort_unstable();
        texts.dedup();
        texts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn finds_the_same_texts_as_contains(texts in prop::collection::btree_set("[abé]{0,3}", 0..8), message in "[abé]{0,12}") {
            let mut matcher = LogMatcher::default();
            texts.iter().for_each(|text| matcher.add_text(text));
            prop_assert_eq!(matcher.find_texts(&message), Vec::from_iter(texts.iter().filter(|text| message.contains(*text))));
            prop_assert_eq!(matcher.can_match(&message), texts.iter().any(|text| message.contains(text)));
        }
    }
}
