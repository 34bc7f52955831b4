//! What a blocked worker or a full blocking pool delays, after `Sim::virtualize_std`.

use std::sync::{Arc, mpsc};
use std::task::{Context, Wake};
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(30);

struct ChannelWaker(mpsc::Sender<()>);

#[rustfmt::skip]
impl Wake for ChannelWaker { fn wake(self: Arc<Self>) { _ = self.0.send(()) } }

/// Runs `$task` on a new runtime with four workers and one blocking thread.
macro_rules! run_task {
    ($task:expr) => {{
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(4).max_blocking_threads(1).enable_all().build().unwrap();
        runtime.block_on(runtime.spawn($task)).unwrap()
    }};
}

test_main_in_shadow_build! {
    fn latest_spawned_task_waits_for_its_blocked_worker() {
        run_task!(async {
            let (sender, receiver) = mpsc::channel();
            let tasks = [0, 1, 2].map(|index| (index, sender.clone())).map(|(index, sender)| tokio::spawn(async move { sender.send(index) }));
            assert_eq!(receiver.iter().take(2).sum::<u8>(), 1);
            (0..2).for_each(|_| assert!(receiver.recv_timeout(DELAY).is_err()));
            for task in tasks {
                task.await.unwrap().unwrap();
            }
        });
    }

    fn spawned_task_leaves_its_worker_after_a_wake() {
        run_task!(async {
            let ((sender, receiver), (wake, wakes)) = (mpsc::channel(), tokio::sync::oneshot::channel());
            let (start, starts) = tokio::sync::oneshot::channel();
            tokio::spawn(async move { (start.send(()), wakes.await) });
            // The LIFO slot makes this task resume only when the other one is idle.
            starts.await.unwrap();
            tokio::spawn(async move { sender.send(()) });
            wake.send(()).unwrap();
            receiver.recv().unwrap();
        });
    }

    fn spawned_task_leaves_its_worker_in_block_in_place() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let task = runtime.spawn(async {
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            tokio::task::block_in_place(|| receiver.recv())
        });
        runtime.block_on(task).unwrap().unwrap();
    }

    fn shutdown_drops_the_task_that_a_blocked_worker_has_spawned() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let (start, starts) = mpsc::channel();
        runtime.spawn(async move {
            let (sender, receiver) = mpsc::channel::<()>();
            tokio::spawn(async move { (std::future::pending::<()>().await, sender) });
            (start.send(()), receiver.recv())
        });
        starts.recv().unwrap();
    }

    fn yield_wakes_only_after_the_poll_of_its_task() {
        run_task!(async {
            let (sender, receiver) = mpsc::channel();
            let waker = Arc::new(ChannelWaker(sender)).into();
            assert!(Box::pin(tokio::task::yield_now()).as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
            assert!(receiver.recv_timeout(DELAY).is_err());
            while receiver.try_recv().is_err() {
                tokio::time::sleep(DELAY).await;
            }
        });
    }

    fn file_operation_and_lookup_wait_for_the_blocking_pool() {
        run_task!(async {
            let (sender, receiver) = mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let mut read = Box::pin(tokio::fs::metadata("/"));
            let mut lookup = Box::pin(tokio::net::lookup_host("localhost:7000"));
            assert!(tokio::time::timeout(DELAY, &mut read).await.is_err());
            assert!(tokio::time::timeout(DELAY, &mut lookup).await.is_err());
            drop(sender);
            assert!(read.await.unwrap().is_dir() && lookup.await.unwrap().count() > 0);
        });
    }

    fn one_blocking_thread_keeps_the_order_of_file_operations() {
        use tokio::io::AsyncWriteExt;
        let path = std::env::temp_dir().join(format!("relaysim-conformance-{}-order", std::process::id()));
        run_task!(async move {
            for is_pool_full in [false, true].repeat(4) {
                let mut file = tokio::fs::File::create(&path).await.unwrap();
                is_pool_full.then(|| tokio::task::spawn_blocking(|| std::thread::sleep(DELAY)));
                file.write_all(b"data").await.unwrap();
                assert_eq!(tokio::fs::read(&path).await.unwrap(), b"data");
            }
            std::fs::remove_file(path).unwrap();
        });
    }

    fn guard_of_another_runtime_does_not_block_its_worker() {
        let other = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let handle = other.handle().clone();
        run_task!(async move {
            let (_guard, (sender, receiver)) = (handle.enter(), mpsc::channel());
            tokio::spawn(async move { sender.send(()) });
            receiver.recv().unwrap();
        });
    }

    fn dropped_runtime_completes_a_write_behind_a_full_pool() {
        use tokio::io::AsyncWriteExt;
        let path = std::env::temp_dir().join(format!("relaysim-conformance-{}-queued", std::process::id()));
        let mut file = tokio::fs::File::from_std(std::fs::File::create(&path).unwrap());
        run_task!(async move {
            tokio::task::spawn_blocking(|| std::thread::sleep(DELAY));
            file.write_all(b"data").await.unwrap();
        });
        assert_eq!(std::fs::read(&path).unwrap(), b"data");
        std::fs::remove_file(path).unwrap();
    }

    fn task_that_a_destructor_has_spawned_waits_for_its_blocked_worker() {
        struct Spawner(mpsc::Sender<bool>);
        impl Drop for Spawner {
            fn drop(&mut self) {
                let ((sender, receiver), results) = (mpsc::channel(), self.0.clone());
                tokio::spawn(async move { (sender.send(()), results.send(true)) });
                self.0.send(receiver.recv_timeout(DELAY).is_ok()).unwrap();
            }
        }
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).build().unwrap();
        let (sender, receiver) = mpsc::channel();
        let spawner = Spawner(sender);
        runtime.spawn(async move { (std::future::pending::<()>().await, spawner) }).abort();
        assert_eq!(Vec::from_iter(receiver), [false, true]);
    }

    fn threads_have_the_name_of_their_runtime() {
        let get_name = || std::thread::current().name().map(String::from);
        for name in [Some("first"), Some("second"), None] {
            let (mut builder, caller_name) = (tokio::runtime::Builder::new_multi_thread(), get_name());
            name.map(|name| builder.thread_name(name));
            let runtime = builder.build().unwrap();
            let task = runtime.spawn(async move {
                let (pool_name, thread) = (tokio::task::spawn_blocking(get_name).await.unwrap(), std::thread::spawn(get_name));
                assert_eq!(thread.join().unwrap(), None);
                [pool_name, get_name(), tokio::task::block_in_place(get_name)]
            });
            let names = runtime.block_on(task).unwrap();
            assert!(names.iter().all(|actual| actual.as_ref().unwrap().starts_with(name.unwrap_or("tokio-r"))), "{names:?}");
            let local_name = tokio::task::LocalSet::new().block_on(&runtime, async { get_name() });
            assert_eq!(local_name, caller_name);
        }
    }

    fn name_function_is_called_once_per_worker() {
        let (_first, (sender, calls)) = (tokio::runtime::Runtime::new().unwrap(), mpsc::channel());
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name_fn(move || sender.send(()).map(|()| "worker".into()).unwrap()).build().unwrap();
        for task in [(); 6].map(|()| runtime.spawn(async { std::thread::sleep(DELAY) })) {
            runtime.block_on(task).unwrap();
        }
        assert_eq!(calls.try_iter().count(), 2);
    }
}
