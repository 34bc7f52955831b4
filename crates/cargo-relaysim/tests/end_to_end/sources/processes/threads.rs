//! No two suspended polls share a thread, and local tasks keep theirs.

use crate::{DropGuard, SECOND, add_awaited_server, add_checking_client, add_server};
use relaysim::{Sim, with_host};
use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::thread;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::task::{LocalSet, block_in_place, spawn_local};
use tokio::time::sleep;

thread_local!(static THREAD_VALUE: Cell<u32> = const { Cell::new(0) });
tokio::task_local!(static TASK_INDEX: u32);

#[relaysim::test]
fn local_set_of_a_client_keeps_its_thread(sim: &mut Sim) {
    sim.virtualize_std();
    sim.isolate_statics("sim::threads::*");
    let local_task = async {
        THREAD_VALUE.set(7);
        tokio::spawn(async { block_in_place(|| thread::sleep(3 * SECOND)) });
        sleep(SECOND).await;
        assert_eq!(THREAD_VALUE.get(), 7);
    };
    let check_main = async { spawn_local(local_task).await.map(|()| assert_eq!([THREAD_VALUE.get(), TASK_INDEX.get()], [7, 1])) };
    sim.add_client("client", async { TASK_INDEX.scope(1, LocalSet::new().run_until(check_main)).await });
}

#[relaysim::test]
fn with_host_reads_the_thread_of_a_current_thread_main(sim: &mut Sim) {
    sim.isolate_statics("sim::threads::*");
    add_server(sim, || {
        let runtime = Builder::new_current_thread().build().unwrap();
        runtime.spawn(async { THREAD_VALUE.set(7) });
        runtime.block_on(std::future::pending())
    });
    add_checking_client(sim, || assert_eq!(with_host("server", || THREAD_VALUE.get()), 7));
}

type Locks = Arc<([parking_lot::Mutex<()>; 3], tokio::sync::Mutex<()>)>;

fn draw_below(limit: u32) -> u32 {
    (RandomState::new().hash_one(()) % u64::from(limit)) as u32
}

/// Waits for a lock and sleeps, and checks that no other wait uses the thread meanwhile.
fn wait_synchronously(locks: &Locks) {
    let is_exclusive = THREAD_VALUE.replace(1) == 0;
    let _guard = locks.0[draw_below(3) as usize].try_lock_for(SECOND / 1000 * draw_below(9));
    thread::sleep(SECOND / 1000 * draw_below(3));
    THREAD_VALUE.set(0);
    assert!(is_exclusive, "two waits share a thread");
}

async fn run_random_task(index: u32, locks: Locks, can_block_in_place: bool) {
    let _guard = DropGuard(|| _ = (draw_below(2) == 0).then(|| wait_synchronously(&locks)));
    for _ in 0..8 {
        match draw_below(4) {
            0 => wait_synchronously(&locks),
            1 => drop(locks.1.lock().await),
            2 if can_block_in_place => {
                block_in_place(|| Handle::current().block_on(async { wait_synchronously(&locks) }));
                // The timers can have shut down meanwhile.
                tokio::task::yield_now().await;
            }
            _ => sleep(SECOND / 1000 * draw_below(4)).await,
        }
        assert_eq!(TASK_INDEX.get(), index);
    }
}

/// Spawns and aborts tasks in a runtime of a random kind, and drops it while some are alive.
fn run_random_runtime(locks: &Locks) {
    let mut builder = if draw_below(2) == 0 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    if draw_below(2) == 0 {
        builder.on_thread_start(|| ()).worker_threads(2);
    }
    let (runtime, set) = (builder.enable_all().build().unwrap(), LocalSet::new());
    let is_multi_thread = runtime.handle().runtime_flavor() == RuntimeFlavor::MultiThread;
    let create_task = |index, can_block| TASK_INDEX.scope(index, run_random_task(index, locks.clone(), can_block));
    let tasks = Vec::from_iter((0..12).map(|index| match draw_below(3) {
        0 => set.spawn_local(create_task(index, false)),
        _ => runtime.spawn(create_task(index, is_multi_thread)),
    }));
    let aborter = runtime.spawn_blocking(move || {
        tasks[..8].iter().for_each(|task| (thread::sleep(SECOND / 1000 * draw_below(9)), task.abort()).1);
    });
    set.block_on(&runtime, aborter).unwrap();
}

#[relaysim::test]
fn random_waits_and_aborts(sim: &mut Sim) {
    sim.isolate_statics("sim::threads::*");
    add_awaited_server(sim, || {
        let locks = Locks::default();
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| run_random_runtime(&locks));
                run_random_runtime(&locks);
            }
        });
    });
}

