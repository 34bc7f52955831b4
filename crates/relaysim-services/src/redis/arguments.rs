//! The arguments of a command, parsed as strictly as Redis does.

use bytes::Bytes;

use super::reply::{CommandError, CommandResult};

pub(super) const SYNTAX_ERROR: &str = "syntax error";

pub(super) struct Arguments<'a> {
    /// The command, in lower case.
    pub command: &'static str,
    pub remaining: &'a [Bytes],
}

pub(super) fn parse_integer(bytes: &[u8]) -> Option<i64> {
    str::from_utf8(bytes).ok()?.parse().ok().filter(|value: &i64| value.to_string().as_bytes() == bytes)
}

/// Redis uses C's `strtod`, whose hexadecimal numbers are not simulated.
pub(super) fn parse_float(bytes: &[u8]) -> CommandResult<Option<f64>> {
    let text = String::from_utf8_lossy(bytes);
    if matches!(text.trim_start_matches(['+', '-']).as_bytes(), [b'0', b'x' | b'X', ..]) {
        return Err(CommandError::Unsupported(format!("the hexadecimal number {text}")));
    }
    Ok(text.parse().ok().filter(|value: &f64| !value.is_nan()))
}

pub(super) fn create_arity_error(command: &str) -> CommandError {
    format!("wrong number of arguments for '{command}' command").as_str().into()
}

impl<'a> Arguments<'a> {
    pub fn take_bytes(&mut self) -> CommandResult<&'a Bytes> {
        Ok(self.remaining.split_off_first().ok_or(SYNTAX_ERROR)?)
    }

    pub fn take_integer(&mut self) -> CommandResult<i64> {
        Ok(parse_integer(self.take_bytes()?).ok_or("value is not an integer or out of range")?)
    }

    /// Takes a last argument, if there is one.
    pub fn take_optional_integer(&mut self) -> CommandResult<Option<i64>> {
        match self.remaining {
            [] => Ok(None),
            [_] => self.take_integer().map(Some),
            _ => Err(SYNTAX_ERROR.into()),
        }
    }

    /// As [`Self::take_optional_integer`], for a value that must not be negative.
    pub fn take_optional_count(&mut self) -> CommandResult<Option<i64>> {
        if matches!(self.remaining, [count] if parse_integer(count).is_none_or(i64::is_negative)) {
            return Err("value is out of range, must be positive".into());
        }
        self.take_optional_integer()
    }

    pub fn take_float(&mut self) -> CommandResult<f64> {
        let bytes = self.take_bytes()?;
        let mut significand = bytes.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
        // Such a number is zero or infinite only after an underflow or an overflow.
        let has_nonzero_digit = significand.any(|byte| (b'1'..=b'9').contains(byte));
        let value = parse_float(bytes)?.filter(|value| !has_nonzero_digit || value.is_finite() && *value != 0.0);
        Ok(value.ok_or("value is not a valid float")?)
    }

    /// Returns the next argument in lower case.
    pub fn take_keyword(&mut self) -> Option<String> {
        self.remaining.split_off_first().map(|bytes| String::from_utf8_lossy(bytes).to_ascii_lowercase())
    }

    /// Takes the next argument only if it is `keyword`.
    pub fn take_flag(&mut self, keyword: &str) -> bool {
        let is_present = self.remaining.first().is_some_and(|bytes| bytes.eq_ignore_ascii_case(keyword.as_bytes()));
        is_present && self.remaining.split_off_first().is_some()
    }

    pub fn take_pairs(&mut self) -> CommandResult<&'a [[Bytes; 2]]> {
        match std::mem::take(&mut self.remaining).as_chunks() {
            (pairs, []) => Ok(pairs),
            _ => Err(create_arity_error(self.command)),
        }
    }

    pub fn expect_end(&self) -> CommandResult<()> {
        if self.remaining.is_empty() { Ok(()) } else { Err(SYNTAX_ERROR.into()) }
    }

    /// Another version of Redis may have `option`, so a syntax error could be a wrong answer.
    pub fn refuse_option<T>(&self, option: &str) -> CommandResult<T> {
        Err(CommandError::Unsupported(format!("{} with {}", self.command.to_uppercase(), option.to_uppercase())))
    }
}
