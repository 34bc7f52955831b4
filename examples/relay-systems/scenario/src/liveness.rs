//! The liveness check. A monitor receives the progress of every activity, and the requests of a client without faults.

use std::sync::Mutex;
use std::time::Duration;

use relaysim::{Monitor, Sim};
use tokio::time::{Instant, interval};

use crate::{MAX_ACTIVE_PERIOD, QUIET_PERIOD, Size};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A process reports each activity at most this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A system must recover within this time after the start of a quiet period.
const RECOVERY_TIMEOUT: Duration = QUIET_PERIOD.saturating_sub(Duration::from_secs(5));
/// Covers an active period and the whole quiet period after it.
const PROGRESS_TIMEOUT: Duration = MAX_ACTIVE_PERIOD.saturating_add(QUIET_PERIOD);

/// Activities that make progress about once a second while there is no fault.
#[derive(Clone, Copy)]
pub struct Activities {
    /// Receives the index of an activity with progress, or `None` for a check.
    monitor: Monitor<Option<usize>>,
    count: usize,
}

impl Activities {
    /// Adds their monitor. `name` describes them in a failure, and `activity_names` describes each.
    #[track_caller]
    pub fn new(sim: &mut Sim, size: &Size, name: &str, activity_names: Vec<String>) -> Self {
        let (count, end_time) = (activity_names.len(), size.duration);
        let (mut progress_times, mut next_check_time) = (vec![Duration::ZERO; count], Duration::ZERO);
        let monitor = sim.add_monitor(name, move |index: Option<usize>, source| {
            if let Some(index) = index {
                progress_times[index] = next_check_time;
                return Ok(());
            }
            let now = next_check_time;
            next_check_time = Duration::from_secs(source.time.as_secs()) + CHECK_INTERVAL;
            // The run ends with a quiet period.
            let timeout = if now < end_time { PROGRESS_TIMEOUT } else { QUIET_PERIOD - RECOVERY_TIMEOUT };
            // Only the first line identifies a cause, which does not depend on the tier of a server.
            match activity_names.iter().zip(&progress_times).find(|&(_, &time)| now - time >= timeout) {
                Some((name, &time)) => Err(format!("no progress for {} s\nof {name}", (now - time).as_secs())),
                None => Ok(()),
            }
        });
        Self { monitor, count }
    }

    /// Call it once per process.
    pub fn create_reporter(self) -> ProgressReporter {
        ProgressReporter { monitor: self.monitor, report_times: Mutex::new(vec![None; self.count]) }
    }
}

pub struct ProgressReporter {
    monitor: Monitor<Option<usize>>,
    /// By activity.
    report_times: Mutex<Vec<Option<Instant>>>,
}

impl ProgressReporter {
    pub fn record_progress(&self, index: usize) {
        let (report_time, now) = (&mut self.report_times.lock().unwrap()[index], Instant::now());
        if report_time.is_none_or(|time| now - time >= REPORT_INTERVAL) {
            *report_time = Some(now);
            self.monitor.send_value(&Some(index));
        }
    }
}

/// Adds the client that requests the checks and ends the run.
pub fn add_checking_client(sim: &mut Sim, size: &Size, activities: [Activities; 2]) {
    let check_count = size.duration.as_secs() / CHECK_INTERVAL.as_secs() + 1;
    sim.add_client("monitor", async move {
        let mut check_timer = interval(CHECK_INTERVAL);
        for _ in 0..check_count {
            check_timer.tick().await;
            activities.iter().for_each(|activities| activities.monitor.send_value(&None));
        }
        Ok::<_, String>(())
    });
}
