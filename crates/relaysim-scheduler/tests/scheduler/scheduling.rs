//! The sharing of workers, the size of leases, and the work for idle cores.

use crate::fixture::*;
use relaysim_format::{FailureKind, Outcome};
use relaysim_scheduler::*;
use std::collections::BTreeMap;
use std::time::Duration;

impl Fixture {
    /// Returns the number of the seeds of each campaign that `worker_count` workers get with one core each.
    fn count_shares(&self, worker_count: usize) -> BTreeMap<CampaignId, usize> {
        let tasks = (0..worker_count).flat_map(|index| self.acquire_leases(&index.to_string(), 1));
        itertools::Itertools::counts_by(tasks, |task| task.lease.campaign_id).into_iter().collect()
    }

    fn describe_worker(&self, name: &str, core_count: u32, memory_bytes: u64) {
        let description = WorkerDescription { core_count, memory_bytes, ..Default::default() };
        self.descriptions.borrow_mut().insert(name.into(), description);
        self.acquire_leases(name, 0);
    }

    /// Passes the seeds of the next lease of `worker` in 10 ms each, and returns their number.
    fn pass_short_seeds(&self, worker: &str) -> usize {
        let tasks = self.acquire_leases(worker, 1);
        let outcome = Outcome { wall_seconds: 0.01, ..create_outcome(worker) };
        let results = tasks.iter().map(|task| (task.id, create_verdict(task.id.seed, outcome.clone())));
        self.send_request(self.create_request(worker, 0, results.collect()));
        tasks.len()
    }
}

#[test]
fn command_with_many_tests_gets_one_share() {
    let fixture = Fixture::new(LONG_LEASES);
    let night = fixture.submit_seeds("0..1000");
    for set_id in 2..32 {
        fixture.submit_campaign(set_id, "0..1000", |_, options| options.command_id = i64::MAX);
    }
    let counts = fixture.count_shares(60);
    assert_eq!((counts[&night.id], counts.len()), (30, 31));
}

#[test]
fn priority_weights_the_shares() {
    let fixture = Fixture::new(LONG_LEASES);
    let night = fixture.submit_campaign(1, "0..1000", |_, options| options.priority = 10.try_into().unwrap());
    for set_id in 2..7 {
        fixture.submit_campaign(set_id, "0..1000", |_, _| {});
    }
    let counts = fixture.count_shares(30);
    assert_eq!((counts[&night.id], counts.len()), (20, 6));
}

#[test]
fn oldest_command_keeps_half_against_any_number_without_a_higher_priority() {
    for (priority, later_priority, expected) in [(1, 1, 30..=40), (2, 1, 30..=40), (1, 2, 1..=2)] {
        let fixture = Fixture::new(LONG_LEASES);
        let submit_campaign = |set_id, priority: u32| {
            fixture.submit_campaign(set_id, "0..1000", |_, options| options.priority = priority.try_into().unwrap())
        };
        let night = submit_campaign(1, priority);
        (2..22).for_each(|set_id| _ = submit_campaign(set_id, later_priority));
        let counts = fixture.count_shares(60);
        assert!(expected.contains(&counts[&night.id]) && counts.len() == 21, "{counts:?}");
    }
}

#[test]
fn background_work_gets_an_eighth_of_the_cores_until_the_last_campaign_has_ended() {
    for night_seeds in ["0..5", "0..1000"] {
        let fixture = Fixture::new(LONG_LEASES);
        fixture.describe_worker("a", 80, 0);
        for set_id in 1..4 {
            fixture.submit_campaign(set_id, "0..1000", |_, options| options.command_id = BACKGROUND_COMMAND_ID.into());
        }
        let night = fixture.submit_campaign(4, night_seeds, |_, _| {});
        let count_trials = |tasks: Vec<Task>| tasks.iter().filter(|task| task.lease.campaign_id != night.id).count();
        assert_eq!(count_trials(fixture.acquire_leases("a", 80)), 10);
        fixture.cancel_campaign(&night);
        assert_eq!(count_trials(fixture.acquire_leases("b", 80)), 80);
    }
}

#[test]
fn worker_gets_one_lease_without_cores_beside_its_others() {
    let fixture = Fixture::new(LONG_LEASES);
    for (set_id, seeds) in [(1, "1000"), (2, "1000")] {
        fixture.submit_campaign(set_id, seeds, |options, _| options.shard_count = 0);
    }
    assert_eq!(fixture.acquire_seeds("a", 1), [1000]);
    fixture.submit_campaign(3, "0..10", |_, _| {});
    assert_eq!(fixture.acquire_seeds("a", 1), [0]);
    assert!(fixture.acquire_seeds("b", 2).contains(&1000));
}

