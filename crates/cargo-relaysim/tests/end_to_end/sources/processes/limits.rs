//! The limits of `setrlimit`, the number of cores, and the handlers of `atexit`.

use crate::{SECOND, add_awaited_server, add_checking_client};
use relaysim::{Fault, Program, Sim, with_host};
use std::io::Write;
use std::{fs, thread};

fn set_limit(resource: u32, limit: u64) {
    assert_eq!(unsafe { libc::setrlimit(resource, &libc::rlimit { rlim_cur: limit, rlim_max: limit }) }, 0);
}

#[relaysim::test]
fn file_size_limit_shortens_and_then_refuses_a_write(sim: &mut Sim) {
    add_awaited_server(sim, || {
        set_limit(libc::RLIMIT_FSIZE, 10);
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        let mut file = fs::File::create("log").unwrap();
        assert_eq!(file.write(&[0; 16]).unwrap(), 10);
        for error in [file.write(&[0]).unwrap_err(), file.set_len(11).unwrap_err()] {
            assert_eq!(error.raw_os_error(), Some(libc::EFBIG));
        }
    });
}

#[relaysim::test]
fn file_size_limit_without_a_handler_ends_as_crash(sim: &mut Sim) {
    add_awaited_server(sim, || _ = (set_limit(libc::RLIMIT_FSIZE, 10), fs::write("log", [0; 16])));
}

#[relaysim::test]
fn process_limit_refuses_a_thread(sim: &mut Sim) {
    add_awaited_server(sim, || {
        set_limit(libc::RLIMIT_NPROC, 2);
        let spawn_thread = || thread::Builder::new().spawn(|| thread::sleep(SECOND));
        let first_thread = spawn_thread().unwrap();
        assert_eq!(spawn_thread().unwrap_err().raw_os_error(), Some(libc::EAGAIN));
        first_thread.join().unwrap();
        spawn_thread().unwrap();
    });
}

#[relaysim::test]
fn lock_limit_refuses_a_larger_range(sim: &mut Sim) {
    add_awaited_server(sim, || {
        set_limit(libc::RLIMIT_MEMLOCK, 8192);
        let bytes = vec![0_u8; 1 << 16];
        assert_eq!([1, bytes.len()].map(|length| unsafe { libc::mlock(bytes.as_ptr().cast(), length) }), [0, -1]);
    });
}

fn allocate_under_limit(sim: &mut Sim, live_count: usize, size_mib: usize) {
    sim.add_process("unlimited", || {
        thread::sleep(SECOND);
        std::io::Result::Ok(drop(std::hint::black_box(Vec::<u8>::with_capacity(80 << 20))))
    });
    add_awaited_server(sim, move || {
        set_limit(libc::RLIMIT_AS, 64 << 20);
        for _ in 0..9 {
            std::hint::black_box(Vec::from_iter((0..live_count).map(|_| Vec::<u8>::with_capacity(size_mib << 20))));
            thread::sleep(SECOND);
        }
    });
}

#[relaysim::test]
fn address_space_limit_counts_only_live_blocks_of_its_process(sim: &mut Sim) {
    allocate_under_limit(sim, 2, 10);
}

#[relaysim::test]
fn exceeded_address_space_limit_ends_as_memory_limit(sim: &mut Sim) {
    allocate_under_limit(sim, 1, 70);
}

#[relaysim::test]
fn sum_of_blocks_ends_as_memory_limit(sim: &mut Sim) {
    allocate_under_limit(sim, 7, 10);
}

#[relaysim::test]
fn data_limit_refuses_a_fallible_allocation_until_another_is_freed(sim: &mut Sim) {
    add_awaited_server(sim, || {
        const SIZE: usize = 10 << 20;
        set_limit(libc::RLIMIT_DATA, 16 << 20);
        let (first_buffer, mut second_buffer) = (std::hint::black_box(Vec::<u8>::with_capacity(SIZE)), vec![1_u8]);
        assert!(second_buffer.try_reserve_exact(SIZE).is_err());
        assert!(std::hint::black_box(unsafe { libc::malloc(SIZE) }).is_null());
        drop(first_buffer);
        second_buffer.try_reserve_exact(SIZE).unwrap();
        assert_eq!(second_buffer, [1]);
    });
}

