//! Runtimes whose polls wait in synchronous code: which thread each task uses, and when it is dropped.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(10);

thread_local!(static THREAD_VALUE: Cell<u32> = const { Cell::new(0) });

struct DropGuard<F: FnMut()>(F);

#[rustfmt::skip]
impl<F: FnMut()> Drop for DropGuard<F> { fn drop(&mut self) { (self.0)() } }

/// Takes the test's `tokio` from the scope of the call.
macro_rules! create_current_thread_runtime {
    () => {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
    };
}

test_main_in_shadow_build! {
    fn local_task_runs_although_each_poll_of_its_set_blocks() {
        tokio::task::LocalSet::new().block_on(&tokio::runtime::Runtime::new().unwrap(), async {
            let task = tokio::task::spawn_local(async {});
            for _ in 0..50 {
                std::thread::sleep(std::time::Duration::from_millis(1));
                tokio::task::yield_now().await;
            }
            assert!(task.is_finished());
        });
    }

    fn worker_notices_a_new_socket_during_a_busy_retry() {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            while socket.try_send_to(b"x", socket.local_addr().unwrap()).is_err() {}
        });
    }

    fn destructor_of_an_aborted_local_task_can_spawn() {
        struct Cleanup(tokio::sync::mpsc::UnboundedSender<()>);
        #[rustfmt::skip]
        impl Drop for Cleanup { fn drop(&mut self) { let sender = self.0.clone(); tokio::task::spawn_local(async move { sender.send(()) }); } }
        let (runtime, (sender, mut receiver)) = (tokio::runtime::Runtime::new().unwrap(), tokio::sync::mpsc::unbounded_channel());
        tokio::task::LocalSet::new().block_on(&runtime, async {
            let cleanup = Cleanup(sender);
            tokio::task::spawn_local(async { (std::future::pending::<()>().await, cleanup) }).abort();
            receiver.recv().await.unwrap();
        });
    }

    fn workers_of_each_runtime_have_their_own_thread_locals() {
        thread_local!(static IS_USED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
        for runtime in [(); 3].map(|()| tokio::runtime::Runtime::new().unwrap()) {
            assert!(!runtime.block_on(runtime.spawn(async { IS_USED.replace(true) })).unwrap());
        }
    }

    fn local_set_runs_its_tasks_only_while_it_is_polled() {
        use tokio::time::{Duration, sleep, timeout};
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let (mut set, (sender, receiver)) = (tokio::task::LocalSet::new(), tokio::sync::oneshot::channel());
            let (task, delay) = (set.spawn_local(receiver), Duration::from_millis(5));
            timeout(delay, &mut set).await.unwrap_err();
            sleep(delay).await;
            sender.send(()).unwrap();
            sleep(delay).await;
            assert!(!task.is_finished());
            set.await;
        });
    }

    fn timer_needs_a_worker_that_is_not_blocked() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let ((sender, receiver), delay) = (std::sync::mpsc::channel(), std::time::Duration::from_millis(5));
        runtime.spawn(async move { (sender.send(()), std::thread::sleep(20 * delay), sender.send(())) });
        receiver.recv().unwrap();
        runtime.block_on(async { tokio::time::sleep(delay).await });
        receiver.try_recv().unwrap();
    }

    fn timers_outlive_the_polls_of_a_dropped_runtime() {
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::spawn(move || receiver.iter().count());
        let drop_busy_runtime = move |sends: bool| {
            let (runtime, counter) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(tokio::sync::Mutex::new(0)));
            let tasks = [(); 4].map(|()| {
                let (sender, counter) = (sender.clone(), counter.clone());
                runtime.spawn(async move {
                    while !sends || sender.send(()).is_ok() {
                        *counter.lock().await += 1;
                        tokio::time::sleep(DELAY).await;
                    }
                })
            });
            runtime.block_on(async { tokio::time::sleep(DELAY).await });
            drop(runtime);
            assert!(tasks.into_iter().all(|task| create_current_thread_runtime!().block_on(task).unwrap_err().is_cancelled()));
        };
        thread::spawn(move || (0..40).for_each(|index| drop_busy_runtime(index >= 20))).join().unwrap();
    }

    fn shutdown_does_not_keep_timers_for_block_in_place() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (sender, receiver) = mpsc::channel();
        runtime.spawn(async move {
            let wait = |delay| tokio::runtime::Handle::current().block_on(tokio::time::sleep(delay));
            let report_panic = |delay| sender.send(std::panic::catch_unwind(|| wait(delay)).is_err());
            // The first timer shows that another thread has taken over the worker.
            tokio::task::block_in_place(|| [DELAY, 5000 * DELAY].map(report_panic))
        });
        receiver.recv().unwrap();
        drop(runtime);
        assert_eq!(receiver.try_recv(), Ok(true));
    }

    fn shutdown_background_drops_tasks_on_another_thread() {
        let (runtime, (sender, receiver)) = (tokio::runtime::Runtime::new().unwrap(), mpsc::sync_channel(0));
        let guard = DropGuard(move || sender.send(()).unwrap());
        runtime.spawn(async move { (guard, pending::<()>().await).1 });
        runtime.shutdown_background();
        receiver.recv().unwrap();
    }

    fn runtime_that_a_caught_panic_drops_cancels_its_tasks() {
        for runtime in [tokio::runtime::Runtime::new().unwrap(), create_current_thread_runtime!()] {
            let (resource, set) = (Arc::new(()), tokio::task::LocalSet::new());
            let hold_resource = |resource| async move { (resource, pending::<()>().await).1 };
            runtime.spawn(hold_resource(resource.clone()));
            set.spawn_local(hold_resource(resource.clone()));
            let run_server = std::panic::AssertUnwindSafe(move || set.block_on(&runtime, async { panic!("supervised") }));
            assert!(std::panic::catch_unwind(run_server).is_err());
            assert_eq!(Arc::strong_count(&resource), 1);
        }
    }

    fn main_and_a_task_of_another_runtime_wait_for_different_channels() {
        let pool = tokio::runtime::Runtime::new().unwrap();
        create_current_thread_runtime!().block_on(async {
            let ((task_sender, task_receiver), (main_sender, main_receiver)) = (mpsc::channel(), mpsc::channel());
            let task = pool.spawn(async move { tokio::task::block_in_place(|| task_receiver.recv()) });
            tokio::time::sleep(DELAY).await;
            thread::spawn(move || (thread::sleep(DELAY), main_sender.send(2)));
            task_sender.send(main_receiver.recv().unwrap()).unwrap();
            assert_eq!(task.await.unwrap(), Ok(2));
        });
    }

    fn task_of_another_runtime_never_uses_the_main_thread() {
        tokio::task_local!(static TASK_VALUE: u32);
        let pool = tokio::runtime::Runtime::new().unwrap();
        create_current_thread_runtime!().block_on(async {
            THREAD_VALUE.set(7);
            pool.spawn(TASK_VALUE.scope(1, async { tokio::task::block_in_place(|| thread::sleep(5 * DELAY)) }));
            tokio::time::sleep(DELAY).await;
            assert!(TASK_VALUE.try_with(|_| ()).is_err());
            assert_eq!(tokio::spawn(async { THREAD_VALUE.get() }).await.unwrap(), 7);
        });
    }

    fn blocked_local_task_stops_the_whole_future_of_block_on() {
        let (set, is_blocked) = (tokio::task::LocalSet::new(), std::rc::Rc::new(Cell::new(false)));
        let flag = is_blocked.clone();
        set.spawn_local(async move { (flag.set(true), thread::sleep(3 * DELAY), flag.set(false)) });
        let check_flag = async { (tokio::time::sleep(DELAY).await, assert!(!is_blocked.get())) };
        tokio::runtime::Runtime::new().unwrap().block_on(async { tokio::join!(set, check_flag) });
    }

    fn local_tasks_stop_when_block_on_returns() {
        let (runtime, mut set) = (tokio::runtime::Runtime::new().unwrap(), tokio::task::LocalSet::new());
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        let task = set.spawn_local(receiver);
        runtime.block_on(async { tokio::time::timeout(DELAY, &mut set).await }).unwrap_err();
        drop(sender);
        thread::sleep(DELAY);
        assert!(!task.is_finished());
        runtime.block_on(set);
    }

    fn foreign_executor_drives_a_local_set_on_its_own_thread() {
        struct ThreadWaker(thread::Thread);
        #[rustfmt::skip]
        impl std::task::Wake for ThreadWaker { fn wake(self: Arc<Self>) { self.0.unpark() } }
        let run_set = || {
            let (set, waker) = (tokio::task::LocalSet::new(), Arc::new(ThreadWaker(thread::current())).into());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            thread::spawn(move || (thread::sleep(DELAY), sender.send(7)));
            set.spawn_local(async { (THREAD_VALUE.set(receiver.await.unwrap()), thread::sleep(DELAY)) });
            let mut set = std::pin::pin!(set);
            while set.as_mut().poll(&mut std::task::Context::from_waker(&waker)).is_pending() {
                thread::park();
            }
            assert_eq!(THREAD_VALUE.take(), 7);
        };
        run_set();
        thread::spawn(run_set).join().unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async { (run_set(), tokio::task::block_in_place(run_set)) });
        create_current_thread_runtime!().block_on(async {
            let task = tokio::spawn(async {});
            run_set();
            assert!(!task.is_finished());
        });
    }

    fn aborted_task_is_not_dropped_while_its_thread_is_blocked() {
        tokio::task::LocalSet::new().block_on(&create_current_thread_runtime!(), async {
            let drop_count: &RefCell<u32> = Box::leak(Box::default());
            let guard = DropGuard(move || *drop_count.borrow_mut() += 1);
            let task = tokio::task::spawn_local(async move { (guard, pending::<()>().await).1 });
            drop_count.replace_with(|count| (task.abort(), thread::sleep(DELAY), task.abort(), *count).3);
            assert!(task.await.unwrap_err().is_cancelled());
            assert_eq!(drop_count.take(), 1);
        });
    }

    fn abort_during_a_blocked_poll_loses_no_wake_of_another_task() {
        create_current_thread_runtime!().block_on(async {
            let counter: &Mutex<u32> = Box::leak(Box::default());
            let guard = DropGuard(move || *counter.lock().unwrap() += 1);
            let aborted_task = tokio::spawn(async move { (guard, pending::<()>().await).1 });
            let timer_task = tokio::spawn(tokio::time::sleep(DELAY * 3 / 2));
            tokio::spawn(async move {
                tokio::time::sleep(DELAY).await;
                drop((counter.lock(), thread::sleep(DELAY), aborted_task.abort(), thread::sleep(DELAY)));
            });
            timer_task.await.unwrap();
        });
    }

    fn built_runtime_forbids_what_the_runtime_of_a_host_permits() {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            assert!(std::panic::catch_unwind(|| drop(tokio::task::spawn_local(async {}))).is_err());
            assert!(std::panic::catch_unwind(|| drop(tokio::sync::Mutex::new(()).blocking_lock())).is_err());
        });
    }

    fn worker_with_a_hook_is_occupied_during_a_nested_wait() {
        tokio::task_local!(static TASK_INDEX: u32);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.on_thread_start(|| ()).worker_threads(2).enable_all().build().unwrap();
        let run_task = |index| async move {
            let wait = async { thread::sleep(DELAY) };
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(wait));
            assert_eq!(TASK_INDEX.get(), index);
        };
        for task in [0, 1, 2, 3].map(|index| runtime.spawn(TASK_INDEX.scope(index, run_task(index)))) {
            runtime.block_on(task).unwrap();
        }
    }

    fn destructor_can_use_the_blocking_pool_while_its_runtime_is_dropped() {
        struct Spawner(std::sync::mpsc::Sender<()>);
        impl Drop for Spawner {
            fn drop(&mut self) {
                let sender = self.0.clone();
                tokio::task::spawn_blocking(move || sender.send(()));
            }
        }
        for is_plain_drop in [true, false] {
            let (runtime, (sender, receiver)) = (tokio::runtime::Builder::new_current_thread().build().unwrap(), std::sync::mpsc::channel());
            let spawner = Spawner(sender);
            runtime.spawn(async move { (std::future::pending::<()>().await, spawner) });
            if is_plain_drop { drop(runtime) } else { runtime.shutdown_timeout(std::time::Duration::from_secs(60)) }
            assert_eq!(receiver.try_recv().is_ok(), is_plain_drop);
        }
    }

    fn local_set_runs_in_calls_of_block_on_that_never_wait() {
        let (runtime, mut set) = (tokio::runtime::Runtime::new().unwrap(), tokio::task::LocalSet::new());
        let delay = std::time::Duration::from_millis(2);
        set.spawn_local(async move { (tokio::time::sleep(delay).await, tokio::time::sleep(delay).await) });
        let mut poll_set = || runtime.block_on(std::future::poll_fn(|cx| std::task::Poll::Ready(std::pin::Pin::new(&mut set).poll(cx))));
        while poll_set().is_pending() {
            std::thread::sleep(delay);
        }
    }
}
