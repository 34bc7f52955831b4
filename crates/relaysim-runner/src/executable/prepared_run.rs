//! [`Executable::execute_seed`] in three steps, of which only the second needs to lie between two runs.
//!
//! A run evicts its supervisor from the processor's caches. So a series of runs costs less if all their requests are
//! encoded before it, and their summaries decoded after it (journal/ledger-targets.md).

use super::{Executable, encode_request};
use crate::{AttemptError, Cancellation, Execution};
use relaysim_format::{RunRequest, protocol};

/// An encoded request, and the build that executes it.
#[derive(Debug)]
pub struct PreparedRun {
    executable: Executable,
    request: RunRequest,
    input: Vec<u8>,
}

/// An execution whose summary is not yet decoded if it has passed.
#[derive(Debug)]
pub struct EncodedExecution {
    execution: Execution,
    /// Unless it is empty, it replaces the summary of `execution`.
    encoded_pass: Vec<u8>,
}

impl PreparedRun {
    /// Encodes `request`.
    pub fn new(executable: Executable, request: RunRequest) -> Result<Self, AttemptError> {
        Ok(Self { input: encode_request(&request)?, executable, request })
    }

    /// Executes it as [`Executable::execute_seed`] does.
    pub fn execute_seed(&self, cancellation: &Cancellation) -> Result<EncodedExecution, AttemptError> {
        let (Self { executable, request, input }, mut encoded_pass) = (self, Vec::new());
        if !request.spec.shard_count.is_one() {
            return executable.execute_seed(request, cancellation).map(EncodedExecution::from);
        }
        executable.check_guard_layers()?;
        let execution = executable.execute_input(request, input, cancellation, &mut |_| {}, Some(&mut encoded_pass))?;
        Ok(EncodedExecution { execution: executable.require_layers(execution)?, encoded_pass })
    }
}

impl From<Execution> for EncodedExecution {
    fn from(execution: Execution) -> Self {
        Self { execution, encoded_pass: Vec::new() }
    }
}

impl EncodedExecution {
    /// Returns whether the run has failed.
    pub fn is_failure(&self) -> bool {
        self.execution.summary.get_failure().is_some()
    }

    /// Returns the execution with its summary. It does not block.
    pub fn decode_summary(self) -> Result<Execution, AttemptError> {
        if self.encoded_pass.is_empty() {
            return Ok(self.execution);
        }
        let summary = protocol::decode_summary(&self.encoded_pass).map_err(AttemptError::Protocol)?;
        Ok(Execution { summary, ..self.execution })
    }
}
