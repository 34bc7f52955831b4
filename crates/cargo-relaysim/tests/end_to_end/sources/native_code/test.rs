//! C++ code, assembly, constructors and the state of the processor, which behave alike in static and dynamic builds.

mod scenario;

use relaysim::Sim;
use scenario::{DELAY, add_client, add_hosts, add_servers};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CStr, c_int, c_void};
use std::hash::BuildHasher;
use std::hint::black_box;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// The result of `cpuid` in a run.
const CPU_SIGNATURE: u32 = 6 << 8;

#[link(name = "codec")]
#[link(name = "stdc++")]
unsafe extern "C" {
    safe static frame_size: std::sync::atomic::AtomicU32;
    safe fn add_plugin();
    safe fn call_fma(left: f64, right: f64, addend: f64) -> f64;
    safe fn add_codec() -> u32;
    safe fn count_codecs() -> u32;
    safe fn has_main_thread_mark() -> bool;
    safe fn fail_assertion();
    safe fn add_session() -> u32;
    safe fn get_cpu_signature() -> u32;
    safe fn get_instance_id() -> u64;
    safe fn increment_thread_count() -> u32;
    safe fn read_process_id_directly() -> u32;
    safe fn sort_large_array();
    safe fn compute_complex_exponential(value: f64) -> f64;
    safe fn call_cached_variant() -> bool;
    safe fn call_exported_variant() -> bool;
    safe fn uses_variant_for_real_cpu() -> bool;
}

static EARLY_CPU_SIGNATURE: AtomicU64 = AtomicU64::new(0);
static INSTANCE_ID: AtomicU64 = AtomicU64::new(0);

#[used]
#[unsafe(link_section = ".init_array.00001")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn initialize_statics() {
        EARLY_CPU_SIGNATURE.store(std::arch::x86_64::__cpuid(1).eax.into(), Relaxed);
        add_plugin();
        INSTANCE_ID.store(fastrand::u64(..), Relaxed);
    }
    initialize_statics
};

fn declare_statics(sim: &mut Sim) -> &mut Sim {
    sim.isolate_statics("sim::*");
    sim
}

fn add_check(sim: &mut Sim, check: impl FnOnce() + 'static) {
    add_client(declare_statics(sim), "checker", async { check() });
}

fn assert_distinct_values(sim: &mut Sim, get_value: fn() -> u64) {
    let values = Rc::new(RefCell::new(BTreeSet::new()));
    add_hosts(declare_statics(sim), move |_| std::future::ready(assert!(values.borrow_mut().insert(get_value()))));
}

/// Adds the bytes of `list_values` to the trace hash.
fn send_values(sim: &mut Sim, list_values: impl FnOnce() -> Vec<u64> + 'static) {
    add_client(declare_statics(sim), "sender", async move {
        let socket = tokio::net::UdpSocket::bind("127.0.0.1:7000").await.unwrap();
        let payload = Vec::from_iter(list_values().into_iter().flat_map(u64::to_le_bytes));
        socket.send_to(&payload, "127.0.0.1:7000").await.unwrap();
    });
}

#[relaysim::test]
fn library_statics_are_isolated(sim: &mut Sim) {
    add_servers(declare_statics(sim), |number| assert_eq!((add_session(), frame_size.load(Relaxed)), (number, 960)));
}

#[relaysim::test]
fn host_modifies_library_after_set_up(sim: &mut Sim) {
    add_session();
    add_hosts(declare_statics(sim), |_| async { _ = add_session() });
}

#[relaysim::test]
fn hosts_modify_library_heap_after_set_up(sim: &mut Sim) {
    add_session();
    add_hosts(declare_statics(sim), |_| async { _ = add_codec() });
}

#[relaysim::test]
fn hosts_only_call_library_after_set_up(sim: &mut Sim) {
    add_session();
    add_hosts(declare_statics(sim), |_| async { assert!(compute_complex_exponential(black_box(0.0)) == 1.0) });
}

