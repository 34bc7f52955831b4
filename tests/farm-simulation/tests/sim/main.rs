//! The farm under relaysim. docs/farm-check.md says what is real, and what is a model.

mod coordinator;
mod database;
mod evidence;
mod program;
mod scenario;
mod transport;
mod worker;

use anyhow::bail;
use database::Database;
use relaysim::{FaultProfile, FaultType, Link, Sim};
use relaysim_farm_check::{Promise, compute_statistics, find_violations};
use scenario::Scenario;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use transport::COORDINATOR_NAMES;

const FAULT_WINDOW: Duration = Duration::from_secs(40);
const CAMPAIGN_TIMEOUT: Duration = Duration::from_mins(10);

#[relaysim::test]
fn farm_keeps_its_promises(sim: &mut Sim) {
    let ms = Duration::from_millis;
    let scenario = Scenario::generate(fastrand::Rng::with_seed(sim.seed()));
    let has_planted_bug = sim.get_parameter("planted_bug").unwrap_or(false);
    let database = Rc::new(RefCell::new(Database::new(scenario.lease_policy, has_planted_bug)));
    sim.virtualize_std_clocks();
    sim.set_timeout(3 * CAMPAIGN_TIMEOUT);
    sim.set_link("*", "*", Link::new().latency(ms(1)..=ms(20)).loss(0.002));
    for name in COORDINATOR_NAMES {
        let database = database.clone();
        sim.add_host(name, move || coordinator::serve_requests(database.clone()));
    }
    for machine in scenario.machines.clone() {
        let lease_duration = scenario.lease_policy.lease_duration;
        sim.add_host(machine.name.clone(), move || worker::run_worker(machine.clone(), lease_duration));
    }
    let create_profile = |pattern| {
        FaultProfile::new(pattern).window(ms(0)..=FAULT_WINDOW).max_duration(2 * scenario.lease_policy.lease_duration)
    };
    sim.generate_faults(create_profile("worker-*"));
    // The coordinators' clocks order the history. The client steps the ledger's clock instead.
    let clock_faults = [FaultType::ClockSet, FaultType::ClockDrift, FaultType::Suspend];
    sim.generate_faults(create_profile("coordinator-*").except(clock_faults));
    sim.add_client("client", run_campaigns(scenario, database));
}

async fn run_campaigns(scenario: Scenario, database: Rc<RefCell<Database>>) -> anyhow::Result<()> {
    for submission in &scenario.submissions {
        sleep(submission.delay).await;
        database.borrow_mut().submit_campaign(submission);
    }
    for list in &scenario.trial_lists {
        sleep(list.delay).await;
        database.borrow_mut().submit_trials(list);
        if let Some(delay) = list.cancellation_delay {
            sleep(delay).await;
            database.borrow_mut().cancel_trials(list.id);
        }
    }
    wait_for_campaigns(&scenario, &database).await?;
    // The report of a paused worker can make a campaign active again.
    sleep(2 * scenario.lease_policy.lease_duration).await;
    wait_for_campaigns(&scenario, &database).await?;
    let evidence = evidence::collect_evidence(&scenario, &mut database.borrow_mut())?;
    for (name, _) in compute_statistics(&evidence)?.into_iter().filter(|(_, count)| *count > 0) {
        relaysim::reach_marker(name);
    }
    let mut violations = find_violations(&evidence)?;
    // A step of the ledger's clock can free a name before the time that the checker requires.
    violations.retain(|violation| !(scenario.has_clock_steps && violation.promise == Promise::WorkerName));
    if !violations.is_empty() {
        eprintln!("{scenario:?}");
    }
    evidence::print_violations(&evidence, &violations);
    // A second verdict breaks several other promises too.
    let promises = violations.iter().map(|violation| violation.promise);
    if let Some(promise) = promises.min_by_key(|promise| *promise != Promise::Uniqueness) {
        bail!("the farm broke the promise {promise:?}");
    }
    Ok(())
}

async fn wait_for_campaigns(scenario: &Scenario, database: &RefCell<Database>) -> anyhow::Result<()> {
    let deadline = Instant::now() + CAMPAIGN_TIMEOUT;
    while database.borrow().has_active_campaign() {
        if Instant::now() > deadline {
            eprintln!("{:?}", database.borrow().ledger.scheduler());
            bail!("a campaign is still active after {CAMPAIGN_TIMEOUT:?}");
        }
        sleep(Duration::from_millis(500)).await;
        if scenario.has_clock_steps && fastrand::u8(..10) == 0 {
            database.borrow_mut().clock_offset_ms += fastrand::i64(-100_000..100_000);
        }
    }
    Ok(())
}
