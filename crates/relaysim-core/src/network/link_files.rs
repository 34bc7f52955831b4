//! Parses link traces and latency matrices.

use super::link_trace::{CapacityPoint, Trace};
use csv_core::{ReadFieldResult, ReaderBuilder};
use relaysim_model::{MAX_VIRTUAL_TIME, normalize_name, parse_duration};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_FILE_SIZE: usize = 64 << 20;
/// The bytes of one line of a mahimahi trace.
const OPPORTUNITY_SIZE: u64 = 1500;
/// A trace without a rate has this one.
const MAX_BITS_PER_SECOND: f64 = 1e11;
const MAX_DELAY_US: f64 = 3.6e9;
/// Times are exact up to this value, which exceeds Unix time.
const MAX_TIME_US: f64 = 9e15;

/// Microseconds per unit.
const TIME_UNITS: &[(&str, f64)] =
    &[("ms millis milliseconds", 1e3), ("s sec secs seconds", 1e6), ("us microseconds", 1.0)];
/// Bits per second per unit.
const RATE_UNITS: &[(&str, f64)] = &[
    ("mbps mbits mbitps", 1e6),
    ("kbps kbits kbitps", 1e3),
    ("gbps gbits gbitps", 1e9),
    ("bps bits bitspersecond", 1.0),
];
const LOSS_UNITS: &[(&str, f64)] = &[("percent pct %", 0.01), ("fraction probability ratio", 1.0)];

/// A kind of column. Lists of words are separated by spaces.
struct Quantity {
    names: &'static str,
    units: &'static [(&'static str, f64)],
    max_value: f64,
}

const QUANTITIES: [Quantity; 4] = [
    Quantity { names: "time timestamp elapsed", units: TIME_UNITS, max_value: MAX_TIME_US },
    Quantity { names: "rate bandwidth throughput bitrate capacity", units: RATE_UNITS, max_value: MAX_BITS_PER_SECOND },
    Quantity { names: "delay latency rtt", units: TIME_UNITS, max_value: MAX_DELAY_US },
    Quantity { names: "loss", units: LOSS_UNITS, max_value: 1.0 },
];

/// Passes each record that is not blank or a comment to `visit`, and adds the line number to its error.
fn visit_records(contents: &[u8], mut visit: impl FnMut(&[String]) -> Result<(), String>) -> Result<(), String> {
    if contents.len() > MAX_FILE_SIZE {
        return Err(format!("its {} bytes exceed the limit of {MAX_FILE_SIZE}", contents.len()));
    }
    let lines = contents.split(|&byte| byte == b'\n').filter(|line| !line.contains(&b'#'));
    let mut builder = ReaderBuilder::new();
    builder.delimiter(lines.flatten().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b','));
    let mut reader = builder.comment(Some(b'#')).build();
    let (mut buffer, mut position) = (vec![0; contents.len() + 1], 0);
    let (mut record, mut field_length) = (Vec::new(), 0);
    loop {
        let (status, read_count, write_count) = reader.read_field(&contents[position..], &mut buffer[field_length..]);
        (position, field_length) = (position + read_count, field_length + write_count);
        let record_end = match status {
            ReadFieldResult::Field { record_end } => record_end,
            ReadFieldResult::End => return Ok(()),
            ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => continue,
        };
        let add_line_number = |message: String| {
            let line_count = contents[..position].trim_ascii_end().split(|&byte| byte == b'\n').count();
            format!("line {line_count}: {message}")
        };
        let field = str::from_utf8(&buffer[..std::mem::take(&mut field_length)]);
        record.push(field.map_err(|_| add_line_number("the text is not UTF-8".to_owned()))?.trim().to_owned());
        if record_end {
            if !record.iter().all(String::is_empty) {
                visit(&record).map_err(add_line_number)?;
            }
            record.clear();
        }
    }
}

/// Rejects a value beyond the header's last column, such as the digits after a decimal comma.
fn check_field_count(record: &[String], column_count: usize) -> Result<(), String> {
    let extra_field = record.iter().skip(column_count).find(|field| !field.is_empty());
    extra_field.map_or(Ok(()), |field| Err(format!("{field:?} follows the last of {column_count} columns")))
}

#[derive(Clone, Copy)]
struct Column {
    index: usize,
    scale: f64,
}