/// crossbeam's channels wake no waiter that has the caller's ID.
#[relaysim::test]
fn threads_of_different_processes_have_different_ids(sim: &mut Sim) {
    let ids = Arc::new(std::sync::Mutex::new(std::collections::HashSet::new()));
    for (name, ids) in [("first", ids.clone()), ("second", ids)] {
        sim.add_client(name, async move { ids.lock().unwrap().insert(thread::current().id()).then_some(()).ok_or(()) });
    }
}

#[relaysim::test]
fn wait_inside_with_host_does_not_redirect_the_files_of_other_hosts(sim: &mut Sim) {
    sim.add_host("idle", std::future::pending::<std::io::Result<()>>);
    sim.add_client("inspector", async { std::io::Result::Ok(with_host("idle", || thread::sleep(2 * SECOND))) });
    add_awaited_server(sim, || {
        thread::sleep(SECOND);
        std::fs::write("/tmp/state", "new").unwrap();
        thread::sleep(2 * SECOND);
        assert_eq!(std::fs::read_to_string("/tmp/state").unwrap(), "new");
    });
}

#[relaysim::test]
fn with_host_reads_the_thread_that_has_the_state(sim: &mut Sim) {
    thread_local!(static ERROR_COUNT: Cell<u32> = const { Cell::new(0) });
    async fn count_error() {
        sleep(SECOND).await;
        ERROR_COUNT.set(1);
        std::future::pending().await
    }
    fn run_task(builder: &mut Builder) {
        builder.enable_all().build().unwrap().block_on(async { tokio::spawn(count_error()).await.unwrap() });
    }
    let seed = sim.seed();
    sim.isolate_statics("sim::threads::*");
    add_server(sim, move || match seed % 5 {
        0 => run_task(Builder::new_multi_thread().worker_threads(1).on_thread_start(|| ())),
        1 => thread::spawn(|| run_task(&mut Builder::new_current_thread())).join().unwrap(),
        2 => LocalSet::new().block_on(&Runtime::new().unwrap(), async { spawn_local(count_error()).await.unwrap() }),
        3 => Runtime::new().unwrap().block_on(count_error()),
        _ => (ERROR_COUNT.set(1), thread::sleep(60 * SECOND)).0,
    });
    add_checking_client(sim, || assert_eq!(with_host("server", || ERROR_COUNT.get()), 1));
}

#[relaysim::test]
fn restart_without_delay_precedes_other_tasks_and_frees_their_lock(sim: &mut Sim) {
    let shared_lock = std::sync::Arc::new(tokio::sync::RwLock::new(std::sync::OnceLock::new()));
    let mut locks = vec![shared_lock.clone(); 12];
    sim.add_host("server", move || {
        for lock in locks.drain(..) {
            tokio::spawn(async move {
                let own_lock = tokio::sync::Mutex::new(());
                tokio::select! { biased; _ = own_lock.lock() => {}, () = async {} => panic!("a free lock was pending") }
                lock.read().await.set(()).expect("no task runs after the crash point");
                relaysim::reach_marker("crash point");
            });
        }
        std::future::pending::<Result<(), ()>>()
    });
    sim.schedule_fault_after(relaysim::Trigger::marker("crash point"), 0 * SECOND, relaysim::Fault::restart("server", SECOND));
    crate::add_checking_client(sim, move || assert!(shared_lock.try_write().unwrap().get().is_some()));
}

#[relaysim::test]
fn only_the_main_thread_has_the_name_main(sim: &mut Sim) {
    let is_main = || std::thread::current().name() == Some("main");
    add_awaited_server(sim, move || assert!(is_main() && !std::thread::spawn(is_main).join().unwrap()));
}

#[relaysim::test]
fn with_host_keeps_a_thread_whose_thread_local_has_its_initial_value_again(sim: &mut Sim) {
    sim.isolate_statics("sim::threads::*");
    sim.add_host("server", || async {
        thread::spawn(|| (THREAD_VALUE.set(7), thread::sleep(60 * SECOND)));
        for value in [1, 0] {
            THREAD_VALUE.set(value);
            sleep(SECOND).await;
        }
        std::future::pending::<Result<(), ()>>().await
    });
    add_checking_client(sim, || assert_eq!(with_host("server", || THREAD_VALUE.get()), 0));
}

