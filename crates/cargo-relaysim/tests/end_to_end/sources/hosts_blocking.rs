//! Locks that are held across a blocking wait.

use crate::{DELAY, add_restarts};
use relaysim::{Fault, Sim};
use std::sync::{Arc, Condvar, Mutex, OnceLock, RwLock};
use tokio::runtime::{Builder, Handle};
use tokio::task::{JoinError, JoinHandle, JoinSet, block_in_place, spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep};

type Waiter = std::pin::Pin<Box<dyn Future<Output = ()> + Send>>;

fn sleep_blocking() {
    Handle::current().block_on(sleep(DELAY));
}

/// Calls `critical_section` in `pair_count` blocking calls and as many async tasks. Returns the elapsed `DELAY`s.
async fn contend_for_lock<L: Send + Sync + 'static>(lock: L, pair_count: u32, critical_section: fn(&L)) -> u32 {
    let (lock, start, mut tasks) = (Arc::new(lock), Instant::now(), JoinSet::new());
    for _ in 0..pair_count {
        let (first_lock, second_lock) = (lock.clone(), lock.clone());
        tasks.spawn_blocking(move || critical_section(&first_lock));
        tasks.spawn(async move { critical_section(&second_lock) });
    }
    tasks.join_all().await;
    start.elapsed().div_duration_f32(DELAY) as u32
}

fn hold_guard<G>(_guard: G) {
    block_in_place(sleep_blocking);
}

#[relaysim::test]
fn contended_locks(sim: &mut Sim) {
    sim.virtualize_std_clocks();
    sim.add_client("client", async {
        assert_eq!(contend_for_lock(Mutex::new(()), 3, |lock| hold_guard(lock.lock())).await, 6);
        assert_eq!(contend_for_lock(OnceLock::new(), 3, |lock| *lock.get_or_init(|| hold_guard(()))).await, 1);
        assert_eq!(contend_for_lock(parking_lot::Mutex::new(()), 3, |lock| hold_guard(lock.lock())).await, 6);
        let write_then_read = |lock: &RwLock<()>| {
            hold_guard(lock.write());
            hold_guard(());
            drop(lock.read());
        };
        assert_eq!(contend_for_lock(RwLock::new(()), 3, write_then_read).await, 7);

        let state = Arc::new((Mutex::new(false), Condvar::new()));
        let waiter_state = state.clone();
        let waiter = spawn_blocking(move || {
            assert!(*waiter_state.1.wait(waiter_state.0.lock().unwrap()).unwrap());
        });
        sleep(DELAY).await;
        *state.0.lock().unwrap() = true;
        state.1.notify_one();
        waiter.await
    });
}

#[relaysim::test]
fn task_locals_across_a_wait(sim: &mut Sim) {
    tokio::task_local!(static REQUEST_ID: u32);
    async fn check_request_id(expected: u32) {
        assert!(REQUEST_ID.try_with(|_| ()).is_err());
        let check_forever = async {
            loop {
                block_in_place(|| Handle::current().block_on(sleep(DELAY / 8)));
                assert_eq!(REQUEST_ID.get(), expected);
            }
        };
        REQUEST_ID.scope(expected, check_forever).await
    }
    for index in 0..3 {
        sim.add_host(format!("server-{index}"), move || tokio::spawn(check_request_id(index)));
    }
    add_restarts(sim, || {});
}

/// `waiter_count` tasks, which `spawn_waiter` starts, need the lock that this one holds across an `await`.
async fn hold_lock_across_await(waiter_count: usize, spawn_waiter: fn(Waiter) -> JoinHandle<()>) -> Result<(), JoinError> {
    let lock = Arc::new(Mutex::new(()));
    let guard = lock.lock();
    let locks = std::iter::repeat_n(lock.clone(), waiter_count);
    let tasks = Vec::from_iter(locks.map(|lock| spawn_waiter(Box::pin(async move { drop(lock.lock()) }))));
    sleep(DELAY).await;
    tokio::spawn(async {}).await?;
    drop(guard);
    for task in tasks {
        task.await?;
    }
    Ok(())
}

fn add_contending_client(sim: &mut Sim, mut builder: Builder, waiter_count: usize) {
    sim.add_client("client", async move {
        builder.enable_time().build().unwrap().block_on(hold_lock_across_await(waiter_count, tokio::spawn))
    });
}

fn create_two_worker_builder() -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2);
    builder
}

#[relaysim::test]
fn lock_across_await_on_one_thread(sim: &mut Sim) {
    sim.add_host("other", || spawn_blocking(|| Handle::current().block_on(std::future::pending::<()>())));
    add_contending_client(sim, Builder::new_current_thread(), 1);
}

#[relaysim::test]
fn lock_across_await_on_many_threads(sim: &mut Sim) {
    add_contending_client(sim, Builder::new_multi_thread(), 9);
}

