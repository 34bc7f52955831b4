//! Runtimes that the code builds: their context, drivers, shutdown, hooks and limits.

use futures_util::FutureExt;
use std::future::pending;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(5);

#[track_caller]
fn assert_panics<T>(expected: &str, function: impl FnOnce() -> T) {
    let payload = catch_unwind(AssertUnwindSafe(|| drop(function()))).expect_err(expected);
    let message = payload.downcast_ref::<&str>().copied().or(payload.downcast_ref::<String>().map(String::as_str));
    assert!(message.unwrap().contains(expected), "{message:?}");
}

fn create_counter() -> (Arc<AtomicUsize>, impl Fn() + Clone + Send + Sync) {
    let count = Arc::new(AtomicUsize::new(0));
    (count.clone(), move || _ = count.fetch_add(1, SeqCst))
}

test_main_on_both! {
    fn socket_call_with_cached_readiness_gives_the_driver_no_turn() {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let address = socket.local_addr().unwrap();
            socket.send_to(b"x", address).await.and(socket.readable().await).unwrap();
            let new_socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            socket.recv_from(&mut [0]).await.unwrap();
            assert!(socket.recv_from(&mut [0]).now_or_never().is_none());
            socket.send_to(b"x", address).await.unwrap();
            assert_eq!(new_socket.try_send_to(b"x", address).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
        });
    }

    fn first_send_of_a_socket_gives_the_driver_a_turn() {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let (address, new_socket) = (socket.local_addr().unwrap(), tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
            socket.send_to(b"x", address).await.and(new_socket.try_send_to(b"x", address)).unwrap();
        });
    }

    fn main_has_no_runtime() {
        assert!(tokio::runtime::Handle::try_current().unwrap_err().is_missing_context());
        assert_eq!((tokio::task::try_id(), tokio::runtime::worker_index()), (None, None));
        assert_panics("no reactor running", || tokio::spawn(async {}));
        assert_panics("no reactor running", || tokio::task::spawn_blocking(|| ()));
        assert_panics("no reactor running", || tokio::time::sleep(DELAY));
        assert_panics("no reactor running", || tokio::time::interval(DELAY));
    }

    fn disabled_drivers_panic() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _context = runtime.enter();
        assert_panics("timers are disabled", || tokio::time::timeout(DELAY, async {}));
        assert_panics("IO is disabled", || tokio::net::UdpSocket::bind("127.0.0.1:0").now_or_never());
        assert_panics("IO is disabled", || tokio::net::TcpListener::bind("127.0.0.1:0").now_or_never());
        assert_panics("IO is disabled", || tokio::signal::ctrl_c().now_or_never());
    }

    fn enter_guards_must_be_dropped_in_reverse_order() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (first, second) = (runtime.enter(), runtime.enter());
        assert_panics("dropped out of order", || (first, second));
    }

    fn single_threaded_schedulers_forbid_block_in_place() {
        let call = || async { tokio::task::block_in_place(|| ()) };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert_panics("block_in_place", || runtime.block_on(call()));
        runtime.handle().block_on(call());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        assert_panics("block_in_place", || tokio::task::LocalSet::new().block_on(&runtime, call()));
        runtime.block_on(call());
    }

    fn spawn_local_needs_a_local_set_or_a_local_runtime() {
        let spawn = || async { tokio::task::spawn_local(tokio::time::sleep(DELAY)).await.unwrap() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        assert_panics("outside of a `task::LocalSet`", || runtime.block_on(spawn()));
        tokio::runtime::LocalRuntime::new().unwrap().block_on(spawn());
        let set = tokio::task::LocalSet::new();
        set.block_on(&runtime, set.spawn_local(spawn())).unwrap();
    }

    fn current_thread_tasks_run_only_in_the_block_on_of_their_runtime() {
        let create_runtime = |()| tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let [runtime, other_runtime] = [(); 2].map(create_runtime);
        let task = runtime.spawn(async { tokio::runtime::worker_index() });
        other_runtime.block_on(async { tokio::time::sleep(DELAY).await });
        runtime.handle().block_on(tokio::task::yield_now());
        assert!(!task.is_finished());
        assert_eq!(runtime.block_on(task).unwrap(), Some(0));
    }

    fn current_thread_timers_fire_only_between_the_polls_of_their_runtime() {
        let create_runtime = |()| tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let [runtime, other_runtime] = [(); 2].map(create_runtime);
        let create_timer = || (runtime.enter(), Box::pin(tokio::time::sleep(DELAY))).1;
        let mut timer = create_timer();
        other_runtime.block_on(async { tokio::time::timeout(4 * DELAY, &mut timer).await }).unwrap_err();
        assert!(!timer.is_elapsed());
        let task = other_runtime.spawn(timer);
        other_runtime.block_on(async { tokio::time::sleep(DELAY).await });
        assert!(!task.is_finished());
        runtime.block_on(create_timer());
        other_runtime.block_on(task).unwrap();
    }

    fn current_thread_sockets_become_ready_only_in_the_block_on_of_their_runtime() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        use tokio::net::{TcpListener, TcpStream, UdpSocket};
        use tokio::time::{sleep, timeout};
        let create_runtime = |()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let [runtime, other_runtime] = [(); 2].map(create_runtime);
        let socket = runtime.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let other_listener = other_runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let mut stream = runtime.block_on(TcpStream::connect(other_listener.local_addr().unwrap())).unwrap();
        let (socket_address, listener_address) = (socket.local_addr().unwrap(), listener.local_addr().unwrap());
        let mut waits: [std::pin::Pin<Box<dyn Future<Output = std::io::Result<()>>>>; 3] = [
            Box::pin(socket.readable()),
            Box::pin(async { listener.accept().await.map(drop) }),
            Box::pin(async { stream.read_u8().await.map(drop) }),
        ];
        let _peers = other_runtime.block_on(async {
            assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
            let mut server = other_listener.accept().await.unwrap().0;
            server.write_u8(1).await.unwrap();
            UdpSocket::bind("127.0.0.1:0").await.unwrap().send_to(&[1], socket_address).await.unwrap();
            let client = TcpStream::connect(listener_address).await.unwrap();
            sleep(DELAY).await;
            for wait in &mut waits {
                timeout(DELAY, wait).await.unwrap_err();
            }
            (server, client)
        });
        waits.into_iter().for_each(|wait| runtime.block_on(wait).unwrap());
    }

    fn shutdown_cancels_later_tasks_and_breaks_timers() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        let _context = handle.enter();
        let sleep = tokio::time::sleep(Duration::from_secs(3_600));
        drop(runtime);
        for task in [tokio::spawn(async {}), tokio::task::spawn_blocking(|| ())] {
            assert!(task.now_or_never().unwrap().unwrap_err().is_cancelled());
        }
        assert_panics("being shutdown", || handle.block_on(sleep));
    }

    fn sockets_fail_after_the_shutdown_of_their_runtime() {
        use tokio::net::{TcpListener, TcpStream, UdpSocket};
        let create_runtime = |()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let [runtime, other_runtime] = [(); 2].map(create_runtime);
        let socket = runtime.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let stream = runtime.block_on(TcpStream::connect(listener.local_addr().unwrap())).unwrap();
        let (handle, reader) = (runtime.handle().clone(), other_runtime.spawn(async move { socket.recv(&mut []).await }));
        other_runtime.block_on(async { tokio::time::sleep(DELAY).await });
        drop(runtime);
        let errors = [
            other_runtime.block_on(reader).unwrap().unwrap_err(),
            other_runtime.block_on(listener.accept()).unwrap_err(),
            other_runtime.block_on(stream.peek(&mut [0])).unwrap_err(),
            handle.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap_err(),
        ];
        assert!(errors.iter().all(tokio::runtime::is_rt_shutdown_err), "{errors:?}");
    }

    fn blocking_calls_beyond_the_limit_start_in_order_and_shutdown_waits_for_them() {
        let timers = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let log = Arc::new(Mutex::new(Vec::new()));
        let (sender, receiver) = tokio::sync::watch::channel(());
        let tasks = Vec::from_iter((0..4).map(|index| {
            let (log, timers, mut receiver) = (log.clone(), timers.handle().clone(), receiver.clone());
            runtime.spawn_blocking(move || {
                log.lock().unwrap().push(index);
                timers.block_on(receiver.changed().then(|_| async { tokio::time::sleep(DELAY).await }));
                log.lock().unwrap().push(index);
            })
        }));
        tasks[2].abort();
        drop((sender, runtime));
        assert_eq!(*log.lock().unwrap(), [0, 0, 1, 1, 3, 3]);
    }

    fn each_thread_calls_the_start_and_stop_hooks() {
        let ((start_count, count_start), (stop_count, count_stop)) = (create_counter(), create_counter());
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(3).on_thread_start(count_start).on_thread_stop(count_stop).build().unwrap();
        let task_start_count = start_count.clone();
        assert_ne!(runtime.block_on(runtime.spawn(async move { task_start_count.load(SeqCst) })).unwrap(), 0);
        runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
        drop(runtime);
        assert_eq!((start_count.load(SeqCst), stop_count.load(SeqCst)), (4, 4));
    }

    fn idle_runtime_calls_the_park_hook() {
        let (notify, (unpark_count, count_unpark)) = (Arc::new(tokio::sync::Notify::new()), create_counter());
        let hook_notify = notify.clone();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.on_thread_park(move || hook_notify.notify_one()).on_thread_unpark(count_unpark).build();
        runtime.unwrap().block_on(notify.notified());
        assert_eq!(unpark_count.load(SeqCst), 1);
    }

    fn metrics_count_workers_tasks_and_parks() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        assert_eq!(runtime.metrics().num_workers(), 2);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (metrics, _task) = (runtime.metrics(), runtime.spawn(pending::<()>()));
        assert_eq!((metrics.num_alive_tasks(), metrics.worker_park_count(0)), (1, 0));
        runtime.block_on(async { tokio::time::sleep(DELAY).await });
        assert!(metrics.worker_park_count(0) > 0 && metrics.worker_park_unpark_count(0).is_multiple_of(2));
        drop(runtime);
        assert_eq!(metrics.num_alive_tasks(), 0);
    }
}

