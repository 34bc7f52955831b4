//! Under a steady load, the memory of the simulator does not grow with the length of a run.

use super::*;
use relaysim_core::net::Socket;
use relaysim_tokio::runtime::Builder;
use relaysim_tokio::task::spawn_blocking;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

const OPERATION_COUNT: u32 = 5000;
const OPERATION_INTERVAL: Duration = secs(2);
/// A table with an entry per operation takes at least 16 bytes for each.
const MAX_GROWTH_BYTES: isize = 8 * OPERATION_COUNT as isize;

thread_local! {
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller meets the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller meets the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Runs `operation` on the host `client`, with consecutive indices, and compares the memory after each half of them.
#[track_caller]
fn assert_bounded_memory(set_up: impl FnOnce(&mut Sim), operation: impl AsyncFn(u32) -> io::Result<()> + 'static) {
    let summary = run_seed(0, |sim| {
        sim.set_timeout(3 * OPERATION_COUNT * OPERATION_INTERVAL);
        sim.set_link("*", "*", create_link());
        add_reflector(sim, "server-0");
        add_reflector(sim, "server-1");
        sim.add_client("client", async move {
            let mut initial_bytes = 0;
            for index in 0..2 * OPERATION_COUNT {
                if index == OPERATION_COUNT {
                    initial_bytes = LIVE_BYTES.get();
                }
                operation(index).await?;
                sleep(OPERATION_INTERVAL).await;
            }
            let growth_bytes = LIVE_BYTES.get() - initial_bytes;
            assert!(growth_bytes < MAX_GROWTH_BYTES, "{OPERATION_COUNT} operations retained {growth_bytes} bytes");
            OK
        });
        set_up(sim);
    });
    assert_eq!(summary.result, RunResult::Passed);
}

async fn query_from_new_socket(address: impl ToSocketAddrs) -> io::Result<()> {
    query_udp(&connect_udp(address).await?).await.map(drop)
}

async fn query_over_new_connection(address: impl ToSocketAddrs) -> io::Result<()> {
    query_tcp(&mut TcpStream::connect(address).await?).await.map(drop)
}

#[test]
fn expired_udp_mappings_are_freed() {
    let set_up = |sim: &mut Sim| _ = sim.add_nat("client", Nat::new(NatType::PortRestricted));
    assert_bounded_memory(set_up, async |_| query_from_new_socket("server-0:7000").await);
}

#[test]
fn mappings_of_closed_connections_are_freed() {
    let nat = Nat::new(NatType::Symmetric).tcp_timeout(secs(432_000));
    assert_bounded_memory(
        |sim| _ = sim.add_nat("client", nat),
        async |_| query_over_new_connection("server-0:7000").await,
    );
}

#[test]
fn translated_udp_flows_are_freed() {
    let set_up = |sim: &mut Sim| sim.add_service_address(SERVICE_IP, "server-*", Routing::Translated);
    assert_bounded_memory(set_up, async |_| query_from_new_socket(SERVICE).await);
}

#[test]
fn translated_connections_are_freed() {
    let set_up = |sim: &mut Sim| sim.add_service_address(SERVICE_IP, "server-*", Routing::Translated);
    assert_bounded_memory(set_up, async |_| query_over_new_connection(SERVICE).await);
}

#[test]
fn tracked_flows_are_freed() {
    let fault = Fault::isolate("client", ms(1)).only(Traffic::ExistingFlows);
    assert_bounded_memory(
        |sim| sim.schedule_fault(ms(1000), fault),
        async |_| {
            query_from_new_socket("server-0:7000").await?;
            query_over_new_connection("server-0:7000").await
        },
    );
}

#[test]
fn unassigned_destinations_are_not_all_interned() {
    assert_bounded_memory(
        |_| {},
        async |index| {
            let socket = UdpSocket::bind("0.0.0.0:0").await?;
            socket.send_to(&[0], (Ipv4Addr::from_bits(0x6440_0000 + index), 7000)).await.map(drop)
        },
    );
}

#[test]
fn dropped_runtimes_and_their_thread_names_are_freed() {
    assert_bounded_memory(
        |_| {},
        async |index| {
            let run_runtime = move || {
                let runtime = Builder::new_multi_thread().thread_name(format!("worker-{index}")).build()?;
                Ok(runtime.block_on(runtime.spawn_blocking(|| ()))?)
            };
            spawn_blocking(run_runtime).await?
        },
    );
}

#[test]
fn handles_and_sockets_of_a_dropped_runtime_do_not_reach_its_successors() {
    let summary = run_seed(0, |sim| {
        sim.add_client("client", async {
            let check_successors = || {
                let create_runtime = |count| Builder::new_multi_thread().worker_threads(count).enable_all().build();
                let socket = create_runtime(1)?.block_on(UdpSocket::bind("0.0.0.0:0"))?;
                let (handle, metrics) = (create_runtime(2)?.handle().clone(), create_runtime(3)?.metrics());
                for _ in 0..300 {
                    let runtime = create_runtime(4)?;
                    let error = runtime.block_on(socket.readable()).unwrap_err();
                    assert!(relaysim_tokio::runtime::is_rt_shutdown_err(&error), "{error}");
                    assert!(runtime.block_on(handle.spawn(async {})).unwrap_err().is_cancelled());
                    assert_eq!([handle.metrics().num_workers(), metrics.num_workers()], [2, 3]);
                }
                OK
            };
            spawn_blocking(check_successors).await?
        });
    });
    assert_eq!(summary.result, RunResult::Passed);
}

/// Handles of a dead process must still name it, so it and its runtime keep a record each.
#[test]
fn restart_leaves_only_the_records_of_its_identifiers() {
    const RESTART_COUNT: u32 = 1 << 12;
    const MAX_RECORD_BYTES: isize = 640;
    let summary = run_seed(0, |sim| {
        sim.set_timeout(3 * RESTART_COUNT * OPERATION_INTERVAL);
        sim.add_process("server", || Builder::new_multi_thread().build()?.block_on(pending::<io::Result<()>>()));
        (0..2 * RESTART_COUNT).for_each(|index| {
            sim.schedule_fault(ms(1000) + index * OPERATION_INTERVAL, Fault::restart("server", ms(10)))
        });
        sim.add_client("client", async {
            let mut live_bytes = [0; 2];
            for bytes in &mut live_bytes {
                for _ in 0..RESTART_COUNT - 16 {
                    sleep(OPERATION_INTERVAL).await;
                }
                *bytes = LIVE_BYTES.get();
            }
            let record_bytes = (live_bytes[1] - live_bytes[0]) / RESTART_COUNT as isize;
            assert!(record_bytes <= MAX_RECORD_BYTES, "each restart retained {record_bytes} bytes");
            OK
        });
    });
    assert_eq!(summary.result, RunResult::Passed);
}

#[test]
fn closed_duplicates_of_an_open_socket_are_freed() {
    let socket = std::cell::OnceCell::new();
    assert_bounded_memory(
        |_| {},
        async move |_| {
            let socket = socket.get_or_init(|| relaysim_core::net::UdpSocket::bind(([0; 4], 0).into()).unwrap());
            let duplicate = Socket::find(socket.get_descriptor()).unwrap().into_duplicate()?;
            drop(Socket::from_descriptor(duplicate));
            OK
        },
    );
}
