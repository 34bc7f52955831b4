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
