//! A lossless transformation of JSON text that puts similar numbers together, so that they compress.
//!
//! The text is a sequence of literals, each followed by a number. The numbers after equal literals form a column. The
//! transformation knows no schema, so a new field of a verdict needs no change here.

use integer_encoding::{VarIntReader, VarIntWriter};
use std::collections::HashMap;
use std::io::{self, Write};

/// Every number with this many digits fits in a `u64`.
const MAX_DIGIT_COUNT: usize = 19;

pub(super) fn write_number(output: &mut Vec<u8>, number: u64) {
    output.write_varint(number).expect("a vector accepts every write");
}

pub(super) fn read_bytes<'a>(input: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    input.split_off(..length).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// Removes and returns the next literal of `text` and its number, which is `None` at the end.
fn split_token<'a>(text: &mut &'a [u8]) -> (&'a [u8], Option<u64>) {
    // The digits of a name, such as `edge-3`, stay in the literal, so that each name has its own column.
    let is_start = |pair: &[u8]| pair[1].is_ascii_digit() && b":,[\".".contains(&pair[0]);
    let Some(mut start) = text.windows(2).position(is_start).map(|index| index + 1) else {
        return (std::mem::take(text), None);
    };
    let end = start + text[start..].iter().take(MAX_DIGIT_COUNT).take_while(|byte| byte.is_ascii_digit()).count();
    start += text[start..end - 1].iter().take_while(|byte| **byte == b'0').count();
    let number = text[start..end].iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0'));
    let literal = &text[..start];
    *text = &text[end..];
    (literal, Some(number))
}

/// Appends the columns of `text` to `output`.
pub(super) fn write_columns(output: &mut Vec<u8>, mut text: &[u8]) {
    let (mut columns, mut column_indexes, mut sequence) = (Vec::new(), HashMap::new(), Vec::new());
    let last_literal = loop {
        let (literal, number) = split_token(&mut text);
        let Some(number) = number else { break literal };
        let index = *column_indexes.entry(literal).or_insert_with(|| {
            columns.push((literal, Vec::new()));
            columns.len() - 1
        });
        columns[index].1.push(number);
        write_number(&mut sequence, index as u64);
    };
    write_number(output, columns.len() as u64);
    for bytes in columns.iter().map(|(literal, _)| *literal).chain([last_literal, &sequence]) {
        write_number(output, bytes.len() as u64);
        output.extend_from_slice(bytes);
    }
    for (_, numbers) in columns {
        let min = *numbers.iter().min().expect("a column has a number");
        write_number(output, numbers.len() as u64);
        write_number(output, min);
        numbers.into_iter().for_each(|number| write_number(output, number - min));
    }
}

/// Consumes a result of [`write_columns`], and returns its text.
pub(super) fn read_columns(input: &mut &[u8]) -> io::Result<Vec<u8>> {
    let column_count: usize = input.read_varint()?;
    let mut read_literal = || input.read_varint().and_then(|length| read_bytes(input, length));
    let literals = (0..column_count).map(|_| read_literal()).collect::<io::Result<Vec<_>>>()?;
    let (last_literal, mut sequence) = (read_literal()?, read_literal()?);
    let mut columns = Vec::new();
    for literal in literals {
        let (count, min): (u64, u64) = (input.read_varint()?, input.read_varint()?);
        let numbers = (0..count).map(|_| input.read_varint().map(|offset| min.wrapping_add(offset)));
        columns.push((literal, numbers.collect::<io::Result<Vec<_>>>()?.into_iter()));
    }
    let mut text = Vec::new();
    while !sequence.is_empty() {
        let (literal, numbers) = columns.get_mut(sequence.read_varint::<usize>()?).ok_or(io::ErrorKind::InvalidData)?;
        text.write_all(literal)?;
        serde_json::to_writer(&mut text, &numbers.next().ok_or(io::ErrorKind::InvalidData)?)?;
    }
    text.write_all(last_literal)?;
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]

        #[test]
        fn restores_any_text(text in "([:,\".a-]{0,2}0{0,2}[0-9]{0,22}){0,12}") {
            let mut columns = Vec::new();
            write_columns(&mut columns, text.as_bytes());
            prop_assert_eq!(read_columns(&mut &columns[..]).unwrap(), text.as_bytes());
            prop_assert!(read_columns(&mut &columns[..columns.len() - 1]).is_err());
        }
    }
}
