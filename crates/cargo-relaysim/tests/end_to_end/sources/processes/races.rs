//! Races between threads, which only a preemption at a lock, an atomic or a clock read can show.

use crate::{DropGuard, SECOND, add_checking_client};
use relaysim::{Fault, FaultProfile, FaultType, Sim, Trigger, reach_marker, with_host};
use std::future::pending;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

pub const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns the value that it has read.
type Increment<T> = fn(&T) -> u64;

/// Fails if two concurrent calls of `increment` read one value.
async fn run_race<T: Send + Sync + 'static>(counter: Arc<T>, increment: Increment<T>) -> io::Result<()> {
    let [first, second] = [counter.clone(), counter].map(|counter| tokio::spawn(async move { increment(&counter) }));
    assert!(first.await? != second.await?, "planted bug");
    Ok(())
}

fn add_race<T: Default + Send + Sync + 'static>(sim: &mut Sim, increment: Increment<T>) {
    sim.add_host("server", move || run_race(Arc::default(), increment));
    add_checking_client(sim, || {});
}

fn increment_mutex(counter: &Mutex<u64>) -> u64 {
    let value = *counter.lock().unwrap();
    *counter.lock().unwrap() = value + 1;
    value
}

pub fn increment_atomic(counter: &AtomicU64) -> u64 {
    let value = counter.load(SeqCst);
    counter.store(value + 1, SeqCst);
    value
}

#[relaysim::test]
fn update_under_two_locks_of_std_fails_by_seed(sim: &mut Sim) {
    add_race(sim, increment_mutex);
}

#[relaysim::test]
fn update_of_an_atomic_fails_by_seed(sim: &mut Sim) {
    add_race(sim, increment_atomic);
}

#[relaysim::test]
fn update_of_a_static_fails_by_seed(sim: &mut Sim) {
    static COUNTER: core::sync::atomic::AtomicU64 = AtomicU64::new(0);
    sim.isolate_statics("sim::races::*");
    add_race(sim, |&()| increment_atomic(&COUNTER));
}

#[relaysim::test]
fn update_under_two_locks_of_parking_lot_fails_by_seed(sim: &mut Sim) {
    add_race(sim, |counter: &parking_lot::RwLock<u64>| {
        let value = *counter.read();
        *counter.write() = value + 1;
        value
    });
}

#[relaysim::test]
fn update_of_a_dashmap_fails_by_seed(sim: &mut Sim) {
    add_race(sim, |map: &dashmap::DashMap<u8, u64>| {
        let value = map.get(&0).map_or(0, |value| *value);
        map.insert(0, value + 1);
        value
    });
}

#[relaysim::test]
fn update_under_a_read_lock_fails_by_seed(sim: &mut Sim) {
    add_race(sim, |counter: &RwLock<AtomicU64>| increment_atomic(&counter.read().unwrap()));
}

#[relaysim::test]
fn update_under_one_lock_passes(sim: &mut Sim) {
    add_race(sim, |counter: &Mutex<AtomicU64>| increment_atomic(&counter.lock().unwrap()));
}

#[relaysim::test]
fn update_under_a_spin_lock_passes(sim: &mut Sim) {
    add_race(sim, |(is_locked, counter): &(AtomicBool, AtomicU64)| {
        while is_locked.swap(true, SeqCst) {}
        let _guard = DropGuard(|| is_locked.store(false, SeqCst));
        increment_atomic(counter)
    });
}

/// Adds two hosts whose tasks keep calling `use_lock` during faults.
pub fn add_spinning_tasks<T: Default + Send + Sync + 'static>(sim: &mut Sim, use_lock: fn(&T)) {
    for name in ["server-0", "server-1"] {
        sim.add_host(name, move || async move {
            for lock in vec![Arc::new(T::default()); 4] {
                tokio::spawn(async move {
                    loop {
                        use_lock(&lock);
                        sleep(20 * MILLISECOND).await;
                    }
                });
            }
            pending::<io::Result<()>>().await
        });
    }
    sim.schedule_fault(Duration::ZERO, Fault::preempt("server-*", 50 * MILLISECOND, SECOND));
    let fault_types = [FaultType::Restart, FaultType::Pause, FaultType::Suspend, FaultType::Preempt];
    sim.generate_faults(FaultProfile::new("server-*").window(Duration::ZERO..=SECOND).only(fault_types));
    sim.virtualize_std();
    sim.add_client("client", async { io::Result::Ok(sleep(SECOND).await) });
}

#[relaysim::test]
fn ticket_lock_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |[next_ticket, served_ticket]: &[AtomicU64; 2]| {
        let ticket = next_ticket.fetch_add(1, SeqCst);
        while served_ticket.load(SeqCst) != ticket {}
        served_ticket.fetch_add(1, SeqCst);
    });
}

