//! Process-wide state, as a production binary has it.

use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};
use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, RwLock};

pub static NEXT_ID: AtomicU32 = AtomicU32::new(1);
pub static SESSIONS: LazyLock<Mutex<HashMap<u32, String>>> = LazyLock::new(Mutex::default);
pub static CONFIGURED_PORT: LazyLock<RwLock<u32>> = LazyLock::new(|| RwLock::new(7000));
pub static ERROR_METRIC: LazyLock<IntCounter> = LazyLock::new(|| register_int_counter!("errors", "Error count").unwrap());
pub static SESSION_METRIC: LazyLock<IntGauge> = LazyLock::new(|| register_int_gauge!("sessions", "Session count").unwrap());
pub static LAZY_COUNTS: once_cell::sync::Lazy<Vec<AtomicU32>> = once_cell::sync::Lazy::new(|| vec![AtomicU32::new(0)]);
pub static CERTIFICATE: LazyLock<Arc<Vec<u8>>> = LazyLock::new(|| Arc::new(vec![0; 100]));
pub static NAME: OnceLock<Box<u64>> = OnceLock::new();
pub static LOCK: Mutex<()> = Mutex::new(());
pub static LOCKED_COUNT: Mutex<u32> = Mutex::new(0);
pub static LOCKED_COUNTS: [Mutex<u32>; 2] = [const { Mutex::new(0) }; 2];
pub static SHARDS: [Mutex<u32>; 9] = [const { Mutex::new(0) }; 9];
pub static ASYNC_COUNT: tokio::sync::Mutex<u32> = tokio::sync::Mutex::const_new(0);
pub static ERROR_CODES: RwLock<Vec<u32>> = RwLock::new(Vec::new());
pub static HISTOGRAM: [AtomicU64; 8192] = [const { AtomicU64::new(0) }; 8192];
pub static TABLE: OnceLock<[u32; 4096]> = OnceLock::new();
#[unsafe(link_section = "custom_counters")]
static SECTION_COUNT: AtomicU32 = AtomicU32::new(1);
#[unsafe(no_mangle)]
static UNMANGLED_COUNT: AtomicU32 = AtomicU32::new(1);

static COUNTERS: [&[&AtomicU32]; 2] = [&[&RECEIVED_COUNT], &[&SENT_COUNT, &RECEIVED_COUNT]];
static RECEIVED_COUNT: AtomicU32 = AtomicU32::new(0);
static SENT_COUNT: AtomicU32 = AtomicU32::new(0);
/// A variable whose initial value points to another.
pub static SELECTED_COUNTER: Mutex<&AtomicU32> = Mutex::new(&SENT_COUNT);
static PORT_COUNTS: [AtomicU64; 100] = [const { AtomicU64::new(0) }; _];

thread_local! {
    pub static REQUEST_COUNT: Cell<u32> = const { Cell::new(1) };
    pub static CODECS: Vec<String> = vec!["opus".into()];
    /// As one word, it equals an address in the heap.
    pub static RETRY_BOUNDS: [u32; 2] = std::hint::black_box([1, 10]);
    pub static TIMEOUT_NS: u64 = std::hint::black_box(60_000_000_000);
    pub static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Panics unless this is call number `expected` of the process.
pub fn handle_request(expected: u32) {
    assert_eq!(NEXT_ID.fetch_add(1, Relaxed), expected, "NEXT_ID is shared");
    assert_eq!(SECTION_COUNT.fetch_add(1, Relaxed), expected);
    assert_eq!(UNMANGLED_COUNT.fetch_add(1, Relaxed), expected);
    assert_eq!(SESSIONS.lock().unwrap().insert(expected, "session".into()), None);
    assert_eq!(REQUEST_COUNT.replace(expected + 1), expected);
}

/// Follows a named and an anonymous constant.
pub fn get_counter(index: usize) -> &'static AtomicU32 {
    std::hint::black_box(&COUNTERS)[index][0]
}

/// The compiler adds the offset to the static's address, which then lies in another variable.
pub fn count_port(port: usize) -> u64 {
    PORT_COUNTS[port - 7168].fetch_add(1, Relaxed) + 1
}
