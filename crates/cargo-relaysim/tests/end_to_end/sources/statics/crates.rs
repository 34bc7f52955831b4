//! Published crates with process-wide state.

use crate::scenario::{DELAY, add_client, add_hosts, add_servers};
use relaysim::{Fault, Sim};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

#[relaysim::test]
fn global_http_client_has_its_own_connections(sim: &mut Sim) {
    static CLIENT: LazyLock<reqwest::Client> = LazyLock::new(reqwest::Client::new);
    sim.virtualize_std_clocks();
    sim.isolate_statics("*::CLIENT");
    sim.add_host("server", || async {
        let (mut stream, _) = tokio::net::TcpListener::bind("0.0.0.0:80").await?.accept().await?;
        let mut request = Vec::new();
        while stream.read_buf(&mut request).await? > 0 {
            if request.ends_with(b"\r\n\r\n") {
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await?;
            }
        }
        std::io::Result::Ok(())
    });
    for (name, start_time) in [("connected", DELAY), ("isolated", 5 * DELAY)] {
        let url = format!("http://{}/", sim.get_host_address("server"));
        add_client(sim, name, async move {
            sleep(start_time).await;
            let response = timeout(2 * DELAY, CLIENT.get(url).send()).await;
            assert_eq!(matches!(response, Ok(Ok(_))), name == "connected", "{response:?}");
            sleep(10 * DELAY).await;
        });
    }
    sim.schedule_fault(DELAY, Fault::isolate("isolated", 100 * DELAY));
}

fn register_counter() {
    prometheus::register_int_counter!("frames", "Frame count").unwrap().inc();
}

#[relaysim::test]
fn metric_registries(sim: &mut Sim) {
    sim.virtualize_std_clocks();
    add_hosts(sim, |_| async {
        register_counter();
        let recorder = metrics_exporter_prometheus::PrometheusBuilder::new().install_recorder().unwrap();
        metrics::counter!("frames").increment(1);
        metrics::histogram!("latency").record(0.1);
        sleep(DELAY / 2).await;
        assert!(recorder.render().contains("frames 1\n"));
    });
}

#[relaysim::test]
fn registry_of_the_set_up_function_is_used(sim: &mut Sim) {
    register_counter();
    add_hosts(sim, |_| async { register_counter() });
}

#[relaysim::test]
fn registry_of_the_set_up_function_is_unused(sim: &mut Sim) {
    register_counter();
    add_servers(sim, statics::handle_request);
}

