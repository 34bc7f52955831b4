//! State on the heap that a host updates in place, so that no byte of its static changes.

use crate::add_restarts;
use crate::pointers::add_host;
use dashmap::DashMap;
use regex::Regex;
use relaysim::Sim;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hint::black_box;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, RwLock};

enum Session {
    Closed,
    Open { name: String, counters: Vec<(u8, u32)> },
}

/// Reading it changes caches, lazy constants, lock words and reference counts.
struct Service {
    pattern: Regex,
    constant: OnceLock<Vec<u32>>,
    lazy_constant: once_cell::sync::Lazy<String>,
    span: tracing::Span,
    cycle: Option<Arc<parking_lot::RwLock<Service>>>,
    request_count: u32,
}

static BOXED: LazyLock<Box<AtomicU32>> = LazyLock::new(Box::default);
static DASH_MAP: LazyLock<DashMap<u32, u32>> = LazyLock::new(|| DashMap::from_iter([(1, 1)]));
static DEQUE: Mutex<VecDeque<u32>> = Mutex::new(VecDeque::new());
static ENUMS: RwLock<Vec<Session>> = RwLock::new(Vec::new());
static LARGE: LazyLock<Mutex<HashMap<u32, u32>>> =
    LazyLock::new(|| Mutex::new((0..50_000).map(|key| (key, 0)).collect()));
static LEAKED: OnceLock<&AtomicU32> = OnceLock::new();
static NESTED: once_cell::sync::Lazy<Arc<[Arc<AtomicU32>]>> = once_cell::sync::Lazy::new(|| [Arc::default()].into());
static SERVICE: LazyLock<Box<Arc<parking_lot::RwLock<Service>>>> = LazyLock::new(|| {
    let service = Arc::new(parking_lot::RwLock::new(Service {
        pattern: Regex::new("[a-z]+[0-9]{2}").unwrap(),
        constant: OnceLock::new(),
        lazy_constant: once_cell::sync::Lazy::new(|| "constant".into()),
        span: tracing::info_span!("service"),
        cycle: None,
        request_count: 0,
    }));
    service.write().cycle = Some(service.clone());
    Box::new(service)
});
static TOKIO: tokio::sync::OnceCell<tokio::sync::Mutex<Box<[u32]>>> = tokio::sync::OnceCell::const_new();
lazy_static::lazy_static! {
    static ref TREE: Mutex<BTreeMap<u8, u32>> = Mutex::new((0..=255).map(|key| (key, 0)).collect());
}
thread_local!(static THREAD_LOCAL: RefCell<Vec<Rc<Cell<u32>>>> = RefCell::new(vec![Rc::default()]));

fn add_to_each_static(increment: u32) {
    let increment = black_box(increment);
    BOXED.fetch_add(increment, Relaxed);
    *DASH_MAP.get_mut(&1).unwrap() += increment;
    *DEQUE.lock().unwrap().back_mut().unwrap() += increment;
    if let Session::Open { name, counters } = &mut ENUMS.write().unwrap()[1] {
        counters[name.len()].1 += increment;
    }
    *LARGE.lock().unwrap().get_mut(&7).unwrap() += increment;
    LEAKED.get_or_init(|| Box::leak(Box::default())).fetch_add(increment, Relaxed);
    NESTED[0].fetch_add(increment, Relaxed);
    SERVICE.write().request_count += increment;
    THREAD_LOCAL.with_borrow(|cells| cells[0].update(|value| value + increment));
    TOKIO.get().unwrap().try_lock().unwrap()[2] += increment;
    *TREE.lock().unwrap().get_mut(&255).unwrap() += increment;
}

fn initialize_statics(sim: &mut Sim) {
    // The elements wrap around the end of the buffer.
    DEQUE.lock().unwrap().push_back(1);
    DEQUE.lock().unwrap().push_front(0);
    *ENUMS.write().unwrap() = vec![Session::Closed, Session::Open { name: "a".into(), counters: vec![(0, 0); 2] }];
    TOKIO.set(tokio::sync::Mutex::new([0; 3].into())).unwrap();
    add_to_each_static(0);
    add_restarts(sim, || {});
}

#[relaysim::test]
fn updated_in_place(sim: &mut Sim) {
    initialize_statics(sim);
    add_host(sim, "server-0", 2, || add_to_each_static(1));
}

#[relaysim::test]
fn updated_by_another_host(sim: &mut Sim) {
    initialize_statics(sim);
    add_host(sim, "stable", 4, || add_to_each_static(1));
    add_host(sim, "server-0", 2, || {
        add_to_each_static(0);
        // This changes only spare capacity.
        DEQUE.lock().unwrap().push_back(black_box(7));
        black_box(&DEQUE).lock().unwrap().pop_back();
        let service = SERVICE.read();
        assert!(service.pattern.is_match("relay42"));
        service.span.in_scope(|| tracing::info!("{}", service.constant.get_or_init(|| vec![1]).len()));
        black_box((service.constant.get_or_init(|| vec![1]), service.lazy_constant.len()));
        (NESTED[0].clone(), service.cycle.clone(), THREAD_LOCAL.with_borrow(Vec::clone))
    });
}
