//! Each name states the verdict of real processes, which the simulator does not reach.

use crate::{SECOND, add_awaited_server, add_checking_client};
use relaysim::Sim;

#[relaysim::test]
fn parking_lot_lock_is_shared_by_two_processes(sim: &mut Sim) {
    let lock = std::sync::Arc::new(parking_lot::Mutex::new(()));
    sim.virtualize_std();
    for (name, lock) in [("first", lock.clone()), ("second", lock)] {
        sim.add_client(name, async move { Ok::<_, ()>(drop((lock.lock(), std::thread::sleep(SECOND)))) });
    }
}

#[relaysim::test]
fn exit_handler_of_c_runs(sim: &mut Sim) {
    unsafe extern "C" {
        safe fn atexit(handler: extern "C" fn()) -> i32;
    }
    extern "C" fn create_file() {
        std::fs::write("exited", "").unwrap();
    }
    crate::add_server(sim, || _ = atexit(create_file));
    add_checking_client(sim, || assert!(relaysim::with_host("server", || std::fs::exists("exited")).unwrap(), "no handler ran"));
}

/// Asserts that `task` does not finish on a runtime with four workers and one blocking thread.
fn assert_task_hangs<F: Future<Output: Send> + Send + 'static>(sim: &mut Sim, create_task: fn() -> F) {
    add_awaited_server(sim, move || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).max_blocking_threads(1).build().unwrap();
        let task = Box::leak(Box::new(runtime)).spawn(create_task());
        std::thread::sleep(SECOND);
        assert!(!task.is_finished(), "the task has finished");
    });
}

#[relaysim::test]
fn task_in_the_lifo_slot_waits_for_its_worker(sim: &mut Sim) {
    assert_task_hangs(sim, || async {
        let (sender, receiver) = std::sync::mpsc::channel();
        tokio::spawn(async move { sender.send(()) });
        receiver.recv()
    });
}

#[relaysim::test]
fn yield_wakes_only_after_the_poll_of_its_task(sim: &mut Sim) {
    struct ChannelWaker(std::sync::mpsc::Sender<()>);
    impl std::task::Wake for ChannelWaker {
        fn wake(self: std::sync::Arc<Self>) {
            _ = self.0.send(());
        }
    }
    assert_task_hangs(sim, || async {
        let (sender, receiver) = std::sync::mpsc::channel();
        let waker = std::sync::Arc::new(ChannelWaker(sender)).into();
        _ = std::pin::pin!(tokio::task::yield_now()).poll(&mut std::task::Context::from_waker(&waker));
        receiver.recv()
    });
}

#[relaysim::test]
fn file_operation_waits_for_the_blocking_pool(sim: &mut Sim) {
    assert_task_hangs(sim, || async {
        tokio::task::spawn_blocking(|| std::thread::sleep(2 * SECOND));
        tokio::fs::write("state", "").await
    });
}

#[relaysim::test]
fn dropped_runtime_drops_the_thread_locals_of_its_workers(sim: &mut Sim) {
    thread_local!(static VALUE: std::cell::Cell<std::sync::Arc<()>> = Default::default());
    sim.isolate_statics("sim::known_bugs::dropped_*");
    add_awaited_server(sim, || {
        let (runtime, value) = (tokio::runtime::Runtime::new().unwrap(), std::sync::Arc::new(()));
        let reference = std::sync::Arc::downgrade(&value);
        runtime.block_on(runtime.spawn(async { VALUE.set(value) })).unwrap();
        drop(runtime);
        assert!(reference.upgrade().is_none(), "the value is alive");
    });
}

#[relaysim::test]
fn killed_receiver_takes_no_message(sim: &mut Sim) {
    let (sender, receiver) = std::sync::mpsc::channel::<std::sync::mpsc::Sender<()>>();
    sim.add_process("server", move || receiver.recv().map(|reply| _ = reply.send(())));
    sim.schedule_fault(SECOND, relaysim::Fault::restart("server", SECOND));
    add_checking_client(sim, move || {
        let (reply_sender, reply_receiver) = std::sync::mpsc::channel();
        sender.send(reply_sender).unwrap();
        reply_receiver.recv_timeout(SECOND).expect("no reply");
    });
}

#[relaysim::test]
fn killed_thread_releases_a_lock_of_tokio(sim: &mut Sim) {
    let lock = std::sync::Arc::new(tokio::sync::Mutex::new(()));
    let server_lock = lock.clone();
    crate::add_server(sim, move || drop((server_lock.blocking_lock(), std::thread::sleep(2 * SECOND))));
    sim.schedule_fault(SECOND, relaysim::Fault::restart("server", SECOND));
    add_checking_client(sim, move || assert!(lock.try_lock().is_ok(), "the lock is held"));
}

#[relaysim::test]
fn main_future_keeps_its_thread(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_client("client", async {
        let id = std::thread::current().id();
        tokio::spawn(async { std::thread::sleep(2 * SECOND) });
        tokio::time::sleep(SECOND).await;
        (std::thread::current().id() == id).then_some(()).ok_or("the thread has changed")
    });
}

#[relaysim::test]
fn sum_of_blocks_ends_as_memory_limit(sim: &mut Sim) {
    crate::limits::allocate_under_limit(sim, 7, 10);
}