#[test]
fn cached_build_breaks_no_tie_within_a_command() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaigns = [1, 2].map(|id| fixture.submit_campaign(id, "0..1000", |_, options| options.command_id = 1));
    let mut request = ExchangeRequest { idle_core_count: 4, ..fixture.create_request("a", 0, Vec::new()) };
    request.cached_builds.insert(create_set_options(campaigns[0].set_id).build_id);
    let leases = fixture.send_request(request).leases;
    assert_eq!(leases.iter().filter(|lease| lease.campaign_id == campaigns[1].id).count(), 2);
}

#[test]
fn later_campaign_does_not_wait_for_an_earlier_one() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("0..50000");
    fixture.acquire_leases("a", 4);
    fixture.submit_seeds("90000..90010");
    assert_eq!(fixture.acquire_seeds("b", 1), [90000]);
}

#[test]
fn concurrent_overlapping_ranges_run_each_seed_once() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaigns = [fixture.submit_seeds("0..40"), fixture.submit_seeds("0..41")];
    assert_eq!(fixture.pass_available_seeds("a"), Vec::from_iter(0..41));
    for (campaign, expected) in campaigns.iter().zip([40, 41]) {
        assert_eq!(
            (fixture.read_state(campaign), fixture.read_status(campaign).campaign.passed_count),
            ("finished".into(), expected)
        );
    }
}

#[test]
fn overlapping_ranges_share_verdicts() {
    let fixture = Fixture::new(LONG_LEASES);
    let narrow_campaign = fixture.submit_seeds("1..200");
    let slow_id = fixture.acquire_leases("slow", 1)[0].id;
    assert_eq!(fixture.pass_available_seeds("a"), Vec::from_iter(2..200));
    fixture.submit_seeds("0..201");
    assert_eq!(fixture.pass_available_seeds("a"), [0, 200]);
    fixture.step_clock(16 * MINUTE_MS);
    assert_eq!(fixture.pass_available_seeds("a"), [1]);
    fixture.send_result("slow", slow_id, create_pass(1, "slow"));
    assert_eq!(fixture.read_verdicts(&narrow_campaign), Vec::from_iter((1..200).map(|seed| (seed, "a".into()))));
}

#[test]
fn leases_grow_to_ten_seconds_and_shrink_towards_the_end() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.describe_worker("a", 1, 0);
    fixture.submit_seeds("0..4024");
    let sizes = Vec::from_iter(std::iter::repeat_with(|| fixture.pass_short_seeds("a")).take_while(|size| *size > 0));
    assert_eq!(sizes[..11], [1, 1, 2, 4, 8, 16, 32, 64, 128, 256, 512]);
    assert!(sizes[11..13].iter().all(|size| (999..=1000).contains(size)), "{sizes:?}");
    assert!(sizes[13..].is_sorted_by(|first, second| first >= second) && sizes.len() < 24, "{sizes:?}");
}

#[test]
fn leases_of_failing_seeds_stay_short() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.describe_worker("a", 1, 0);
    fixture.submit_seeds("0..100000");
    let run_failing_seeds = |_| {
        let tasks = fixture.acquire_leases("a", 1);
        let outcome = Outcome { wall_seconds: 0.01, ..create_failure(0, "a", FailureKind::Panic).outcome };
        let results = tasks.iter().map(|task| (task.id, create_provisional(outcome.clone())));
        fixture.send_request(fixture.create_request("a", 0, results.collect()));
        tasks.len()
    };
    assert_eq!((0..8).map(run_failing_seeds).max(), Some(8));
}

#[test]
fn long_runs_are_not_prefetched() {
    for (wall_seconds, expected) in [(600.0, 1), (0.01, 33)] {
        let fixture = Fixture::new(LONG_LEASES);
        fixture.submit_seeds("0..100");
        let mut results = Vec::new();
        for expected in [1, expected] {
            let request = ExchangeRequest {
                idle_core_count: 1,
                prefetch_core_count: 32,
                ..fixture.create_request("a", 0, results)
            };
            let tasks = list_tasks(fixture.send_request(request));
            assert_eq!(tasks.len(), expected);
            results =
                vec![(tasks[0].id, create_verdict(tasks[0].id.seed, Outcome { wall_seconds, ..create_outcome("a") }))];
        }
    }
}