#[relaysim::test]
fn lock_across_await_with_a_free_worker(sim: &mut Sim) {
    add_contending_client(sim, create_two_worker_builder(), 1);
}

#[relaysim::test]
fn lock_across_await_without_a_free_worker(sim: &mut Sim) {
    add_contending_client(sim, create_two_worker_builder(), 2);
}

#[relaysim::test]
fn lock_across_await_in_a_client(sim: &mut Sim) {
    sim.add_client("client", hold_lock_across_await(9, tokio::spawn));
}

#[relaysim::test]
fn lock_across_await_with_a_local_task(sim: &mut Sim) {
    sim.add_client("client", hold_lock_across_await(1, spawn_local));
}

/// The main future blocks until a task sends. Its local task runs only afterwards.
#[relaysim::test]
fn channel_and_condition_variable_in_a_client(sim: &mut Sim) {
    sim.add_client("client", async {
        let ((sender, receiver), start) = (std::sync::mpsc::channel(), Instant::now());
        let state = Arc::new((Mutex::new(false), Condvar::new()));
        let sender_state = state.clone();
        tokio::spawn(async move {
            sleep(DELAY).await;
            sender.send(()).unwrap();
            sleep(DELAY).await;
            *sender_state.0.lock().unwrap() = true;
            sender_state.1.notify_one();
        });
        let local_task = spawn_local(async move { start.elapsed() });
        receiver.recv().unwrap();
        assert!(local_task.await? > DELAY);
        assert!(*state.1.wait(state.0.lock().unwrap()).unwrap());
        Ok::<(), JoinError>(())
    });
}

#[relaysim::test]
fn lock_cycle(sim: &mut Sim) {
    let lock = Mutex::new(());
    sim.add_client("client", async { spawn_blocking(move || drop((lock.lock(), lock.lock()))).await });
}

/// A host is killed while its thread has called `acquire`, and a thread of the client then calls it.
fn add_killed_holder<L: Default + Send + Sync + 'static>(sim: &mut Sim, acquire: fn(&L)) {
    let lock = Arc::new(L::default());
    let spawn_holder = move || {
        let lock = lock.clone();
        spawn_blocking(move || acquire(&lock))
    };
    sim.add_host("server", spawn_holder.clone());
    sim.schedule_fault(DELAY / 2, Fault::restart("server", DELAY));
    sim.add_client("client", async move {
        sleep(DELAY).await;
        spawn_holder().await
    });
}

#[relaysim::test]
fn lock_of_a_dead_process(sim: &mut Sim) {
    sim.virtualize_std();
    add_killed_holder(sim, |lock: &Mutex<()>| hold_guard(lock.lock()));
}

#[relaysim::test]
fn write_lock_of_a_dead_process(sim: &mut Sim) {
    add_killed_holder(sim, |lock: &RwLock<()>| hold_guard(lock.write()));
}

#[relaysim::test]
fn static_lock_of_a_dead_process(sim: &mut Sim) {
    static LOCK: Mutex<()> = Mutex::new(());
    sim.share_statics("sim::blocking::*");
    add_killed_holder(sim, |(): &()| hold_guard(LOCK.lock()));
}

#[relaysim::test]
fn parking_lot_lock_of_a_dead_process(sim: &mut Sim) {
    sim.virtualize_std_clocks();
    add_killed_holder(sim, |lock: &parking_lot::Mutex<()>| hold_guard(lock.lock()));
}

#[relaysim::test]
fn own_lock_cycle_after_a_kill(sim: &mut Sim) {
    add_killed_holder(sim, |(): &()| {
        let lock = std::hint::black_box(Box::new(Mutex::new(())));
        sleep_blocking();
        drop((lock.lock(), lock.lock()));
    });
}

#[relaysim::test]
fn std_channel(sim: &mut Sim) {
    sim.add_client("client", async {
        let (sender, receiver) = std::sync::mpsc::channel();
        let task = spawn_blocking(move || receiver.recv().unwrap());
        sleep(DELAY).await;
        sender.send(()).unwrap();
        task.await
    });
}

#[relaysim::test]
fn idle_waiter_of_a_shared_condition_variable(sim: &mut Sim) {
    let queue = Arc::<(Mutex<()>, std::sync::Condvar)>::default();
    sim.add_process("server", move || queue.1.wait_while(queue.0.lock().unwrap(), |()| true).map(drop).or(Err(())));
    sim.schedule_fault(DELAY / 2, Fault::restart("server", DELAY));
    sim.add_client("client", std::future::pending::<std::io::Result<()>>());
}

#[relaysim::test]
fn restart_during_a_wait_inside_with_host(sim: &mut Sim) {
    sim.add_host("server", std::future::pending::<std::io::Result<()>>);
    sim.schedule_fault(DELAY, Fault::restart("server", DELAY));
    sim.add_client("client", async { std::io::Result::Ok(relaysim::with_host("server", std::thread::park)) });
}