#[relaysim::test]
fn library_statics_can_be_shared(sim: &mut Sim) {
    sim.share_statics("c::*");
    add_session();
    add_check(sim, || assert_eq!(add_session(), 2));
}

#[relaysim::test]
fn library_thread_locals_are_isolated(sim: &mut Sim) {
    add_hosts(declare_statics(sim), |_| async {
        assert_eq!([increment_thread_count(), spawn_blocking(|| increment_thread_count()).await.unwrap()], [1, 1]);
    });
}

#[relaysim::test]
fn library_constructor_is_guarded(sim: &mut Sim) {
    add_check(sim, || assert_eq!(get_cpu_signature(), CPU_SIGNATURE));
}

#[relaysim::test]
fn early_constructor_is_guarded(sim: &mut Sim) {
    add_check(sim, || assert_eq!(EARLY_CPU_SIGNATURE.load(Relaxed), u64::from(CPU_SIGNATURE)));
}

#[relaysim::test]
fn resolver_is_guarded(sim: &mut Sim) {
    add_check(sim, || assert!(!uses_variant_for_real_cpu() && !call_exported_variant()));
}

#[relaysim::test]
fn caching_resolver_is_guarded(sim: &mut Sim) {
    add_check(sim, || assert!(!call_cached_variant()));
}

#[relaysim::test]
fn library_constructor_draws_in_each_process(sim: &mut Sim) {
    assert_distinct_values(sim, || get_instance_id());
}

#[relaysim::test]
fn rust_constructor_draws_in_each_process(sim: &mut Sim) {
    assert_distinct_values(sim, || INSTANCE_ID.load(Relaxed));
}

#[relaysim::test]
fn fastrand_1_differs_between_processes(sim: &mut Sim) {
    sim.virtualize_std();
    assert_distinct_values(sim, || fastrand_1::u64(..));
}

#[relaysim::test]
fn system_calls_of_libraries_are_served(sim: &mut Sim) {
    add_check(sim, || {
        assert_eq!(read_process_id_directly(), std::process::id());
        sort_large_array();
        assert_eq!(unsafe { libc::syscall(libc::SYS_membarrier, 0, 0, 0) }, -1);
    });
}

#[relaysim::test]
fn hashers_are_sent(sim: &mut Sim) {
    send_values(sim, || {
        vec![hashbrown::DefaultHashBuilder::default().hash_one(1), ahash::RandomState::new().hash_one(1)]
    });
}

#[relaysim::test]
fn complex_exponentials_are_sent(sim: &mut Sim) {
    send_values(sim, || {
        (1..8000).map(|index| compute_complex_exponential(f64::from(index) / 99.0).to_bits()).collect()
    });
}

#[relaysim::test]
fn loaded_objects_are_sent(sim: &mut Sim) {
    unsafe extern "C" fn add_object(object: *mut libc::dl_phdr_info, _: usize, values: *mut c_void) -> c_int {
        let (object, values) = unsafe { (&*object, &mut *values.cast::<Vec<u64>>()) };
        values.extend([object.dlpi_addr, object.dlpi_adds]);
        values.extend(unsafe { CStr::from_ptr(object.dlpi_name) }.to_bytes().iter().map(|&byte| u64::from(byte)));
        0
    }
    send_values(sim, || {
        let mut values = Vec::new();
        unsafe { libc::dl_iterate_phdr(Some(add_object), (&raw mut values).cast()) };
        values
    });
}

std::arch::global_asm!(
    ".pushsection .text.read_signature, \"ax\"",
    ".globl read_signature_without_type, read_signature_after_label, read_table",
    "read_signature_without_type: push rbx; mov eax, 1; cpuid; pop rbx; ret",
    ".type read_signature_after_label, @function",
    "read_signature_after_label: push rbx; jmp jump_target",
    "table_in_code: .byte 0x0f, 0xa2, 0x0f, 0xa2",
    "jump_target: mov eax, 1",
    "next_instruction: cpuid; pop rbx; ret",
    "read_table: mov eax, [rip + table_in_code]; ret",
    ".popsection",
);