#[relaysim::test]
fn leak_of_small_blocks_ends_as_memory_limit(sim: &mut Sim) {
    add_awaited_server(sim, || {
        set_limit(libc::RLIMIT_DATA, 1 << 20);
        (0..2000).for_each(|_| _ = std::hint::black_box(Box::leak(Box::new([0_u8; 1000]))));
    });
}

#[relaysim::test]
fn data_limit_refuses_a_mapping_until_another_is_removed(sim: &mut Sim) {
    add_awaited_server(sim, || {
        const SIZE: usize = 40 << 20;
        set_limit(libc::RLIMIT_DATA, 64 << 20);
        let map_memory = |protection| unsafe {
            libc::mmap(std::ptr::null_mut(), SIZE, protection, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0)
        };
        let first_mapping = map_memory(libc::PROT_WRITE);
        assert_eq!(map_memory(libc::PROT_WRITE), libc::MAP_FAILED);
        assert_eq!(std::io::Error::last_os_error().raw_os_error(), Some(libc::ENOMEM));
        assert_ne!(map_memory(libc::PROT_NONE), libc::MAP_FAILED);
        assert_eq!(unsafe { libc::munmap(first_mapping, SIZE) }, 0);
        assert_ne!(map_memory(libc::PROT_WRITE), libc::MAP_FAILED);
    });
}

#[relaysim::test]
fn data_limit_counts_neither_buffers_of_the_kernel_nor_reallocated_blocks(sim: &mut Sim) {
    add_awaited_server(sim, || {
        set_limit(libc::RLIMIT_DATA, 1 << 20);
        let listener = std::net::TcpListener::bind("127.0.0.1:7000").unwrap();
        let fill_buffers = |index: u32| {
            let mut unix_pair = std::os::unix::net::UnixStream::pair().unwrap();
            let mut tcp_pair = (std::net::TcpStream::connect("127.0.0.1:7000").unwrap(), listener.accept().unwrap());
            let udp_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            let mut payload = Vec::new();
            (0..60).for_each(|_| payload.extend_from_slice(&[0; 1000]));
            unix_pair.0.write_all(&payload).and(tcp_pair.0.write_all(&payload)).unwrap();
            udp_socket.send_to(&payload, udp_socket.local_addr().unwrap()).unwrap();
            fs::write(index.to_string(), payload).unwrap();
            (unix_pair, tcp_pair, udp_socket)
        };
        drop(Vec::from_iter((0..30).map(fill_buffers)));
    });
}

#[relaysim::test]
fn exit_handlers_run_in_reverse_order_after_a_normal_exit(sim: &mut Sim) {
    let cases = [("return", "21"), ("exit", "21"), ("_exit", ""), ("kill", "")];
    for (index, (end, _)) in cases.into_iter().enumerate() {
        sim.add_program(format!("server-{index}"), Program::new("service").args(["exit_handlers", end]));
    }
    sim.schedule_fault(SECOND, Fault::restart("server-3", 9 * SECOND));
    add_checking_client(sim, move || {
        for (index, (end, expected)) in cases.into_iter().enumerate() {
            assert_eq!(with_host(&format!("server-{index}"), || fs::read_to_string("calls").unwrap_or_default()), expected, "{end}");
        }
    });
}

#[relaysim::test]
fn exit_handler_can_build_a_runtime(sim: &mut Sim) {
    extern "C" fn flush_metrics() {
        tokio::runtime::Runtime::new().unwrap().block_on(tokio::fs::write("metrics", "")).unwrap();
    }
    crate::add_server(sim, || _ = unsafe { libc::atexit(flush_metrics) });
    add_checking_client(sim, || assert!(with_host("server", || fs::exists("metrics")).unwrap()));
}

#[relaysim::test]
fn each_host_sees_its_number_of_cores(sim: &mut Sim) {
    for core_count in [1, 8, 64, 130] {
        let name = format!("client-{core_count}");
        if core_count > 1 {
            sim.set_core_count(&name, core_count);
        }
        sim.add_client(name, async move {
            assert_eq!(thread::available_parallelism()?.get(), core_count);
            assert_eq!(unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }, core_count as libc::c_long);
            Ok::<_, std::io::Error>(())
        });
    }
}