#[relaysim::test]
fn yielding_spin_lock_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |is_locked: &AtomicBool| {
        while is_locked.swap(true, SeqCst) {
            std::thread::yield_now();
        }
        is_locked.store(false, SeqCst);
    });
}

#[relaysim::test]
fn loop_of_try_lock_of_tokio_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |counter: &tokio::sync::Mutex<AtomicU64>| {
        increment_atomic(&std::iter::repeat_with(|| counter.try_lock()).flatten().next().unwrap());
    });
}

#[relaysim::test]
fn inverted_lock_order_fails_by_seed(sim: &mut Sim) {
    sim.add_host("server", || async {
        let locks = Arc::new([(); 2].map(parking_lot::Mutex::new));
        let tasks = [(0, locks.clone()), (1, locks)].map(|(index, locks)| {
            tokio::spawn(async move {
                let _guard = locks[index].lock();
                assert!(locks[1 - index].try_lock_for(SECOND).is_some(), "planted bug");
            })
        });
        sleep(2 * SECOND).await;
        io::Result::Ok(drop(tasks))
    });
    add_checking_client(sim, || {});
}

#[relaysim::test]
fn update_by_two_threads_fails_by_seed(sim: &mut Sim) {
    sim.add_process("server", || {
        let counter = AtomicU64::new(0);
        let values = std::thread::scope(|scope| {
            [(); 2].map(|()| scope.spawn(|| increment_atomic(&counter))).map(|thread| thread.join().unwrap())
        });
        io::Result::Ok(assert!(values[0] != values[1], "planted bug"))
    });
    add_checking_client(sim, || {});
}

fn add_runtime_race(sim: &mut Sim, create_runtime: fn() -> io::Result<Runtime>) {
    sim.add_process("server", move || create_runtime()?.block_on(run_race(Arc::default(), increment_mutex)));
    add_checking_client(sim, || {});
}

#[relaysim::test]
fn update_on_two_workers_fails_by_seed(sim: &mut Sim) {
    add_runtime_race(sim, || Builder::new_multi_thread().worker_threads(2).build());
}

#[relaysim::test]
fn update_on_one_worker_passes(sim: &mut Sim) {
    add_runtime_race(sim, || Builder::new_multi_thread().worker_threads(1).build());
}

#[relaysim::test]
fn update_on_a_current_thread_runtime_passes(sim: &mut Sim) {
    add_runtime_race(sim, || {
        std::thread::spawn(|| {});
        Builder::new_current_thread().build()
    });
}

#[relaysim::test]
fn update_on_one_core_passes(sim: &mut Sim) {
    add_race(sim, increment_mutex);
    sim.set_core_count("server", 1);
}

#[relaysim::test]
fn update_in_a_client_passes(sim: &mut Sim) {
    sim.add_client("client", async { run_race(Arc::default(), increment_mutex).await });
}

#[relaysim::test]
fn update_of_the_state_of_the_test_passes(sim: &mut Sim) {
    let counter = Arc::default();
    sim.add_host("server", move || run_race(Arc::clone(&counter), increment_mutex));
    add_checking_client(sim, || {});
}

#[relaysim::test]
fn update_of_a_shared_static_passes(sim: &mut Sim) {
    static COUNTER: AtomicU64 = AtomicU64::new(0);
    sim.share_statics("sim::races::*");
    add_race(sim, |&()| increment_atomic(&COUNTER));
}

#[relaysim::test]
fn holder_of_a_lock_of_the_test_is_not_preempted(sim: &mut Sim) {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    sim.share_statics("sim::races::*");
    add_race(sim, |counter| {
        let _guard = LOCK.try_lock().expect("no other thread holds the lock");
        increment_atomic(counter)
    });
}

static SESSION_COUNT: Mutex<AtomicU64> = Mutex::new(AtomicU64::new(0));

/// Every task holds a sender, whose channel closes only if no kill leaks a poll.
#[relaysim::test]
fn faults_leak_no_preempted_poll_and_no_lock(sim: &mut Sim) {
    sim.virtualize_std();
    sim.isolate_statics("sim::races::*");
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel::<()>();
    let weak_sender = sender.downgrade();
    sim.add_host("server", move || {
        let senders = vec![weak_sender.upgrade(); 8];
        async move {
            for sender in senders {
                tokio::spawn(async move {
                    let _sender = sender;
                    loop {
                        let start_time = Instant::now();
                        increment_atomic(&SESSION_COUNT.lock().unwrap());
                        reach_marker("session");
                        sleep(20 * MILLISECOND - start_time.elapsed().min(MILLISECOND)).await;
                    }
                });
            }
            sleep(SECOND).await;
            io::Result::Ok(())
        }
    });
    sim.add_invariant("count", || io::Result::Ok(with_host("server", || drop(SESSION_COUNT.lock()))));
    let profile = FaultProfile::new("server").window(Duration::ZERO..=SECOND).trigger(Trigger::marker("session"));
    sim.generate_faults(profile.only([FaultType::Restart, FaultType::Pause, FaultType::PowerLoss, FaultType::Preempt]));
    sim.add_client("client", async move {
        sleep(SECOND).await;
        drop(sender);
        receiver.recv().await.map_or(Ok(()), Err)
    });
}

