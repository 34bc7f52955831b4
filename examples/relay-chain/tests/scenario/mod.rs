//! The parts of the `relay_chain` test, and its timeline:
//!
//! ```text
//! sessions start | faults | RECOVERY_TIMEOUT | RECOVERY_CHECK_DURATION | end of `duration`
//! ```

pub mod checker;
pub mod faults;
pub mod parameters;
pub mod topology;

use std::ops::RangeInclusive;
use std::time::Duration;

const SESSION_START_TIMES: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(4);
const FIRST_FAULT_TIME: Duration = Duration::from_secs(8);
/// The time that a session has to reconnect after the last fault: its idle timeout, maximum backoff and set-up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The final period of the run, in which every session must be receiving frames.
const RECOVERY_CHECK_DURATION: Duration = Duration::from_secs(15);