#[relaysim::test]
fn dropped_runtime_drops_the_thread_locals_of_its_workers(sim: &mut Sim) {
    thread_local!(static FLUSH_GUARD: Cell<Option<Box<dyn Send>>> = const { Cell::new(None) });
    thread_local!(static SHARED_COUNT: Cell<u32> = const { Cell::new(0) });
    sim.isolate_statics("sim::threads::*");
    sim.share_statics("*::SHARED_COUNT");
    let is_dropped_by_main = sim.seed() % 2 == 0;
    add_awaited_server(sim, move || {
        let (runtime, token) = (Runtime::new().unwrap(), Arc::new(()));
        let store_token = |token: Arc<()>| {
            THREAD_VALUE.set(7);
            SHARED_COUNT.set(SHARED_COUNT.get() + 1);
            FLUSH_GUARD.set(Some(Box::new((DropGuard(|| thread::sleep(SECOND)), token))));
        };
        THREAD_VALUE.set(1);
        let (worker_token, other_thread) = (token.clone(), thread::spawn(|| thread::sleep(10 * SECOND)));
        runtime.block_on(runtime.spawn(async move { store_token(worker_token) })).unwrap();
        if is_dropped_by_main { drop(runtime) } else { thread::spawn(|| drop(runtime)).join().unwrap() }
        assert_eq!((Arc::strong_count(&token), THREAD_VALUE.get(), SHARED_COUNT.get()), (1, 1, 1));
        other_thread.join().unwrap();
        let runtime = Runtime::new().unwrap();
        assert_eq!(runtime.block_on(runtime.spawn(async { THREAD_VALUE.get() })).unwrap(), 0);
    });
}

#[relaysim::test]
fn dropped_runtime_keeps_the_thread_locals_of_the_tasks_of_its_host(sim: &mut Sim) {
    sim.isolate_statics("sim::threads::*");
    sim.add_client("client", async {
        sleep(SECOND).await;
        THREAD_VALUE.set(7);
        tokio::task::spawn_blocking(|| drop(Runtime::new())).await.map(|()| assert_eq!(THREAD_VALUE.get(), 7))
    });
}

#[relaysim::test]
fn runtime_of_a_client_drops_the_thread_locals_of_its_workers(sim: &mut Sim) {
    thread_local!(static TOKEN: Cell<Option<Arc<()>>> = const { Cell::new(None) });
    sim.isolate_statics("sim::threads::*");
    sim.add_client("client", async {
        let (runtime, token) = (Runtime::new()?, Arc::new(()));
        let worker_token = token.clone();
        runtime.spawn(async move { TOKEN.set(Some(worker_token)) }).await?;
        tokio::task::spawn_blocking(|| drop(runtime)).await?;
        std::io::Result::Ok(assert_eq!(Arc::strong_count(&token), 1))
    });
}

#[relaysim::test]
fn runtime_of_a_host_has_all_of_its_workers_after_each_restart(sim: &mut Sim) {
    sim.virtualize_std();
    drop(Runtime::new());
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    sim.add_host("server", move || {
        let runtime = Box::leak(Box::new(Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap()));
        let barrier = Arc::new(std::sync::Barrier::new(4));
        for (barrier, sender) in std::iter::repeat_n((barrier, sender.clone()), 4) {
            runtime.spawn(async move { (barrier.wait(), sender.send(()), sleep(9 * SECOND).await) });
        }
        std::future::pending::<std::io::Result<()>>()
    });
    (1..3).for_each(|index| sim.schedule_fault(2 * index * SECOND, relaysim::Fault::restart("server", SECOND)));
    sim.add_client("client", async move {
        for _ in 0..12 {
            receiver.recv().await.ok_or("the channel is closed")?;
        }
        Ok::<_, &str>(())
    });
}

#[relaysim::test]
fn threads_of_the_runtime_of_a_client_have_a_name(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_client("client", async {
        let get_name = || thread::current().name().unwrap().to_owned();
        let [worker, pool] = [tokio::spawn(async move { get_name() }), tokio::task::spawn_blocking(get_name)];
        std::io::Result::Ok(assert_eq!([worker.await?, pool.await?, get_name()], ["tokio-rt-worker", "tokio-rt-worker", "main"]))
    });
}

#[relaysim::test]
fn process_is_refused_the_calls_that_tokio_forbids(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let is_refused = |call: fn()| std::panic::catch_unwind(call).is_err();
        let check_calls = move || async move {
            assert!(is_refused(|| drop(spawn_local(async {}))));
            assert!(is_refused(|| drop(tokio::sync::Mutex::new(()).blocking_lock())));
            assert!(is_refused(|| _ = tokio::sync::oneshot::channel::<()>().1.blocking_recv()));
            assert!(is_refused(|| Handle::current().block_on(async {})));
        };
        assert!(is_refused(|| drop(spawn_local(async {}))));
        for mut builder in [Builder::new_multi_thread(), Builder::new_current_thread()] {
            let runtime = builder.build().unwrap();
            runtime.block_on(check_calls());
            runtime.block_on(runtime.spawn(check_calls())).unwrap();
        }
    });
}

#[relaysim::test]
fn current_thread_runtime_has_both_orders_after_a_yield_and_fails_by_seed(sim: &mut Sim) {
    add_awaited_server(sim, || {
        Builder::new_current_thread().build().unwrap().block_on(async {
            let task = tokio::spawn(async {});
            tokio::task::yield_now().await;
            assert!(task.is_finished(), "planted bug");
        })
    });
}