#[relaysim::test]
fn restart_without_delay_precedes_other_tasks(sim: &mut Sim) {
    sim.schedule_fault_after(Trigger::marker("crash point"), Duration::ZERO, Fault::restart("server", 9 * SECOND));
    sim.add_host("server", || async {
        let has_crashed = Arc::new(AtomicBool::new(false));
        for has_crashed in vec![has_crashed.clone(); 8] {
            tokio::spawn(async move { assert!(!has_crashed.load(SeqCst)) });
        }
        tokio::spawn(async move { (has_crashed.store(true, SeqCst), reach_marker("crash point")) });
        pending::<io::Result<()>>().await
    });
    add_checking_client(sim, || {});
}

/// Each millisecond, a new task calls `handle_request` with the latest time that any has stored.
fn add_periodic_requests(sim: &mut Sim, handle_request: fn(Instant, &AtomicU64)) {
    sim.add_host("server", move || async move {
        let (start_time, latest_ms) = (Instant::now(), Arc::new(AtomicU64::new(0)));
        for latest_ms in vec![latest_ms; 100] {
            sleep(MILLISECOND).await;
            tokio::spawn(async move { handle_request(start_time, &latest_ms) });
        }
        pending::<io::Result<()>>().await
    });
    add_checking_client(sim, || {});
}

fn check_time_order(start_time: Instant, latest_ms: &AtomicU64) {
    let now_ms = start_time.elapsed().as_millis() as u64;
    assert!(latest_ms.swap(now_ms, SeqCst) <= now_ms, "planted bug");
}

#[relaysim::test]
fn stale_clock_read_needs_a_fault(sim: &mut Sim) {
    add_periodic_requests(sim, check_time_order);
}

#[relaysim::test]
fn stale_clock_read_fails_by_seed(sim: &mut Sim) {
    add_periodic_requests(sim, check_time_order);
    sim.generate_faults(FaultProfile::new("server").window(Duration::ZERO..=SECOND).only([FaultType::Preempt]));
}

#[relaysim::test]
fn time_between_two_reads_of_tokio_fails(sim: &mut Sim) {
    add_periodic_requests(sim, |_, _| {
        let start_time = tokio::time::Instant::now();
        assert!((0..1000).all(|_| start_time.elapsed().is_zero()), "planted bug");
    });
    sim.schedule_fault(Duration::ZERO, Fault::preempt("server", 5 * MILLISECOND, SECOND));
}

/// Only a replay with `--log` evaluates the statements' arguments, whose locks must neither count as points nor wait.
#[relaysim::test]
fn run_of_busy_hosts_fails(sim: &mut Sim) {
    for host_index in 0..3 {
        sim.add_host(format!("server-{host_index}"), || async {
            for counter in vec![Arc::new(Mutex::new(0)); 8] {
                tokio::spawn(async move {
                    for _ in 0..50 {
                        log::debug!("the count was {}", increment_mutex(&Mutex::new(0)));
                        increment_mutex(&counter);
                        log::debug!("the count is {}", *counter.lock().unwrap());
                        drop(counter.lock().map(|_guard| increment_atomic(&AtomicU64::new(0))));
                        sleep(MILLISECOND).await;
                    }
                });
            }
            pending::<io::Result<()>>().await
        });
    }
    sim.schedule_fault(20 * MILLISECOND, Fault::preempt("server-1", 5 * MILLISECOND, 20 * MILLISECOND));
    // A new process gets the countdowns of a dead one, which depends on the shards.
    for index in 1..10 {
        sim.schedule_fault(7 * index * MILLISECOND, Fault::restart(format!("server-{}", index % 3), 9 * MILLISECOND));
    }
    add_checking_client(sim, || panic!("planted bug"));
}

#[relaysim::test]
fn dashmap_has_shards_for_the_cores_of_its_host(sim: &mut Sim) {
    for core_count in [1, 8] {
        sim.add_host(format!("server-{core_count}"), move || async move {
            io::Result::Ok(assert_eq!(dashmap::DashMap::<u8, u8>::new().shards().len(), 4 * core_count))
        });
        sim.set_core_count(format!("server-{core_count}"), core_count);
    }
    add_checking_client(sim, || {});
}