#[relaysim::test]
fn assembly_is_guarded_and_keeps_its_tables(sim: &mut Sim) {
    unsafe extern "C" {
        safe fn read_signature_without_type() -> u32;
        safe fn read_signature_after_label() -> u32;
        safe fn read_table() -> u32;
    }
    add_check(sim, || {
        assert_eq!([read_signature_without_type(), read_signature_after_label()], [CPU_SIGNATURE; 2]);
        assert_eq!(read_table(), 0xa20f_a20f);
    });
}

/// push rbx; mov eax, 1; cpuid; pop rbx; ret
const CPUID_CODE: &[u8] = &[0x53, 0xb8, 1, 0, 0, 0, 0x0f, 0xa2, 0x5b, 0xc3];
const READ_WRITE: i32 = libc::PROT_READ | libc::PROT_WRITE;
const READ_EXECUTE: i32 = libc::PROT_READ | libc::PROT_EXEC;
const READ_WRITE_EXECUTE: i32 = READ_WRITE | libc::PROT_EXEC;

fn map_two_pages(protection: i32) -> *mut u8 {
    unsafe { libc::mmap(std::ptr::null_mut(), 8192, protection, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0).cast() }
}

fn write_function(address: *mut u8, code: &[u8]) -> extern "C" fn() -> u32 {
    unsafe {
        address.copy_from(code.as_ptr(), code.len());
        std::mem::transmute(address)
    }
}

#[relaysim::test]
fn generated_code_is_guarded(sim: &mut Sim) {
    add_check(sim, || {
        let pages = map_two_pages(READ_WRITE);
        let read_signature = write_function(pages, CPUID_CODE);
        assert_eq!(unsafe { libc::mprotect(pages.cast(), 4096, READ_EXECUTE) }, 0);
        assert_eq!([read_signature(), read_signature()], [CPU_SIGNATURE; 2]);
        assert_eq!(unsafe { libc::munmap(pages.cast(), 8192) }, 0);

        let pages = map_two_pages(READ_WRITE_EXECUTE);
        for address in (4080..=4096).map(|offset| pages.wrapping_add(offset)) {
            unsafe { pages.write_bytes(0, 8192) };
            for (code, expected) in [
                // mov eax, 7; ret
                (&[0xb8, 7, 0, 0, 0, 0xc3][..], 7),
                (CPUID_CODE, CPU_SIGNATURE),
                // The operand has the bytes of cpuid and syscall.
                (&[0xb8, 0x0f, 0xa2, 0x0f, 0x05, 0xc3], 0x050f_a20f),
                // mov eax, SYS_getpid; syscall; ret
                (&[0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3], std::process::id()),
                // mov eax, 0xa20f; pushf; nop; popf; nop; ret
                (&[0xb8, 0x0f, 0xa2, 0, 0, 0x9c, 0x90, 0x9d, 0x90, 0xc3], 0xa20f),
                // inc byte [rip + 1]; mov eax, 7; ret
                (&[0xfe, 0x05, 1, 0, 0, 0, 0xb8, 7, 0, 0, 0, 0xc3], 8),
            ] {
                assert_eq!(write_function(address, code)(), expected, "{code:x?} at {address:p}");
            }
        }
    });
}

#[relaysim::test]
fn generated_random_number_is_sent(sim: &mut Sim) {
    // rdrand eax; ret
    send_values(sim, || vec![write_function(map_two_pages(READ_WRITE_EXECUTE), &[0x0f, 0xc7, 0xf0, 0xc3])().into()]);
}

/// mov ecx, 1 << 24; dec ecx; jnz -4
const LOOP_CODE: &[u8] = &[0xb9, 0, 0, 0, 1, 0xff, 0xc9, 0x75, 0xfc];