test_in_simulator! {
    async fn host_runtime_is_multi_thread_with_local_tasks() {
        let handle = tokio::runtime::Handle::current();
        assert_eq!(handle.runtime_flavor(), tokio::runtime::RuntimeFlavor::MultiThread);
        let task = tokio::task::spawn_local(async { tokio::task::block_in_place(|| 7) });
        assert_eq!(handle.metrics().num_alive_tasks(), 1);
        assert_eq!((task.await.unwrap(), handle.metrics().num_alive_tasks()), (7, 0));
    }
}

#[test]
fn id_of_a_local_set_depends_on_no_other_host() {
    let list_ids = |other_set_count| {
        let ids = Arc::new(Mutex::new(Vec::new()));
        relaysim_core::run(Default::default(), |sim| {
            for (name, delay, set_count) in [("other", Duration::ZERO, other_set_count), ("client", DELAY, 2)] {
                let ids = ids.clone();
                crate::add_infallible_client(sim, name, async move {
                    relaysim_tokio::time::sleep(delay).await;
                    ids.lock().unwrap().extend((0..set_count).map(|_| relaysim_tokio::task::LocalSet::new().id()));
                });
            }
        });
        ids.lock().unwrap().clone()
    };
    let (ids, expected_ids) = (list_ids(2), list_ids(0));
    assert_eq!(ids[2..], expected_ids);
    assert_eq!(std::collections::HashSet::<_>::from_iter(ids).len(), 4);
}