/// Returns the column of each of [`QUANTITIES`]. Other columns are ignored.
fn parse_header(header: &[String]) -> Result<[Option<Column>; 4], String> {
    let (mut columns, is_listed) = ([None; 4], |list: &str, word: &str| list.split(' ').any(|item| item == word));
    for (index, title) in header.iter().enumerate().filter(|_| header.len() > 1) {
        let lowercase_title = title.to_lowercase().replace('%', " %");
        let is_separator = |character: char| !character.is_alphanumeric() && character != '%';
        let words = Vec::from_iter(lowercase_title.split(is_separator).filter(|word| !word.is_empty()));
        let find_quantity = |word| QUANTITIES.iter().position(|quantity| is_listed(quantity.names, word));
        let Some((word_index, quantity_index)) =
            words.iter().enumerate().find_map(|(index, word)| Some((index, find_quantity(word)?)))
        else {
            continue;
        };
        let (units, unit) = (QUANTITIES[quantity_index].units, words[word_index + 1..].concat());
        let Some((_, scale)) = units.iter().find(|(names, _)| is_listed(names, &unit) && !title.contains("Bps")) else {
            let names = Vec::from_iter(units.iter().filter_map(|(names, _)| names.split(' ').next()));
            return Err(format!("the column {title:?} must end with one of the units {}", names.join(", ")));
        };
        let scale = if words[word_index] == "rtt" { scale / 2.0 } else { *scale };
        if let Some(other) = columns[quantity_index].replace(Column { index, scale }) {
            return Err(format!("the columns {:?} and {title:?} have the same quantity", &header[other.index]));
        }
    }
    if columns[0].is_none() || columns[1..].iter().all(Option::is_none) {
        let expected = "time_ms,rate_mbps,delay_ms,loss_percent";
        return Err(format!("expected a mahimahi timestamp, or a header with a time and another column of {expected}"));
    }
    Ok(columns)
}

/// The records of a trace so far.
enum TraceRecords {
    /// The time in milliseconds of each delivery opportunity.
    Mahimahi(Vec<u32>),
    /// Each row has the values of [`QUANTITIES`].
    Csv { header: Vec<String>, columns: [Option<Column>; 4], rows: Vec<[f64; 4]> },
}

impl TraceRecords {
    fn add_record(&mut self, record: &[String]) -> Result<(), String> {
        let is_ascending = match self {
            Self::Mahimahi(times_ms) => {
                check_field_count(record, 1)?;
                let error = |_| format!("{:?} is not a whole number of milliseconds below 2^32", &record[0]);
                times_ms.push(record[0].parse().map_err(error)?);
                times_ms.last_chunk().is_none_or(|[previous, latest]| previous <= latest)
            }
            Self::Csv { header, columns, rows } => {
                check_field_count(record, header.len())?;
                let mut row = [0.0, MAX_BITS_PER_SECOND, 0.0, 0.0];
                for ((value, column), Quantity { max_value, .. }) in row.iter_mut().zip(columns).zip(QUANTITIES) {
                    let Some(Column { index, scale }) = *column else { continue };
                    let text = record.get(index).map_or("", String::as_str);
                    let number = text.parse().ok().map(|number: f64| number * scale);
                    *value = number.filter(|number| (0.0..=max_value).contains(number)).ok_or_else(|| {
                        format!(
                            "{text:?} in the column {:?} is not a number from 0 to {}",
                            &header[index],
                            max_value / scale
                        )
                    })?;
                }
                row[0] = row[0].round();
                rows.push(row);
                if Duration::from_micros((row[0] - rows[0][0]) as u64) > MAX_VIRTUAL_TIME / 2 {
                    return Err("the time exceeds the limit of virtual time; check its unit".to_owned());
                }
                rows.last_chunk().is_none_or(|[previous, latest]| previous[0] < latest[0])
            }
        };
        if is_ascending { Ok(()) } else { Err("the time does not follow that of the previous line".to_owned()) }
    }

