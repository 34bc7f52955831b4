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

#[relaysim::test]
fn woken_task_waits_for_the_worker_that_woke_it(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let runtime = Box::leak(Box::new(tokio::runtime::Builder::new_multi_thread().worker_threads(4).build().unwrap()));
        let ((request, requests), (reply, replies)) = (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
        runtime.spawn(async move { reply.send(requests.await) });
        std::thread::sleep(SECOND);
        let task = runtime.spawn(async move { (request.send(()), replies.recv()) });
        std::thread::sleep(SECOND);
        assert!(!task.is_finished(), "the task has finished");
    });
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

/// Returns a stream whose driver has found it empty, and which gets a byte after two seconds.
async fn create_receiver() -> tokio::net::UnixStream {
    let (stream, sender) = tokio::net::UnixStream::pair().unwrap();
    stream.writable().await.and(stream.try_read(&mut [0])).unwrap_err();
    let mut sender = sender.into_std().unwrap();
    std::thread::spawn(move || (std::thread::sleep(2 * SECOND), std::io::Write::write(&mut sender, b"x")));
    stream
}

#[relaysim::test]
fn first_try_read_needs_a_turn_of_the_driver(sim: &mut Sim) {
    add_awaited_server(sim, || {
        create_runtime().block_on(async {
            let stream = create_receiver().await;
            tokio::time::sleep(SECOND).await;
            std::thread::sleep(2 * SECOND);
            assert!(stream.try_read(&mut [0]).is_err(), "the data was read");
        })
    });
}

#[relaysim::test]
fn waiting_task_of_another_runtime_needs_the_driver(sim: &mut Sim) {
    add_awaited_server(sim, || {
        create_runtime().block_on(async {
            let stream = create_receiver().await;
            let reader = std::thread::spawn(move || (std::thread::sleep(SECOND / 2), create_runtime().block_on(stream.readable())));
            tokio::time::sleep(SECOND).await;
            std::thread::sleep(2 * SECOND);
            assert!(!reader.is_finished(), "the data was read");
        })
    });
}

#[relaysim::test]
fn datagram_of_another_thread_has_arrived_when_send_returns(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let socket = std::net::UdpSocket::bind("127.0.0.1:7000").unwrap();
        std::thread::scope(|scope| _ = scope.spawn(|| socket.send_to(b"x", "127.0.0.1:7000")));
        socket.set_nonblocking(true).and(socket.recv(&mut [0])).unwrap();
    });
}

#[relaysim::test]
fn connect_is_refused_before_a_later_bind(sim: &mut Sim) {
    add_awaited_server(sim, || {
        create_runtime().block_on(async {
            tokio::spawn(async {}).await.unwrap();
            let _listener = tokio::spawn(tokio::net::TcpListener::bind("127.0.0.1:7000"));
            assert!(tokio::net::TcpStream::connect("127.0.0.1:7000").await.is_err(), "the connection was accepted");
        })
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

fn lower_limit(resource: libc::__rlimit_resource_t, limit: u64) {
    assert_eq!(unsafe { libc::setrlimit(resource, &libc::rlimit { rlim_cur: limit, rlim_max: limit }) }, 0);
}

#[relaysim::test]
fn computation_without_cpu_time_ends_as_crash(sim: &mut Sim) {
    add_awaited_server(sim, || {
        lower_limit(libc::RLIMIT_CPU, 0);
        (0..1 << 20).for_each(|index| _ = std::hint::black_box(index));
    });
}

#[relaysim::test]
fn frame_above_the_stack_limit_ends_as_crash(sim: &mut Sim) {
    add_awaited_server(sim, || {
        lower_limit(libc::RLIMIT_STACK, 256 << 10);
        std::hint::black_box(|| _ = std::hint::black_box(&mut [0_u8; 1 << 20]))();
    });
}

#[relaysim::test]
fn write_to_a_read_only_static_ends_as_crash(sim: &mut Sim) {
    #[repr(align(4096))]
    struct Page([u8; 4096]);
    static mut PAGE: Page = Page([0; 4096]);
    sim.isolate_statics("*::PAGE");
    add_awaited_server(sim, || unsafe {
        let page = (&raw mut PAGE.0).cast::<u8>();
        page.write_volatile(1);
        assert_eq!(libc::mprotect(page.cast(), 4096, libc::PROT_READ), 0);
        page.write_volatile(2);
    });
}

#[relaysim::test]
fn block_in_place_takes_a_thread_of_the_blocking_pool(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).max_blocking_threads(1).build();
        let wait_for_file = || tokio::runtime::Handle::current().block_on(tokio::fs::metadata("/"));
        let task = Box::leak(Box::new(runtime.unwrap())).spawn(async move { tokio::task::block_in_place(wait_for_file) });
        std::thread::sleep(SECOND);
        assert!(!task.is_finished(), "the task has finished");
    });
}

#[relaysim::test]
fn socket_can_send_after_the_drop_of_its_runtime(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let socket = create_runtime().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:7000").await.unwrap();
            socket.writable().await.map(|()| socket).unwrap()
        });
        socket.try_send_to(b"x", socket.local_addr().unwrap()).expect("no datagram was sent");
    });
}

#[relaysim::test]
fn first_poll_of_run_until_runs_the_local_tasks(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let (runtime, set) = (tokio::runtime::Runtime::new().unwrap(), tokio::task::LocalSet::new());
        let task = set.spawn_local(async {});
        for _ in 0..10 {
            runtime.block_on(async { tokio::select! { biased; () = set.run_until(std::future::pending()) => {} () = async {} => {} } });
            std::thread::sleep(SECOND / 10);
        }
        assert!(task.is_finished(), "the task has not run");
    });
}

#[relaysim::test]
fn handler_has_the_thread_locals_of_the_main_thread(sim: &mut Sim) {
    thread_local!(static HAS_SIGNAL: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    extern "C" fn record_signal(_: i32) {
        HAS_SIGNAL.set(true);
    }
    sim.isolate_statics("*::HAS_SIGNAL");
    add_awaited_server(sim, || {
        unsafe { libc::signal(libc::SIGTERM, record_signal as *const () as usize) };
        std::thread::sleep(2 * SECOND);
        assert!(HAS_SIGNAL.get(), "the variable is unchanged");
    });
    sim.schedule_fault(SECOND, relaysim::Fault::signal("server", relaysim::Signal::Sigterm));
}

#[relaysim::test]
fn tokio_shares_the_replaced_handler_of_signal_hook(sim: &mut Sim) {
    add_awaited_server(sim, || {
        signal_hook::flag::register(libc::SIGINT, Default::default()).unwrap();
        unsafe { libc::signal(libc::SIGINT, libc::SIG_IGN) };
        let result = create_runtime().block_on(async { tokio::time::timeout(2 * SECOND, tokio::signal::ctrl_c()).await });
        assert!(result.is_err(), "the signal was received");
    });
    sim.schedule_fault(SECOND, relaysim::Fault::signal("server", relaysim::Signal::Sigint));
}