#[relaysim::test]
fn generated_code_is_guarded_after_a_long_loop(sim: &mut Sim) {
    add_check(sim, || {
        let pages = map_two_pages(READ_WRITE_EXECUTE);
        // The operand has the bytes of cpuid.
        assert_eq!(write_function(pages, &[LOOP_CODE, &[0xb8, 0x0f, 0xa2, 0, 0, 0xc3]].concat())(), 0xa20f);
        assert_eq!(write_function(pages.wrapping_add(101), CPUID_CODE)(), CPU_SIGNATURE);
    });
}

#[relaysim::test]
fn long_generated_loop_precedes_cpuid(sim: &mut Sim) {
    add_check(sim, || _ = write_function(map_two_pages(READ_WRITE_EXECUTE), &[LOOP_CODE, CPUID_CODE].concat())());
}

#[relaysim::test]
fn generated_code_is_guarded_after_many_rewrites(sim: &mut Sim) {
    let rewrite_count = sim.get_parameter("rewrite_count").unwrap_or(10_u32);
    add_check(sim, move || {
        let pages = map_two_pages(READ_WRITE_EXECUTE);
        (0..rewrite_count).for_each(|_| assert_eq!(write_function(pages, &[0xb8, 7, 0, 0, 0, 0xc3])(), 7));
        assert_eq!(write_function(pages, CPUID_CODE)(), CPU_SIGNATURE);
    });
}

#[relaysim::test]
fn generated_vex_reciprocal_is_exact(sim: &mut Sim) {
    // mov eax, 1.0; movd xmm0, eax; vrcpps xmm0, xmm0; movd eax, xmm0; ret
    let code = [0xb8, 0, 0, 0x80, 0x3f, 0x66, 0x0f, 0x6e, 0xc0, 0xc5, 0xf8, 0x53, 0xc0, 0x66, 0x0f, 0x7e, 0xc0, 0xc3];
    if sim.get_parameter("has_avx").unwrap_or(false) {
        add_check(sim, move || assert_eq!(write_function(map_two_pages(READ_WRITE_EXECUTE), &code)(), 1_f32.to_bits()));
    } else {
        add_check(sim, || ());
    }
}

#[repr(C, align(4096))]
struct CodePage([u8; 4096]);

fn assert_page_is_guarded(page: &mut CodePage) {
    assert_eq!(unsafe { libc::mprotect(page.0.as_mut_ptr().cast(), 4096, READ_WRITE_EXECUTE) }, 0);
    assert_eq!(write_function(page.0.as_mut_ptr(), CPUID_CODE)(), CPU_SIGNATURE);
}

#[relaysim::test]
fn generated_code_on_the_heap_is_guarded(sim: &mut Sim) {
    // Each block is freed while it is executable, and then reused.
    add_check(sim, || (0..3).for_each(|_| assert_page_is_guarded(&mut Box::new(CodePage([0; _])))));
}

#[relaysim::test]
fn generated_code_in_a_static_is_guarded(sim: &mut Sim) {
    static mut PAGE: CodePage = CodePage([0; _]);
    add_check(sim, || unsafe {
        let page = &raw mut PAGE;
        page.cast::<u8>().write_volatile(1);
        assert_page_is_guarded(&mut *page)
    });
}

#[relaysim::test]
fn generated_code_in_a_static_belongs_to_its_process(sim: &mut Sim) {
    static mut PAGE: CodePage = CodePage([0; _]);
    add_hosts(declare_statics(sim), |name| async move {
        let page = (&raw mut PAGE).cast::<u8>();
        let protect_page = |protection| assert_eq!(unsafe { libc::mprotect(page.cast(), 4096, protection) }, 0);
        protect_page(READ_WRITE);
        assert_eq!(unsafe { page.read_volatile() }, 0);
        // Frequent use keeps the page open while processes switch.
        for index in 0..100 {
            // mov eax, index; ret
            let (code, expected) = match name {
                "stable" if index % 2 == 0 => (CPUID_CODE, CPU_SIGNATURE),
                _ => (&[0xb8, index, name.len() as u8, 0, 0, 0xc3][..], u32::from(index) | (name.len() as u32) << 8),
            };
            protect_page(READ_WRITE);
            let function = write_function(page, code);
            protect_page(READ_EXECUTE);
            for _ in 0..2 {
                assert_eq!(function(), expected);
                sleep(DELAY / 500).await;
            }
        }
    });
}

