//! Names the oldest running seeds while a campaign produces no verdict.

use crate::diagnostic::print_diagnostic;
use relaysim_campaign::CampaignStatus;
use relaysim_runner::escape_control_characters;
use std::time::Duration;
use tokio::time::Instant;

const FIRST_NOTICE_DELAY: Duration = Duration::from_secs(10);
const MAX_NOTICE_DELAY: Duration = Duration::from_mins(5);
const MAX_SEED_COUNT: usize = 3;

/// Decides when to print the running seeds. The delay doubles with each notice.
pub struct NoticeTimer {
    last_event_time: Instant,
    delay: Duration,
}

impl NoticeTimer {
    pub fn new() -> Self {
        Self { last_event_time: Instant::now(), delay: FIRST_NOTICE_DELAY }
    }

    pub fn get_deadline(&self) -> Instant {
        self.last_event_time + self.delay
    }

    pub fn record_verdict(&mut self) {
        self.last_event_time = Instant::now();
    }

    pub fn record_notice(&mut self) {
        (self.last_event_time, self.delay) = (Instant::now(), MAX_NOTICE_DELAY.min(2 * self.delay));
    }
}

pub fn print_running_seeds(status: &CampaignStatus) {
    let seeds = Vec::from_iter(status.running_seeds.iter().take(MAX_SEED_COUNT).map(|running| {
        format!("seed {} on worker {} for {}", running.seed, running.worker, running.format_elapsed_time())
    }));
    if !seeds.is_empty() {
        print_diagnostic!("Oldest running seeds: {}", escape_control_characters(&seeds.join("; ")));
    }
}