#[test]
fn worker_downloads_a_build_only_for_enough_work() {
    for (seeds, expected) in [("0..10", 8), ("0..2401", 12), ("0..100000", 20)] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_campaign(1, seeds, |options, _| options.download_time = Duration::from_secs(1));
        assert_eq!(fixture.count_shares(20)[&campaign.id], expected, "{seeds}");
        let mut request = ExchangeRequest { idle_core_count: 1, ..fixture.create_request("cached", 0, Vec::new()) };
        request.cached_builds.insert(create_set_options(campaign.set_id).build_id);
        assert_eq!(fixture.send_request(request).leases.len(), 1);
    }
}

#[test]
fn first_execution_that_runs_for_long_attracts_further_workers() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_campaign(1, "0..11", |options, _| options.download_time = Duration::from_secs(1));
    assert_eq!(fixture.count_shares(20)[&campaign.id], 8);
    let mut request = fixture.create_request("0", 0, Vec::new());
    request.held_leases[0].longest_run_time = Duration::from_secs(2);
    fixture.send_request(request);
    assert_eq!(fixture.count_shares(20)[&campaign.id], 3);
}

#[test]
fn sharded_seed_reserves_its_cores_and_takes_a_small_worker_only_without_a_large_one() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.describe_worker("small", 2, 0);
    fixture.describe_worker("large", 8, 0);
    fixture.submit_campaign(1, "0..10", |options, _| options.shard_count = 4);
    assert_eq!(fixture.acquire_seeds("small", 2), [0; 0]);
    assert_eq!(fixture.acquire_seeds("large", 7), [0]);
    assert_eq!(fixture.acquire_seeds("large", 3), [0; 0]);
    fixture.advance_time(2, "small");
    assert_eq!(fixture.acquire_seeds("small", 1), [0; 0]);
    assert_eq!(fixture.acquire_seeds("small", 2), [0]);
}

#[test]
fn unsharded_campaign_does_not_starve_a_sharded_one() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.describe_worker("a", 4, 0);
    fixture.submit_seeds("100..200");
    assert_eq!(fixture.acquire_leases("a", 1).len(), 1);
    fixture.submit_campaign(2, "0..10", |options, _| options.shard_count = 4);
    assert_eq!(fixture.acquire_seeds("a", 3), [0; 0]);
}

#[test]
fn duplicate_does_not_take_the_cores_that_a_sharded_seed_waits_for() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.describe_worker("a", 4, 0);
    fixture.submit_sampled_seeds("100");
    assert_eq!(fixture.acquire_leases("a", 1).len(), 1);
    fixture.submit_campaign(2, "0..10", |options, _| options.shard_count = 4);
    assert_eq!(fixture.acquire_seeds("a", 3), [0; 0]);
}

#[test]
fn seed_that_small_workers_cannot_run_waits_for_a_larger_one() {
    let fixture = Fixture::new(LONG_LEASES);
    let small_workers = Vec::from_iter((0..7).map(|index| format!("small-{index}")));
    for (index, worker) in small_workers.iter().enumerate() {
        fixture.describe_worker(worker, 1, (1 << 30) + index as u64);
        fixture.submit_seeds(&index.to_string());
        fixture.pass_available_seeds(worker);
    }
    fixture.describe_worker("large", 1, 4 << 30);
    fixture.submit_seeds("7");
    small_workers.iter().for_each(|worker| fixture.fail_available_seeds(worker));
    assert_eq!(fixture.pass_available_seeds("large"), [7]);
}

#[test]
fn rerun_goes_to_another_machine_where_there_is_one() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("7");
    assert!(fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_provisional(create_outcome("a"))));
    assert_eq!(fixture.read_verdicts(&campaign), []);

    let id = fixture.acquire_leases("a", 1)[0].id;
    assert_eq!(fixture.acquire_seeds("b", 1), [0; 0]);
    assert!(fixture.send_result("a", id, TaskResult::Undecided(Vec::new(), None)));
    for worker in ["a", "a~0123abcd"] {
        assert_eq!(fixture.acquire_seeds(worker, 1), [0; 0]);
    }
    let task = fixture.acquire_leases("b", 1).remove(0);
    assert_eq!(task.get_executions(), [create_saved_execution(create_outcome("a"))]);
    assert!(fixture.send_result("b", task.id, create_pass(7, "b")));
    assert_eq!(fixture.ledger.borrow().obsolete_bundle_keys, ["a"]);
}

