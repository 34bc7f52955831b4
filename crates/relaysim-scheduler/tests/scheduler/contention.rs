//! Many small campaigns with their own builds beside a long one, with the workers' logic and in virtual time.

use crate::fixture::*;
use relaysim_format::{BuildId, Outcome};
use relaysim_scheduler::*;
use std::collections::BTreeSet;
use std::time::Duration;

const WORKER_COUNT: u32 = 100;
const CAMPAIGN_COUNT: u32 = 20;
const TICK: Duration = Duration::from_millis(50);
const RUN_TIME: Duration = Duration::from_millis(150);

struct Worker {
    state: WorkerState,
    cached_builds: BTreeSet<BuildId>,
    /// With the end of its download or run.
    task: Option<(Task, Duration)>,
}

impl Worker {
    fn advance_task(&mut self, now: Duration) {
        if let Some((task, _)) = self.task.take_if(|(_, end_time)| *end_time <= now) {
            if self.cached_builds.insert(task.lease.options.build_id) {
                self.state.mark_started(task.id, now);
                return self.task = Some((task, now + RUN_TIME));
            }
            let outcome = Outcome { wall_seconds: RUN_TIME.as_secs_f64(), ..create_outcome(self.state.name()) };
            self.state.record_result(task.id, create_verdict(task.id.seed, outcome), now);
        }
        if let Some(task) = self.state.take_task(now) {
            let ResultSetOptions { build_id, download_time, .. } = task.lease.options;
            self.task =
                Some((task, now + if self.cached_builds.contains(&build_id) { RUN_TIME } else { download_time }));
        }
    }
}

/// Returns the duration of the small campaigns, their mean number of downloads, and the long one's part of its full rate.
fn simulate_campaigns(download_time: Duration) -> (Duration, u32, f64) {
    let fixture = Fixture::new(LeasePolicy::default());
    let submit_campaign =
        |id, seeds| fixture.submit_campaign(id, seeds, |options, _| options.download_time = download_time);
    let night = submit_campaign(1, "0..1000000");
    let mut workers = Vec::from_iter((0..WORKER_COUNT).map(|session_id| {
        let description =
            WorkerDescription { name: session_id.to_string(), session_id, core_count: 1, ..Default::default() };
        Worker { state: WorkerState::new(description), cached_builds: BTreeSet::new(), task: None }
    }));
    let (start_time, mut now, mut campaigns, mut start_count) =
        (Duration::from_secs(15), Duration::ZERO, Vec::new(), 0);
    while now <= start_time || campaigns.iter().any(|campaign| fixture.read_status(campaign).is_active()) {
        if now == start_time {
            campaigns.extend((2..).take(CAMPAIGN_COUNT as usize).map(|id| submit_campaign(id, "0..100")));
            start_count = fixture.read_status(&night).campaign.passed_count;
        }
        workers.iter_mut().for_each(|worker| worker.advance_task(now));
        let mut senders =
            Vec::from_iter(workers.iter_mut().filter(|worker| worker.state.compute_exchange_time() <= now));
        let requests =
            senders.iter_mut().map(|worker| worker.state.create_request(worker.cached_builds.clone(), false, now));
        let responses = fixture.ledger.borrow_mut().exchange_leases(now.as_millis() as i64, requests.collect());
        senders
            .into_iter()
            .zip(responses)
            .for_each(|(worker, response)| _ = worker.state.apply_response(response, now));
        now += TICK;
        fixture.now_ms.set(now.as_millis() as i64);
    }
    let (duration, night_count) = (now - start_time, fixture.read_status(&night).campaign.passed_count - start_count);
    let download_count: usize = workers.iter().map(|worker| worker.cached_builds.len() - 1).sum();
    let full_count = f64::from(WORKER_COUNT) * duration.div_duration_f64(RUN_TIME);
    (duration, download_count as u32 / CAMPAIGN_COUNT, night_count as f64 / full_count)
}

#[test]
fn small_campaigns_get_few_downloads_and_leave_half_of_the_rate() {
    for download_seconds in [1, 3] {
        let result @ (duration, download_count, night_part) = simulate_campaigns(Duration::from_secs(download_seconds));
        assert!(duration.as_secs() < 35 && download_count <= 12 && night_part >= 0.5, "{result:?}");
    }
}
