//! Scenarios that need several hosts, faults or exact virtual times. Each passes, unless its name says otherwise.

use relaysim::{Fault, Link, Sim};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const SECOND: Duration = Duration::from_secs(1);

fn serve_lines() -> io::Result<()> {
    for stream in TcpListener::bind("0.0.0.0:7000")?.incoming() {
        let stream = stream?;
        let reply = move || BufReader::new(&stream).lines().try_for_each(|_| writeln!(&stream, "{}", std::process::id()));
        thread::spawn(reply);
    }
    Ok(())
}

fn list_process_ids(ids: &mut Vec<String>) -> io::Result<()> {
    let stream = TcpStream::connect("server:7000")?;
    stream.set_read_timeout(Some(SECOND))?;
    let mut lines = BufReader::new(&stream).lines();
    while ids.len() < 2 {
        writeln!(&stream)?;
        ids.push(lines.next().ok_or(ErrorKind::UnexpectedEof)??);
        ids.dedup();
    }
    Ok(())
}

#[relaysim::test]
fn blocking_clients_reconnect_to_a_restarted_server(sim: &mut Sim) {
    sim.virtualize_std();
    sim.set_link("*", "*", Link::new().latency(SECOND / 100..=SECOND / 20).loss(0.02));
    sim.add_process("server", serve_lines);
    sim.schedule_fault(10 * SECOND, Fault::restart("server", SECOND));
    sim.add_client("client", async {
        let run_session = || {
            let mut ids = Vec::new();
            while list_process_ids(&mut ids).is_err() {
                thread::sleep(SECOND / 10);
            }
        };
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(run_session)));
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn kill_ends_threads_and_pause_stops_them(sim: &mut Sim) {
    sim.virtualize_std();
    let ticks = Arc::new(Mutex::new(Vec::new()));
    let host_ticks = ticks.clone();
    sim.add_process("server", move || {
        let ticks = host_ticks.clone();
        let record_ticks = move || loop {
            ticks.lock().unwrap().push(Instant::now());
            thread::park_timeout(SECOND);
        };
        thread::spawn::<_, ()>(record_ticks).join()
    });
    sim.schedule_fault(SECOND * 3 / 2, Fault::restart("server", SECOND * 5 / 2));
    sim.schedule_fault(SECOND * 11 / 2, Fault::pause("server", SECOND * 5 / 2));
    sim.add_client("client", async move {
        thread::sleep(SECOND * 19 / 2);
        let ticks = ticks.lock().unwrap();
        assert_eq!(Vec::from_iter(ticks.iter().map(|&tick| (tick - ticks[0]).as_secs())), [0, 1, 4, 5, 8, 9]);
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn lookups_and_connections_fail_as_on_linux(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_host("server", std::future::pending::<io::Result<()>>);
    sim.schedule_fault(SECOND, Fault::isolate("server", 20 * SECOND));
    let expected_ip = sim.get_host_address("server");
    sim.add_client("client", async move {
        let address = ("server", 7000).to_socket_addrs()?.next().unwrap();
        assert!(address.ip() == expected_ip && "absent:1".to_socket_addrs().is_err());
        assert!(dns_lookup::lookup_host("server")?[0] == expected_ip && dns_lookup::lookup_host("absent").is_err());
        assert_eq!(TcpStream::connect(address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
        thread::sleep(SECOND);
        let start = Instant::now();
        assert_eq!(TcpStream::connect_timeout(&address, 3 * SECOND).unwrap_err().kind(), ErrorKind::TimedOut);
        assert_eq!(start.elapsed().as_millis(), 3001);
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn netlink_reports_addresses_and_their_changes(sim: &mut Sim) {
    use futures_util::StreamExt;
    use if_watch::IfEvent::{Down, Up};
    sim.virtualize_std();
    sim.schedule_fault(SECOND, Fault::change_address("client", SECOND));
    sim.add_client("client", async {
        let (watcher, old_ip) = (if_watch::tokio::IfWatcher::new()?, local_ip_address::local_ip().unwrap());
        assert_eq!(old_ip, "client:0".to_socket_addrs()?.next().unwrap().ip());
        assert!(local_ip_address::list_afinet_netifas().unwrap().contains(&("eth0".into(), old_ip)));
        let describe_event = |event: io::Result<_>| match event.unwrap() {
            Up(network) => (network.addr(), true),
            Down(network) => (network.addr(), false),
        };
        let mut events: Vec<_> = watcher.map(describe_event).take_until(tokio::time::sleep(3 * SECOND)).collect().await;
        events.retain(|(ip, _)| ip.is_ipv4() && !ip.is_loopback());
        assert_eq!(events, [(old_ip, true), (old_ip, false), (local_ip_address::local_ip().unwrap(), true)]);
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn descriptor_limit_is_the_resource_limit(sim: &mut Sim) {
    sim.set_descriptor_limit("client", 100);
    sim.add_client("client", async {
        assert_eq!(rlimit::increase_nofile_limit(u64::MAX)?, 100);
        assert_eq!(rlimit::Resource::NOFILE.set(200, 200).unwrap_err().kind(), ErrorKind::PermissionDenied);
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn lowered_resource_limits_last_until_a_restart(sim: &mut Sim) {
    const CORE: rlimit::Resource = rlimit::Resource::CORE;
    const NOFILE: rlimit::Resource = rlimit::Resource::NOFILE;
    sim.add_host("server", || async {
        assert_eq!((NOFILE.get()?.0, CORE.get()?.0), (1 << 20, rlimit::INFINITY));
        let bind_socket = || tokio::net::UdpSocket::bind("0.0.0.0:0");
        let _sockets = [bind_socket().await?, bind_socket().await?];
        NOFILE.set(1, 3).and(CORE.set(0, 0))?;
        assert_eq!((NOFILE.get()?, CORE.get()?), ((1, 3), (0, 0)));
        assert_eq!(bind_socket().await.unwrap_err().raw_os_error(), Some(libc::EMFILE));
        assert_eq!(rlimit::increase_nofile_limit(u64::MAX)?, 3);
        bind_socket().await.map(drop)
    });
    sim.schedule_fault(SECOND, Fault::restart("server", SECOND));
    sim.add_client("client", async { io::Result::Ok(tokio::time::sleep(3 * SECOND).await) });
}

#[relaysim::test]
fn signal_handler_needs_no_virtual_std(sim: &mut Sim) {
    extern "C" fn handle_signal(_: libc::c_int) {
        HAS_SIGNAL.store(true, std::sync::atomic::Ordering::Relaxed);
    }
    static HAS_SIGNAL: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
    sim.isolate_statics("*::HAS_SIGNAL");
    sim.schedule_fault(SECOND, Fault::signal("client", relaysim::Signal::Sighup));
    sim.add_client("client", async {
        unsafe { libc::signal(libc::SIGHUP, handle_signal as *const () as usize) };
        tokio::time::sleep(2 * SECOND).await;
        io::Result::Ok(assert!(HAS_SIGNAL.load(std::sync::atomic::Ordering::Relaxed)))
    });
}

#[relaysim::test]
fn timer_of_a_blocked_current_thread_runtime_is_a_deadlock(sim: &mut Sim) {
    sim.add_client("client", async {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        io::Result::Ok(runtime.block_on(async { futures_executor::block_on(tokio::time::sleep(SECOND)) }))
    });
}

#[relaysim::test]
fn signals_reach_signal_hook_and_ctrlc(sim: &mut Sim) {
    sim.virtualize_std();
    sim.schedule_fault(SECOND, Fault::signal("client", relaysim::Signal::Sighup));
    sim.schedule_fault(3 * SECOND, Fault::signal("client", relaysim::Signal::Sigint));
    sim.add_client("client", async {
        let (start, (sender, receiver)) = (Instant::now(), std::sync::mpsc::channel());
        ctrlc::set_handler(move || sender.send(start.elapsed()).unwrap()).unwrap();
        let signal = signal_hook::iterator::Signals::new([libc::SIGHUP])?.forever().next();
        assert_eq!((signal, start.elapsed(), receiver.recv()), (Some(libc::SIGHUP), SECOND, Ok(3 * SECOND)));
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn allowed_panic_reaches_join(sim: &mut Sim) {
    sim.virtualize_std();
    sim.allow_task_panics("client");
    sim.add_client("client", async {
        assert_eq!(thread::spawn(|| panic!("expected")).join().unwrap_err().downcast_ref(), Some(&"expected"));
        assert!(std::panic::catch_unwind(|| thread::scope(|scope| _ = scope.spawn(|| panic!()))).is_err());
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn idle_pool_and_killed_threads_end_in_a_deadlock(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_process("server", || {
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let queue = Mutex::new(receiver);
        thread::scope(|scope| (0..2).for_each(|_| _ = scope.spawn(|| queue.lock().unwrap().recv())));
        io::Result::Ok(())
    });
    sim.schedule_fault(SECOND, Fault::restart("server", SECOND));
    sim.add_client("client", std::future::pending::<io::Result<()>>());
}

#[relaysim::test]
fn calls_fail_on_request(sim: &mut Sim) {
    sim.virtualize_std();
    ["ppoll", "popen", "posix_spawn"].into_iter().for_each(|name| sim.fail_call(name, libc::ENOSYS));
    sim.fail_call("socket", libc::EAFNOSUPPORT);
    sim.fail_call("getsockopt", libc::ENOPROTOOPT);
    sim.ignore_socket_option(libc::SOL_SOCKET, libc::SO_RCVLOWAT);
    sim.add_client("client", async {
        let get_errno = |result: i64| (result == -1).then(|| io::Error::last_os_error().raw_os_error().unwrap());
        let listener = TcpListener::bind("0.0.0.0:7000")?;
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&listener);
        unsafe {
            assert_eq!(get_errno(libc::ppoll(0 as _, 0, 0 as _, 0 as _).into()), Some(libc::ENOSYS));
            assert_eq!(get_errno(libc::syscall(libc::SYS_ppoll, 0, 0, 0, 0)), Some(libc::ENOSYS));
            assert_eq!(get_errno(libc::socket(libc::AF_PACKET, libc::SOCK_RAW, 0).into()), Some(libc::EAFNOSUPPORT));
            assert!(libc::popen(c"true".as_ptr(), c"r".as_ptr()).is_null());
            assert_eq!(libc::posix_spawn(&mut 0, c"true".as_ptr(), 0 as _, 0 as _, 0 as _, 0 as _), libc::ENOSYS);
            let mut value = [0_u8; 4];
            assert_eq!(libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, b"1234".as_ptr().cast(), 4), 0);
            assert_eq!(libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value.as_mut_ptr().cast(), &mut 4), 0);
            assert_eq!(&value, b"1234");
        }
        assert_eq!(socket2::SockRef::from(&listener).cookie().unwrap_err().raw_os_error(), Some(libc::ENOPROTOOPT));
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn resource_usage_has_the_costs_of_the_process(sim: &mut Sim) {
    for (name, cost_ms) in [("busy", 1500), ("idle", 0)] {
        sim.add_client(name, async move {
            relaysim::consume_cpu(Duration::from_millis(cost_ms));
            let mut usage = unsafe { std::mem::zeroed::<libc::rusage>() };
            assert_eq!([libc::RUSAGE_SELF, 7].map(|target| unsafe { libc::getrusage(target, &mut usage) }), [0, -1]);
            assert_eq!(usage.ru_utime.tv_sec * 1000 + usage.ru_utime.tv_usec / 1000, cost_ms as i64);
            io::Result::Ok(())
        });
    }
}
