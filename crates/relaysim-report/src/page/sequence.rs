//! The layout of the sequence diagram: a column per host and a row per entry. Coordinates are pixels.

use crate::{Explanation, TraceEntry, get_host_name};
use relaysim_format::{EventKind, HostId, RunSummary};
use relaysim_runner::{escape_control_characters, format_count, format_virtual_time};
use std::collections::HashMap;

const TIME_COLUMN_WIDTH: usize = 90;
const COLUMN_WIDTH: usize = 96;
const HEADER_HEIGHT: usize = 30;
const ROW_HEIGHT: usize = 18;
const CHARACTER_WIDTH: usize = 8;
const MAX_COLUMN_LABEL_LENGTH: usize = 12;
const MAX_ROW_LABEL_LENGTH: usize = 200;

#[derive(Default)]
pub(super) struct SequenceDiagram {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
    pub arrows: Vec<Arrow>,
    pub lifelines: Vec<Lifeline>,
}

pub(super) struct Column {
    host: HostId,
    pub x: usize,
    pub name: String,
    pub label: String,
}

pub(super) struct Row {
    /// The index of the row's event.
    index: Option<u64>,
    /// The position of the host's column, if the row has a host.
    pub x: Option<usize>,
    pub y: usize,
    pub time: String,
    pub type_name: &'static str,
    pub label: String,
    pub is_on_path: bool,
}

pub(super) struct Arrow {
    pub start: (usize, usize),
    pub end: (usize, usize),
    pub is_lost: bool,
}

impl Arrow {
    pub(super) fn compute_angle_degrees(&self) -> f64 {
        (self.end.1 as f64 - self.start.1 as f64).atan2(self.end.0 as f64 - self.start.0 as f64).to_degrees()
    }
}

/// The rows during which one incarnation was alive.
pub(super) struct Lifeline {
    pub x: usize,
    pub start_y: usize,
    pub end_y: usize,
    pub incarnation: u32,
}

impl SequenceDiagram {
    pub(super) fn new(summary: &RunSummary, explanation: &Explanation) -> Self {
        let mut diagram = Self::default();
        for &host in explanation.hosts.iter().rev() {
            diagram.get_or_add_column(summary, host);
        }
        let mut send_rows = HashMap::new();
        for row in &explanation.rows {
            if row.omitted_step_count > 0 {
                diagram.add_row("omission", &format!("… steps omitted: {}", format_count(row.omitted_step_count)));
            }
            let (entry, y) = (&row.entry, diagram.get_height());
            let host_name = entry.get_host_name(&summary.names);
            let mut x = diagram.columns.iter().find(|column| column.name == host_name).map(|column| column.x);
            if let TraceEntry::Event(entry) = entry {
                match entry.event.kind {
                    EventKind::Send { .. } => _ = send_rows.insert(entry.index, y),
                    kind @ (EventKind::Delivery { send_index, source_host, .. }
                    | EventKind::Drop { send_index, source_host, .. }) => {
                        let is_lost = matches!(kind, EventKind::Drop { .. });
                        let [start_x, host_x] =
                            [source_host, entry.event.host].map(|host| diagram.get_or_add_column(summary, host));
                        // The arrow of a lost packet ends before it reaches the destination.
                        let end_x = if is_lost {
                            start_x.clamp(host_x - COLUMN_WIDTH / 3, host_x + COLUMN_WIDTH / 3)
                        } else {
                            host_x
                        };
                        let start_y = send_rows.get(&send_index).copied().unwrap_or(y);
                        diagram.arrows.push(Arrow { start: (start_x, start_y), end: (end_x, y), is_lost });
                        x = None;
                    }
                    _ => {}
                }
            }
            let type_name = entry.get_type_name();
            let added = diagram.add_row(type_name, &format!("{type_name} {}", entry.format_details(&summary.names)));
            (added.index, added.x, added.is_on_path) = (entry.get_index(), x, row.is_on_path);
            added.time = format_virtual_time(entry.get_time_ns());
        }
        let x = explanation.hosts.first().map(|&host| diagram.get_or_add_column(summary, host));
        let last_row = diagram.add_row("failure", "the run ends");
        (last_row.x, last_row.time) = (x, format_virtual_time(summary.end_time_ns));
        diagram.add_lifelines(summary);
        diagram
    }

    pub(super) fn get_height(&self) -> usize {
        HEADER_HEIGHT + (self.rows.len() + 1) * ROW_HEIGHT
    }

    pub(super) fn get_label_x(&self) -> usize {
        TIME_COLUMN_WIDTH + self.columns.len() * COLUMN_WIDTH
    }

    pub(super) fn get_width(&self) -> usize {
        self.get_label_x() + CHARACTER_WIDTH * self.rows.iter().map(|row| row.label.chars().count()).max().unwrap_or(0)
    }

    /// Returns the position of the column.
    fn get_or_add_column(&mut self, summary: &RunSummary, host: HostId) -> usize {
        if let Some(column) = self.columns.iter().find(|column| column.host == host) {
            return column.x;
        }
        let (x, name) = (self.get_label_x() + COLUMN_WIDTH / 2, get_host_name(&summary.names, host));
        self.columns.push(Column { host, x, name: name.into(), label: truncate_label(name, MAX_COLUMN_LABEL_LENGTH) });
        x
    }

    fn add_row(&mut self, type_name: &'static str, label: &str) -> &mut Row {
        let (y, label) = (self.get_height(), truncate_label(label, MAX_ROW_LABEL_LENGTH));
        self.rows.push_mut(Row { index: None, x: None, y, time: String::new(), type_name, label, is_on_path: false })
    }

    fn add_lifelines(&mut self, summary: &RunSummary) {
        let rows_by_index: HashMap<_, _> = self.rows.iter().filter_map(|row| Some((row.index?, row.y))).collect();
        for (index, record) in &summary.trace.lifecycle_records {
            let Some(event) = record.decode() else { continue };
            let Some(&Column { x, .. }) = self.columns.iter().find(|column| column.host == event.host) else {
                continue;
            };
            // An event without a row lies between two rows.
            let y = rows_by_index.get(index).copied().unwrap_or_else(|| {
                let previous_row = self.rows.iter().rfind(|row| row.index.is_some_and(|other| other < *index));
                previous_row.map_or(HEADER_HEIGHT, |row| row.y + ROW_HEIGHT / 2)
            });
            match event.kind {
                EventKind::ProcessStart { incarnation } => {
                    self.lifelines.push(Lifeline { x, start_y: y, end_y: self.get_height(), incarnation });
                }
                EventKind::ProcessExit { .. } => {
                    if let Some(lifeline) = self.lifelines.iter_mut().rfind(|lifeline| lifeline.x == x) {
                        lifeline.end_y = y;
                    }
                }
                _ => {}
            }
        }
    }
}

/// Replaces the middle of a long text, because host names often differ only at their end.
fn truncate_label(text: &str, max_length: usize) -> String {
    let mut characters: Vec<char> = escape_control_characters(text).chars().collect();
    if characters.len() > max_length {
        characters.splice(max_length / 2..=characters.len() - max_length / 2, ['…']);
    }
    characters.into_iter().collect()
}
