//! The last lines of a run's output.

use relaysim_format::protocol::LogLine;
use std::collections::VecDeque;

const MAX_BYTE_COUNT: usize = 128 << 10;

/// Retains the most recent lines that fit in [`MAX_BYTE_COUNT`].
#[derive(Default)]
pub(crate) struct LogTail {
    lines: VecDeque<LogLine>,
    byte_count: usize,
}

impl LogTail {
    pub(crate) fn push(&mut self, line: LogLine) {
        self.byte_count += count_bytes(&line);
        self.lines.push_back(line);
        while self.byte_count > MAX_BYTE_COUNT
            && let Some(oldest) = self.lines.pop_front()
        {
            self.byte_count -= count_bytes(&oldest);
        }
    }

    pub(crate) fn into_lines(self) -> Vec<LogLine> {
        self.lines.into()
    }
}

fn count_bytes(line: &LogLine) -> usize {
    size_of::<LogLine>() + line.host.len() + line.text.len()
}