#[relaysim::test]
fn generated_loop_in_a_static_runs_natively(sim: &mut Sim) {
    static mut PAGE: CodePage = CodePage([0; _]);
    add_check(sim, || {
        let page = (&raw mut PAGE).cast::<u8>();
        assert_eq!(unsafe { libc::mprotect(page.cast(), 4096, READ_WRITE_EXECUTE) }, 0);
        assert_eq!(write_function(page, &[LOOP_CODE, &[0xb8, 7, 0, 0, 0, 0xc3]].concat())(), 7);
    });
}

#[relaysim::test]
fn generated_code_in_a_constant_is_guarded(sim: &mut Sim) {
    static PAGE: CodePage = {
        let mut bytes = [0; _];
        bytes.split_at_mut(CPUID_CODE.len()).0.copy_from_slice(CPUID_CODE);
        CodePage(bytes)
    };
    add_check(sim, || unsafe {
        assert_eq!(libc::mprotect(PAGE.0.as_ptr().cast_mut().cast(), 4096, READ_EXECUTE), 0);
        assert_eq!(std::mem::transmute::<_, extern "C" fn() -> u32>(PAGE.0.as_ptr())(), CPU_SIGNATURE);
    });
}

#[relaysim::test]
fn generated_loop_in_a_writable_constant_runs_natively(sim: &mut Sim) {
    static PAGE: CodePage = CodePage([0xcc; _]);
    add_check(sim, || {
        let page = black_box(PAGE.0.as_ptr().cast_mut());
        assert_eq!(unsafe { libc::mprotect(page.cast(), 4096, READ_WRITE_EXECUTE) }, 0);
        assert_eq!(write_function(page, &[LOOP_CODE, &[0xb8, 7, 0, 0, 0, 0xc3]].concat())(), 7);
        assert_eq!(write_function(page, CPUID_CODE)(), CPU_SIGNATURE);
    });
}

#[relaysim::test]
fn protected_static_belongs_to_its_process(sim: &mut Sim) {
    static mut PAGE: CodePage = CodePage([0; _]);
    add_hosts(declare_statics(sim), |name| async move {
        let page = (&raw mut PAGE).cast::<usize>();
        let protect_page = |protection| assert_eq!(unsafe { libc::mprotect(page.cast(), 4096, protection) }, 0);
        unsafe { page.write_volatile(name.len()) };
        for _ in 0..100 {
            protect_page(libc::PROT_READ);
            assert_eq!(unsafe { page.read_volatile() }, name.len());
            protect_page(libc::PROT_NONE);
            sleep(DELAY / 500).await;
        }
    });
}

#[relaysim::test]
fn generated_code_on_each_stack_is_guarded(sim: &mut Sim) {
    fn check_stack() {
        assert_page_is_guarded(&mut CodePage([0; _]));
        // The page of this array also holds the frames of the calls.
        let mut code = [0_u8; 16];
        let (address, page) = (code.as_mut_ptr(), code.as_ptr().addr() / 4096 * 4096);
        let size = address.addr() + code.len() - page;
        assert_eq!(unsafe { libc::mprotect(page as *mut c_void, size, READ_WRITE_EXECUTE) }, 0);
        assert_eq!(write_function(address, &[0xb8, 7, 0, 0, 0, 0xc3])(), 7);
        assert_eq!(write_function(address, CPUID_CODE)(), CPU_SIGNATURE);
    }
    check_stack();
    add_client(declare_statics(sim), "client", async {
        check_stack();
        spawn_blocking(check_stack).await.unwrap();
    });
}

#[relaysim::test]
fn long_generated_loop_is_on_the_stack(_: &mut Sim) {
    let mut page = CodePage([0; _]);
    assert_page_is_guarded(&mut page);
    write_function(page.0.as_mut_ptr(), &[LOOP_CODE, &[0xc3]].concat())();
}