#[relaysim::test]
fn uuid_follows_the_clock_of_its_host(sim: &mut Sim) {
    sim.virtualize_std_clocks();
    sim.schedule_fault(DELAY / 4, Fault::clock_forward("restarted", 36_000 * DELAY, DELAY));
    add_servers(sim, |_| {
        let (uuid_seconds, _) = uuid::Uuid::now_v7().get_timestamp().unwrap().to_unix();
        assert_eq!(uuid_seconds, std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    });
}

#[relaysim::test]
fn arc_swap_is_isolated_in_a_static_and_safe_to_pass(sim: &mut Sim) {
    static EPOCH: LazyLock<arc_swap::ArcSwap<u32>> = LazyLock::new(Default::default);
    sim.isolate_statics("*::EPOCH");
    let routes = Rc::new(arc_swap::ArcSwap::from_pointee(vec![0]));
    add_hosts(sim, move |_| {
        assert_eq!(*EPOCH.swap(Arc::new(1)), 0);
        routes.store(Arc::new(vec![7]));
        let guard = routes.load();
        let weak_routes = Arc::downgrade(&guard);
        async move {
            sleep(DELAY / 2).await;
            assert!(weak_routes.strong_count() > 0 && **guard == [7]);
        }
    });
}

fn detect_cpu_features() {
    let bytes = std::hint::black_box(b"frame");
    std::hint::black_box((<sha2::Sha256 as sha2::Digest>::digest(bytes), memchr::memchr(b'e', bytes)));
    dashmap::DashMap::new().insert(1, 1);
}

#[relaysim::test]
fn hasher_seeds_and_cpu_features_are_shared(sim: &mut Sim) {
    detect_cpu_features();
    let hash_key = || std::hash::BuildHasherDefault::<ahash::AHasher>::default().hash_one(1);
    let (keys, expected_hash) = (hashbrown::HashSet::<u32>::from_iter(0..100), hash_key());
    add_hosts(sim, move |_| {
        assert!((0..100).all(|key| keys.contains(&key)) && hash_key() == expected_hash);
        async { detect_cpu_features() }
    });
}

fn draw_select_branches() -> u64 {
    use futures_util::future::ready;
    (0..64).fold(0, |bits, _| {
        let select = async {
            futures_util::select! { bit = ready(0) => bit, bit = ready(1) => bit }
        };
        bits << 1 | futures_util::FutureExt::now_or_never(select).unwrap()
    })
}

fn draw_values() -> Vec<u64> {
    [&draw_synchronous_values()[..], &[draw_select_branches()]].concat()
}

fn draw_synchronous_values() -> [u64; 6] {
    [
        ahash::RandomState::new().hash_one(1),
        rand::random(),
        uuid::Uuid::new_v4().as_u64_pair().0,
        fastrand::u64(..),
        std::hash::RandomState::new().hash_one(1),
        hashbrown::DefaultHashBuilder::default().hash_one(1),
    ]
}

/// Reports the draws of its client as an error message.
#[relaysim::test]
fn generators_follow_the_seed_and_the_thread(sim: &mut Sim) {
    let values = Rc::new(RefCell::new(BTreeSet::from_iter(draw_values())));
    add_hosts(sim, move |_| {
        let values = values.clone();
        async move {
            let draws = [draw_values(), tokio::task::spawn_blocking(draw_values).await.unwrap()];
            assert!(draws.iter().flatten().all(|&value| values.borrow_mut().insert(value)), "{draws:?}");
        }
    });
    sim.add_client("reporter", async { Err::<(), _>((sleep(5 * DELAY).await, draw_values()).1) });
}

/// Each generator decides the delay of a packet, so the hash shows what a sender's filter has drawn.
#[relaysim::test]
fn filters_and_checks_use_generators(sim: &mut Sim) {
    let draw_delay =
        || std::time::Duration::from_millis(draw_synchronous_values().iter().fold(0, |sum, value| sum ^ value) % 100);
    let monitor = sim.add_monitor("draws", move |(): (), _| Ok::<(), String>(_ = draw_delay()));
    sim.add_packet_filter("*", "*", move |_| relaysim::FilterAction::Delay(draw_delay()));
    for index in 0..4 {
        add_client(sim, &format!("sender-{index}"), async move {
            let socket = tokio::net::UdpSocket::bind("0.0.0.0:7000").await.unwrap();
            for _ in 0..5 {
                socket.send_to(b"frame", format!("sender-{}:7000", (index + 1) % 4)).await.unwrap();
                monitor.send_value(&());
                sleep(DELAY).await;
            }
        });
    }
}

/// Reports what a client gets from the statics that hosts share or must not repeat, as an error message.
fn report_process_values(sim: &mut Sim, prepare_process: fn()) {
    sim.add_client("reporter", async move { Err::<(), _>((sleep(DELAY).await, prepare_process(), read_process_values()).2) });
}

/// aws-lc makes such a request in the first process that uses it.
fn probe_getrandom() {
    unsafe extern "C" {
        fn getrandom(byte: &mut u8, length: usize, flags: u32) -> isize;
    }
    const GRND_NONBLOCK: u32 = 1;
    let mut bytes = [0; 16];
    bytes.iter_mut().for_each(|byte| assert_eq!(unsafe { getrandom(byte, 1, GRND_NONBLOCK) }, 1));
    assert!(BTreeSet::from(bytes).len() > 8, "{bytes:?}");
}

fn read_process_values() -> impl std::fmt::Debug {
    let fixed_hash = std::hash::BuildHasherDefault::<ahash::AHasher>::default().hash_one(1);
    (fixed_hash, draw_values(), std::thread::current().id())
}

#[relaysim::test]
fn values_of_a_single_process(sim: &mut Sim) {
    report_process_values(sim, probe_getrandom);
}

#[relaysim::test]
fn values_after_other_processes(sim: &mut Sim) {
    report_process_values(sim, || {});
    add_servers(sim, |_| drop(read_process_values()));
}

/// Reports the hash keys of a thread that a process starts after a wait, as an error message.
fn report_thread_values(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_process("reporter", || {
        std::thread::sleep(DELAY);
        Err::<(), _>(format!(
            "hash {}",
            std::thread::spawn(|| std::hash::RandomState::new().hash_one(1)).join().unwrap()
        ))
    });
    sim.add_client("client", std::future::pending::<Result<(), ()>>());
}

#[relaysim::test]
fn thread_values_of_a_single_process(sim: &mut Sim) {
    report_thread_values(sim);
}

/// The executor treats a waiting thread differently if such threads are rare among the tasks of all hosts.
#[relaysim::test]
fn thread_values_among_many_tasks(sim: &mut Sim) {
    (0..64).for_each(|index| sim.add_host(format!("idle-{index}"), std::future::pending::<Result<(), ()>>));
    report_thread_values(sim);
}

struct Plugin(u32);
inventory::collect!(Plugin);
inventory::submit!(Plugin(3));
inventory::submit!(Plugin(4));

#[relaysim::test]
fn constructors_fill_each_inventory(sim: &mut Sim) {
    add_servers(sim, |_| assert_eq!(inventory::iter::<Plugin>().map(|plugin| plugin.0).sum::<u32>(), 7));
}