#[test]
fn rerun_waits_a_bounded_time_for_another_host() {
    for (other_host_id, step_minutes, expected_worker) in [(2, 0, "other"), (2, 16, "second"), (1, 0, "second")] {
        let fixture = Fixture::new(LONG_LEASES);
        for (name, host_id) in [("first", 1), ("second", 1), ("other", other_host_id)] {
            let description = WorkerDescription { core_count: 1, host_id, ..Default::default() };
            fixture.descriptions.borrow_mut().insert(name.into(), description);
            fixture.acquire_leases(name, 0);
        }
        fixture.submit_sampled_seeds("7");
        let id = fixture.acquire_leases("first", 1)[0].id;
        if other_host_id == 2 {
            assert_eq!(fixture.acquire_seeds("second", 1), [0; 0]);
        }
        fixture.send_result("first", id, create_provisional(create_outcome("first")));
        fixture.step_clock(step_minutes * MINUTE_MS);
        let worker = ["second", "other"].into_iter().find(|worker| fixture.acquire_seeds(worker, 1) == [7]);
        assert_eq!(worker, Some(expected_worker));
    }
}

#[test]
fn idle_worker_verifies_its_own_outcome_after_a_bounded_wait() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.acquire_leases("busy", 0);
    fixture.submit_sampled_seeds("7");
    fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_provisional(create_outcome("a")));
    for (step_minutes, expected_count) in [(10, 0), (6, 1)] {
        fixture.step_clock(step_minutes * MINUTE_MS);
        assert_eq!(fixture.acquire_leases("a", 1).len(), expected_count);
    }
}

#[test]
fn straggler_gets_further_leases_when_its_duplicates_are_slow_or_expire() {
    let fixture = Fixture::new(LONG_LEASES);
    let (campaign, id) = fixture.create_straggler();
    // The lease of `dead` expires after 60 minutes, although `slow` renews its own.
    for (worker, expected_count) in [("dead", 1), ("b", 1), ("c", 0), ("c", 0), ("c", 1)] {
        assert_eq!(fixture.acquire_leases(worker, 1).len(), expected_count, "{worker}");
        fixture.step_clock(16 * MINUTE_MS);
        assert!(fixture.renew_lease("slow", id));
    }
    let [running] = fixture.read_status(&campaign).running_seeds.try_into().unwrap();
    assert_eq!((running.seed, &*running.worker, running.elapsed_ms as i64 / (16 * MINUTE_MS)), (0, "slow", 6));
}

#[test]
fn slow_duplicate_is_revoked_only_when_another_seed_waits() {
    let fixture = Fixture::new(LONG_LEASES);
    let (_, id) = fixture.create_straggler();
    let duplicate_id = fixture.acquire_leases("b", 1)[0].id;
    fixture.step_clock(16 * MINUTE_MS);
    for expected in [true, false] {
        assert!(fixture.renew_lease("slow", id));
        assert_eq!(fixture.renew_lease("b", duplicate_id), expected);
        fixture.submit_seeds("100..200");
    }
}

#[test]
fn duplicate_is_revoked_once_two_passes_decide_its_seed() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_sampled_seeds("7");
    fixture.acquire_leases("b", 0);
    let [first_id, second_id] = ["a", "b"].map(|worker| fixture.acquire_leases(worker, 1)[0].id);
    fixture.send_result("a", first_id, create_provisional(create_outcome("a")));
    fixture.step_clock(16 * MINUTE_MS);
    let duplicate_id = fixture.acquire_leases("c", 1)[0].id;
    fixture.send_result("b", second_id, create_provisional(create_outcome("b")));
    assert!(!fixture.renew_lease("c", duplicate_id));
    let [task] = fixture.acquire_leases("b", 1).try_into().unwrap();
    assert_eq!(task.get_executions().len(), 2);
    assert!(fixture.send_result("b", task.id, create_pass(7, "b")));
}

#[test]
fn sampled_seed_runs_on_two_idle_workers_at_once() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_sampled_seeds("7");
    fixture.acquire_leases("b", 0);
    let mut holders = Vec::new();
    for worker in ["a", "a", "b", "c"] {
        holders.extend(fixture.acquire_leases(worker, 1).iter().map(|task| (worker, task.id)));
    }
    assert_eq!(Vec::from_iter(holders.iter().map(|(worker, _)| *worker)), ["a", "b"]);
    for (worker, id) in holders {
        assert_eq!(fixture.acquire_seeds("c", 1), [0; 0]);
        assert!(fixture.send_result(worker, id, create_provisional(create_outcome(worker))));
    }
    let task = fixture.acquire_leases("a", 1).remove(0);
    assert_eq!(Vec::from_iter(task.get_executions().iter().map(|execution| &execution.outcome.worker)), ["a", "b"]);
    assert!(fixture.send_result("a", task.id, create_pass(7, "b")));
    assert_eq!(fixture.ledger.borrow().obsolete_bundle_keys, ["a", "b"]);
}