#[relaysim::test]
fn generated_code_in_a_file_mapping_is_guarded(sim: &mut Sim) {
    use std::os::{fd::AsRawFd, unix::fs::FileExt};
    sim.virtualize_std();
    add_check(sim, || unsafe {
        let file = std::fs::File::create_new("/tmp/code").unwrap();
        file.write_all_at(CPUID_CODE, 0).unwrap();
        let map_file =
            |protection, flags| libc::mmap(std::ptr::null_mut(), 4096, protection, flags, file.as_raw_fd(), 0);
        let call_function = |address| std::mem::transmute::<*mut c_void, extern "C" fn() -> u32>(address)();
        let (shared_page, private_page) =
            (map_file(READ_EXECUTE, libc::MAP_SHARED), map_file(libc::PROT_READ, libc::MAP_PRIVATE));
        assert_eq!(libc::mprotect(private_page, 4096, READ_EXECUTE), 0);
        assert_eq!([shared_page, private_page].map(call_function), [CPU_SIGNATURE; 2]);
        // mov eax, 7; ret. Then mov eax, SYS_getpid; syscall; ret
        for (code, expected) in
            [(&[0xb8, 7, 0, 0, 0, 0xc3, 0, 0][..], 7), (&[0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3], std::process::id())]
        {
            file.write_all_at(code, 0).unwrap();
            assert_eq!(call_function(shared_page), expected);
        }
    });
}

#[relaysim::test]
fn patch_of_compiled_code_is_guarded(sim: &mut Sim) {
    #[unsafe(naked)]
    extern "C" fn return_zero() -> u32 {
        std::arch::naked_asm!(".fill 16, 1, 0x90", "xor eax, eax", "ret")
    }
    add_check(sim, || {
        let address = return_zero as *mut u8;
        let page = address.addr() / 4096 * 4096;
        assert_eq!(unsafe { libc::mprotect(page as *mut c_void, address.addr() + 16 - page, READ_WRITE_EXECUTE) }, 0);
        assert_eq!(write_function(address, &[0xb8, 7, 0, 0, 0, 0xc3])(), 7);
        assert!(write_function(address, CPUID_CODE)() == CPU_SIGNATURE, "cpuid saw the real CPU");
    });
}

#[relaysim::test]
fn floating_point_flags_belong_to_a_thread(sim: &mut Sim) {
    unsafe extern "C" {
        safe fn feraiseexcept(flags: c_int) -> c_int;
        safe fn fetestexcept(flags: c_int) -> c_int;
    }
    /// glibc raises the first flag in SSE and the second in x87.
    const DIVISION_AND_OVERFLOW: c_int = 4 | 8;
    add_hosts(declare_statics(sim), |name| async move {
        let expected = if name == "stable" { DIVISION_AND_OVERFLOW } else { 0 };
        feraiseexcept(expected);
        sleep(DELAY / 2).await;
        assert_eq!(fetestexcept(DIVISION_AND_OVERFLOW), expected);
    });
    // The closure of `with_host` is the test's code, so it leaves the flags of the host.
    sim.add_invariant("flags", || {
        for host in ["stable", "restarted"] {
            relaysim::with_host(host, || feraiseexcept(DIVISION_AND_OVERFLOW));
        }
        Ok::<(), String>(())
    });
}

#[relaysim::test]
fn recursive_mutex_excludes_another_thread(sim: &mut Sim) {
    static mut MUTEX: libc::pthread_mutex_t = libc::PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
    let try_lock = || unsafe { libc::pthread_mutex_trylock(&raw mut MUTEX) };
    add_client(declare_statics(sim), "client", async move {
        assert_eq!([try_lock(), try_lock(), spawn_blocking(try_lock).await.unwrap()], [0, 0, libc::EBUSY]);
    });
}