    fn create_trace(self) -> Result<Trace, String> {
        let (mut points, mut conditions) = (vec![CapacityPoint { time_ns: 0, byte_count: 0 }], Vec::new());
        match self {
            Self::Mahimahi(mut times_ms) => {
                // The last time is the period, so time 0 is the same instant.
                let (period_ms, zero_count) =
                    (times_ms[times_ms.len() - 1], times_ms.partition_point(|&time| time == 0));
                times_ms.extend(std::iter::repeat_n(period_ms, zero_count));
                let mut byte_count = 0;
                for equal_times in times_ms[zero_count..].chunk_by(PartialEq::eq).filter(|_| period_ms > 0) {
                    byte_count += equal_times.len() as u64 * OPPORTUNITY_SIZE;
                    points.push(CapacityPoint { time_ns: u64::from(equal_times[0]) * 1_000_000, byte_count });
                }
            }
            Self::Csv { rows, .. } => {
                let (mut duration_us, mut time_ns, mut bit_count) = (1e6, 0, 0.0);
                for (index, &[time_us, bits_per_second, delay_us, loss_probability]) in rows.iter().enumerate() {
                    duration_us = rows.get(index + 1).map_or(duration_us, |next_row| next_row[0] - time_us);
                    (time_ns, bit_count) =
                        (time_ns + duration_us as u64 * 1000, bit_count + bits_per_second * duration_us / 1e6);
                    points.push(CapacityPoint { time_ns, byte_count: (bit_count / 8.0).round() as u64 });
                    conditions.push(((delay_us * 1e3).round() as u64, loss_probability));
                }
            }
        }
        match points[points.len() - 1].byte_count {
            0 => Err("no line after time 0 has a nonzero rate".to_owned()),
            _ => Ok(Trace::new(points, conditions)),
        }
    }
}

/// A trace whose first record is one number has mahimahi's format.
pub(crate) fn parse_link_trace(contents: &[u8]) -> Result<Trace, String> {
    let mut records = None;
    visit_records(contents, |record| match &mut records {
        None if check_field_count(record, 1).is_ok() && record[0].parse::<f64>().is_ok() => {
            records.insert(TraceRecords::Mahimahi(Vec::new())).add_record(record)
        }
        None => parse_header(record).map(|columns| {
            records = Some(TraceRecords::Csv { header: record.to_vec(), columns, rows: Vec::new() });
        }),
        Some(records) => records.add_record(record),
    })?;
    records.ok_or("it is empty")?.create_trace()
}

/// A value of a latency matrix.
pub(crate) struct MatrixCell {
    /// The labels of its row and its column.
    pub(crate) patterns: [String; 2],
    pub(crate) latency: Duration,
    /// Whether the opposite direction has a cell too.
    pub(crate) is_one_way: bool,
}

/// Returns the cells that are not empty, row by row.
pub(crate) fn parse_latency_matrix(contents: &[u8]) -> Result<Vec<MatrixCell>, String> {
    let (mut header, mut cells, mut indices) = (None, Vec::new(), BTreeMap::new());
    visit_records(contents, |record| {
        let Some(header) = &header else {
            header = Some(record.to_vec());
            let has_labels = record.iter().skip(1).any(|label| !label.is_empty());
            return if has_labels { Ok(()) } else { Err("expected a corner cell and host patterns".into()) };
        };
        check_field_count(record, header.len())?;
        if record.len() == 1 {
            return Err(format!("expected latencies after {:?}", &record[0]));
        }
        for (label, text) in header.iter().zip(record).skip(1).filter(|(_, text)| !matches!(text.as_str(), "" | "-")) {
            let latency = match text.parse::<f64>() {
                Ok(milliseconds) => Duration::try_from_secs_f64(milliseconds / 1e3).ok(),
                Err(_) => parse_duration(text).ok(),
            };
            let latency = latency.ok_or_else(|| format!("{text:?} is not a latency such as 12.5 or 12.5ms"))?;
            let patterns = [record[0].clone(), label.clone()];
            if patterns.iter().any(String::is_empty) {
                return Err(format!("the row or the column of {text:?} has no host pattern"));
            } else if indices.insert(patterns.each_ref().map(|pattern| normalize_name(pattern)), cells.len()).is_some()
            {
                return Err(format!("the latency from {:?} to {label:?} is repeated", &record[0]));
            }
            cells.push(MatrixCell { patterns, latency, is_one_way: false });
        }
        Ok(())
    })?;
    for ([source, destination], &index) in &indices {
        cells[index].is_one_way = indices.contains_key(&[destination.clone(), source.clone()]);
    }
    if cells.is_empty() { Err("it has no latency".to_owned()) } else { Ok(cells) }
}
