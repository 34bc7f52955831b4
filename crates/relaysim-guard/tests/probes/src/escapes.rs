//! Operations that must end the run. They use only loopback, `localhost` and paths that do not exist.

use std::hint::black_box;
use std::net::{TcpListener, ToSocketAddrs, UdpSocket};
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, panic, thread};

const MISSING_PATH: &str = "missing/file";

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn run_probe() {
        if let Some(name) = crate::PROBE_NAME.get().and_then(|name| name.strip_suffix("_in_constructor")) {
            attempt_escape(name);
        }
    }
    run_probe
};

unsafe extern "C" {
    fn __getauxval(key: u64) -> u64;
    fn attempt_native_escape(name: *const std::ffi::c_char);
}

struct ReadClockOnDrop;

impl Drop for ReadClockOnDrop {
    fn drop(&mut self) {
        consume_value(Instant::now());
    }
}

fn consume_value<T>(value: T) {
    black_box(value);
}

fn overflow_stack(on_call: fn()) {
    let frame = black_box([0u8; 4096]);
    on_call();
    if black_box(true) {
        overflow_stack(on_call);
    }
    black_box(&frame);
}

/// Calls the vDSO's `time`, as a language runtime without libc does.
fn read_vdso_clock() -> i64 {
    use object::{Object, ObjectSymbol};
    unsafe {
        let base = __getauxval(libc::AT_SYSINFO_EHDR);
        let image = object::File::parse(std::slice::from_raw_parts(base as *const u8, 8192)).unwrap();
        let symbol = image.dynamic_symbols().find(|symbol| symbol.name() == Ok("__vdso_time")).unwrap();
        std::mem::transmute::<u64, extern "C" fn(usize) -> i64>(base + symbol.address())(0)
    }
}

pub fn attempt_escape(name: &str) {
    match name {
        "udp_socket" => consume_value(UdpSocket::bind("127.0.0.1:0")),
        "tcp_listener" => consume_value(TcpListener::bind("127.0.0.1:0")),
        "socket_pair" => consume_value(std::os::unix::net::UnixStream::pair()),
        "syscall_socket" => {
            consume_value(unsafe { libc::syscall(libc::SYS_socket, libc::AF_INET, libc::SOCK_DGRAM, 0) })
        }
        "inline_socket" => {
            consume_value(rustix::net::socket(rustix::net::AddressFamily::INET, rustix::net::SocketType::DGRAM, None));
        }
        "socket_in_catch_unwind" => consume_value(panic::catch_unwind(|| UdpSocket::bind("127.0.0.1:0"))),
        "instant" => consume_value(Instant::now()),
        "system_time" => consume_value(SystemTime::now()),
        "c_time" => consume_value(unsafe { libc::time(std::ptr::null_mut()) }),
        "clock_in_drop" => consume_value(panic::catch_unwind(|| {
            let _value = ReadClockOnDrop;
            panic!("unwind");
        })),
        "thread_sleep" => thread::sleep(Duration::from_millis(1)),
        "inline_vdso" => consume_value(read_vdso_clock()),
        "inline_rdtsc" => consume_value(unsafe { std::arch::x86_64::_rdtsc() }),
        "name_lookup" => consume_value("localhost:1".to_socket_addrs()),
        "thread_spawn" => consume_value(thread::spawn(|| ())),
        "file_read" => consume_value(fs::read(MISSING_PATH)),
        "file_metadata" => consume_value(fs::metadata(MISSING_PATH)),
        "directory_read" => consume_value(fs::read_dir(MISSING_PATH)),
        "inline_open" => {
            consume_value(rustix::fs::open(MISSING_PATH, rustix::fs::OFlags::RDONLY, rustix::fs::Mode::empty()))
        }
        "stdin_read" => consume_value(std::io::stdin().read_line(&mut String::new())),
        "command_status" => consume_value(Command::new(MISSING_PATH).status()),
        "command_output" => consume_value(Command::new(MISSING_PATH).output()),
        "epoll" => consume_value(unsafe { libc::epoll_create1(0) }),
        "inline_unknown_call" => consume_value(rustix::process::getpriority_process(None)),
        "inline_clock" => consume_value(rustix::time::clock_gettime(rustix::time::ClockId::Monotonic)),
        // The build decodes these two instructions as the operand of a `mov`, and so does not trap them.
        "overlapping_getpid" => unsafe {
            std::arch::asm!("jmp 2f; .byte 0xb8; 2: syscall; nop; nop", inout("rax") 39 => _, clobber_abi("C"))
        },
        "overlapping_rdtsc" => unsafe { std::arch::asm!("jmp 2f; .byte 0xb8; 2: rdtsc; nop; nop", clobber_abi("C")) },
        "input_write" => consume_value(fs::write("config/input.txt", "")),
        _ if name.starts_with("native_") => unsafe {
            attempt_native_escape(std::ffi::CString::new(name).unwrap().as_ptr())
        },
        "exit" => std::process::exit(0),
        "abort" => std::process::abort(),
        "invalid_write" => unsafe { black_box(8 as *mut u8).write_volatile(1) },
        "invalid_call" => unsafe { std::mem::transmute::<usize, fn()>(black_box(8))() },
        "x87_sine" => unsafe { std::arch::asm!("fld1", "fsin", "fstp st(0)") },
        "illegal_instruction" => unsafe { std::arch::asm!("ud2") },
        "stack_overflow" => overflow_stack(|| ()),
        "stack_overflow_with_output" => overflow_stack(|| println!()),
        "small_allocations" => loop {
            black_box(Box::leak(Box::new([1u8; 100])));
        },
        "huge_allocation" => consume_value(vec![0u8; 1 << 46]),
        "mprotect" => unsafe {
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            let base = libc::mmap(std::ptr::null_mut(), 1 << 30, libc::PROT_NONE, flags, -1, 0);
            let protect_mib =
                |start: usize, size: usize, protection| libc::mprotect(base.add(start << 20), size << 20, protection);
            // At most 60 MiB are accessible, and finally 40 MiB.
            protect_mib(0, 40, libc::PROT_READ);
            protect_mib(20, 40, libc::PROT_WRITE);
            protect_mib(0, 10, libc::PROT_NONE);
            libc::munmap(base.add(40 << 20), 100 << 20);
            protect_mib(200, 30, libc::PROT_WRITE);
            protect_mib(205, 20, libc::PROT_NONE);
            protect_mib(300, 25, libc::PROT_WRITE);
        },
        "mutex_relock" => {
            let mutex = Mutex::new(());
            consume_value((mutex.lock(), mutex.lock()));
        }
        "loop_empty" | "spin" => loop {
            black_box(());
        },
        "loop_with_allocation" => loop {
            black_box(vec![1u8; 10_000]);
            relaysim_guard::with_side_heap(|| black_box(vec![1u8; 10_000]));
        },
        "loop_with_counter_beside_code" => unsafe {
            let (protection, flags) = (libc::PROT_WRITE | libc::PROT_EXEC, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
            let page = libc::mmap(std::ptr::null_mut(), 4096, protection, flags, -1, 0).cast::<u8>();
            // ret
            page.write_volatile(0xc3);
            for count in 0..u32::MAX {
                std::mem::transmute::<*mut u8, extern "C" fn()>(page)();
                page.add(64).cast::<u32>().write_volatile(count);
            }
        },
        _ => panic!("unknown probe {name}"),
    }
    println!("the run continued after {name}");
}