#[relaysim::test]
fn floating_point_mode_belongs_to_a_thread(sim: &mut Sim) {
    const FLUSH_TO_ZERO_MODE: u32 = 0x9fc0;
    add_hosts(declare_statics(sim), |name| async move {
        if name == "stable" {
            unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &FLUSH_TO_ZERO_MODE) };
        }
        sleep(DELAY / 2).await;
        assert_eq!((black_box(f64::MIN_POSITIVE) / black_box(2.0)).to_bits() == 0, name == "stable");
    });
}

#[relaysim::test]
fn set_up_function_and_host_call_fma(sim: &mut Sim) {
    let check = || assert_eq!(call_fma(2.0, 3.0, 1.0), 7.0);
    check();
    add_check(sim, check);
}

#[relaysim::test]
fn stacks_are_mapped(sim: &mut Sim) {
    for index in 0..200 {
        sim.add_process(format!("relay-{index}"), || Ok::<(), ()>(std::thread::park()));
    }
    add_client(declare_statics(sim), "client", async { sleep(DELAY).await });
}

#[relaysim::test]
fn large_static_is_copied(sim: &mut Sim) {
    static mut TABLE: [u8; 8 << 20] = [0; _];
    for index in 1..=sim.get_parameter("host_count").unwrap_or(1_u32) {
        sim.add_host(format!("relay-{index}"), move || {
            (0..2048).for_each(|page| unsafe { (&raw mut TABLE[page << 12]).cast::<u32>().write_unaligned(index) });
            std::future::pending::<Result<(), ()>>()
        });
    }
    add_client(declare_statics(sim), "client", async { sleep(DELAY).await });
}

#[relaysim::test]
fn first_instruction_of_a_function_uses_a_static(sim: &mut Sim) {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    add_check(sim, || unsafe {
        let stack_growth: usize;
        std::arch::asm!(
            // The indirect jump makes valgrind start a new block.
            "lea {0}, [rip + 3f]; jmp {0}",
            "3: mov {0}, rsp; mov {1}, rsp; call 2f; ud2",
            "2: inc qword ptr [rip + {2}]",
            "sub {0}, rsp; mov rsp, {1}",
            out(reg) stack_growth,
            out(reg) _,
            sym COUNT,
        );
        assert_eq!(stack_growth, 8);
    });
}

#[relaysim::test]
fn sum_of_nans_is_sent(sim: &mut Sim) {
    let add_values = |(left, right): (f64, f64)| (black_box(left) + black_box(right)).to_bits();
    send_values(sim, move || [(f64::NAN, -f64::NAN), (-f64::NAN, f64::NAN)].map(add_values).into());
}

#[relaysim::test]
fn each_process_has_every_registration(sim: &mut Sim) {
    add_check(sim, || assert_eq!(count_codecs(), 2));
}

#[relaysim::test]
fn assertion_fails(sim: &mut Sim) {
    add_check(sim, || fail_assertion());
}

#[relaysim::test]
fn constructor_sets_thread_local(sim: &mut Sim) {
    // The constructors are then not repeated.
    sim.share_statics("c::*");
    add_client(declare_statics(sim), "client", async {
        assert_eq!([has_main_thread_mark(), spawn_blocking(|| has_main_thread_mark()).await.unwrap()], [true, false]);
    });
}

#[relaysim::test]
fn stack_after_a_variadic_call_is_sent(sim: &mut Sim) {
    #[inline(never)]
    fn read_stack() -> Vec<u64> {
        let mut words = std::mem::MaybeUninit::<[u64; 1024]>::uninit();
        unsafe { std::slice::from_raw_parts(black_box(words.as_mut_ptr().cast::<u64>()), 1024).to_vec() }
    }
    send_values(sim, || {
        let mut text = [0; 64];
        unsafe { libc::snprintf(text.as_mut_ptr(), 64, c"%s %f".as_ptr(), c"session".as_ptr(), 1.5) };
        unsafe { libc::snprintf(text.as_mut_ptr(), 64, c"%f".as_ptr(), 0.5) };
        black_box(unsafe { libc::strspn(text.as_ptr(), black_box(c"eins").as_ptr()) });
        read_stack()
    });
}
