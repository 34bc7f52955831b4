//! Replies, and their encodings in RESP2 and RESP3. redis-protocol's frames lack the null array of RESP2.

use std::fmt::Write;

use bytes::{Bytes, BytesMut};

#[derive(Debug)]
pub(super) enum Reply {
    Status(&'static str),
    Error(String),
    Integer(i64),
    Double(f64),
    Bulk(Bytes),
    Text(String),
    Null,
    NullArray,
    Array(Vec<Reply>),
    Set(Vec<Reply>),
    Map(Vec<[Reply; 2]>),
    /// An array of pairs, which RESP2 flattens.
    Pairs(Vec<[Reply; 2]>),
    Push(Vec<Reply>),
    /// Several replies to one command.
    Sequence(Vec<Reply>),
}

pub(super) const OK: Reply = Reply::Status("OK");

#[derive(Debug)]
pub(super) enum CommandError {
    /// The error reply of Redis.
    Rejected(String),
    /// Describes the part of the request that is not simulated.
    Unsupported(String),
}

pub(super) type CommandResult<T = Reply> = Result<T, CommandError>;

impl From<&str> for CommandError {
    fn from(message: &str) -> Self {
        Self::Rejected(format!("ERR {message}"))
    }
}

pub(super) fn reject<T>(message: impl AsRef<str>) -> CommandResult<T> {
    Err(message.as_ref().into())
}

/// Returns the shortest text that parses to `value`, with an exponent where Redis has one.
pub(super) fn format_double(value: f64) -> String {
    let scientific = format!("{value:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else { return scientific };
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    let exponent: i32 = exponent.parse().expect("the exponent is an integer");
    let last_digit_exponent = exponent + 1 - digit_count;
    let is_plain = match last_digit_exponent {
        0.. => value.abs() <= (i64::MAX / 2) as f64 || exponent < digit_count + 7,
        _ => last_digit_exponent > -7 || exponent.abs() < 4,
    };
    if is_plain { value.to_string() } else { format!("{mantissa}e{exponent:+}") }
}

impl Reply {
    pub fn encode(self, is_resp3: bool, output: &mut BytesMut) {
        let mut write_line = |marker: char, text: &dyn std::fmt::Display| {
            write!(output, "{marker}{text}\r\n").expect("the buffer grows");
        };
        let select_marker = |resp3_marker| if is_resp3 { resp3_marker } else { '*' };
        let (marker, length, items) = match self {
            Self::Status(text) => return write_line('+', &text),
            Self::Error(text) => return write_line('-', &text.replace(['\r', '\n'], " ")),
            Self::Integer(value) => return write_line(':', &value),
            Self::Double(value) if is_resp3 => return write_line(',', &format_double(value)),
            Self::Double(value) => return Self::Bulk(format_double(value).into()).encode(is_resp3, output),
            Self::Text(text) if is_resp3 => return write_line('=', &format_args!("{}\r\ntxt:{text}", text.len() + 4)),
            Self::Text(text) => return Self::Bulk(text.into()).encode(is_resp3, output),
            Self::Null | Self::NullArray if is_resp3 => return write_line('_', &""),
            Self::Null => return write_line('$', &-1),
            Self::NullArray => return write_line('*', &-1),
            Self::Bulk(bytes) => {
                write_line('$', &bytes.len());
                output.extend_from_slice(&bytes);
                return output.extend_from_slice(b"\r\n");
            }
            Self::Sequence(items) => return items.into_iter().for_each(|item| item.encode(is_resp3, output)),
            Self::Array(items) => ('*', items.len(), items),
            Self::Set(items) => (select_marker('~'), items.len(), items),
            Self::Push(items) => (select_marker('>'), items.len(), items),
            Self::Map(pairs) if is_resp3 => ('%', pairs.len(), pairs.into_flattened()),
            Self::Pairs(pairs) if is_resp3 => {
                ('*', pairs.len(), pairs.into_iter().map(|pair| Self::Array(pair.into())).collect())
            }
            Self::Map(pairs) | Self::Pairs(pairs) => ('*', 2 * pairs.len(), pairs.into_flattened()),
        };
        write_line(marker, &length);
        Self::Sequence(items).encode(is_resp3, output);
    }
}

macro_rules! convert_to_reply {
    ($($type:ty => $convert:expr),* $(,)?) => {$(
        impl From<$type> for Reply {
            fn from(value: $type) -> Self {
                $convert(value)
            }
        }
    )*};
}

convert_to_reply! {
    i64 => Reply::Integer,
    f64 => Reply::Double,
    Bytes => Reply::Bulk,
    &Bytes => |bytes: &Bytes| Reply::Bulk(bytes.clone()),
    &'static str => |text: &'static str| Reply::Bulk(text.into()),
    bool => |value: bool| Reply::Integer(value.into()),
    usize => |count| Reply::Integer(count as i64),
}

impl<T: Into<Reply>> From<Option<T>> for Reply {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl<T: Into<Reply>> FromIterator<T> for Reply {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self::Array(items.into_iter().map(Into::into).collect())
    }
}
