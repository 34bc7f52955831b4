//! Under any link and faults, each stream delivers a prefix of what its one peer wrote.
//!
//! Two hosts exchange streams over one four-tuple, again and again. Each stream starts with its identifier, from which
//! the rest of its bytes follow, and a ledger outside both hosts records what each `write` and `read` returned.

use super::*;
use proptest::prelude::*;
use relaysim_core::RunOptions;
use relaysim_model::RunResult;
use relaysim_tokio::net::tcp::{ReadHalf, WriteHalf};
use std::sync::LazyLock;

const FAULT_PERIOD_MS: u64 = 3000;
const MAX_STREAM_COUNT: usize = 40;

#[derive(Clone, Copy, Debug)]
struct Traffic {
    stream_length: usize,
    write_length: usize,
    read_length: usize,
    read_delay_ms: u64,
    buffer_size: Option<u32>,
    nodelay: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct StreamRecord {
    written_length: usize,
    /// The stream that the same socket has read from.
    peer_id: Option<usize>,
    is_complete: bool,
}

type Ledger = Rc<RefCell<Vec<StreamRecord>>>;

/// The stream with identifier `id` is `PATTERN[id..]`, whose first byte is `id`.
static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (0..=u8::MAX)
        .chain((0..200_000u32).map(|index| (index.wrapping_pow(2).wrapping_mul(0x9e37_79b1) >> 24) as u8))
        .collect()
});

async fn write_stream(mut writer: WriteHalf<'_>, id: usize, traffic: Traffic, ledger: &Ledger) -> io::Result<()> {
    let data = &PATTERN[id..][..traffic.stream_length];
    let mut offset = 0;
    while offset < data.len() {
        offset += writer.write(&data[offset..data.len().min(offset + traffic.write_length)]).await?;
        ledger.borrow_mut()[id].written_length = offset;
    }
    writer.shutdown().await
}

async fn read_stream(mut reader: ReadHalf<'_>, id: usize, traffic: Traffic, ledger: &Ledger) -> io::Result<usize> {
    let (mut buffer, mut offset) = (vec![0; traffic.read_length], 0);
    sleep(ms(traffic.read_delay_ms)).await;
    while let length @ 1.. = reader.read(&mut buffer).await? {
        let mut records = ledger.borrow_mut();
        let peer_id = records[id].peer_id.unwrap_or(buffer[0].into());
        if offset == 0 {
            assert!(records.iter().all(|record| record.peer_id != Some(peer_id)), "stream {peer_id} has two readers");
            assert!(records[peer_id].peer_id.is_none_or(|other| other == id), "stream {id} has two peers");
            records[id].peer_id = Some(peer_id);
        }
        assert!(
            PATTERN[peer_id + offset..].starts_with(&buffer[..length]),
            "stream {peer_id} differs after offset {offset}"
        );
        offset += length;
        assert!(offset <= records[peer_id].written_length, "stream {peer_id} is longer than what was written");
    }
    Ok(offset)
}

async fn exchange_streams(mut stream: TcpStream, traffic: Traffic, ledger: Ledger) {
    let id = ledger.borrow().len();
    ledger.borrow_mut().push(StreamRecord::default());
    let (reader, writer) = stream.split();
    let result = relaysim_tokio::try_join!(
        write_stream(writer, id, traffic, &ledger),
        read_stream(reader, id, traffic, &ledger)
    );
    if let Ok(((), read_length)) = result {
        let mut records = ledger.borrow_mut();
        let written_length = records[id].peer_id.map_or(0, |peer_id| records[peer_id].written_length);
        assert_eq!(read_length, written_length, "EOF without an error preceded the end of the stream");
        records[id].is_complete = read_length > 0;
    }
}

fn bind_socket(traffic: Traffic) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_keepalive(true)?;
    socket.set_nodelay(traffic.nodelay)?;
    if let Some(size) = traffic.buffer_size {
        socket.set_send_buffer_size(size)?;
        socket.set_recv_buffer_size(size)?;
    }
    socket.bind((Ipv4Addr::UNSPECIFIED, SERVER_ADDRESS.port()).into())?;
    Ok(socket)
}

async fn run_server(traffic: Traffic, ledger: Ledger) -> io::Result<()> {
    let listener = bind_socket(traffic)?.listen(1)?;
    loop {
        relaysim_tokio::task::spawn_local(exchange_streams(listener.accept().await?.0, traffic, ledger.clone()));
    }
}

async fn run_initiator(traffic: Traffic, ledger: Ledger) -> io::Result<()> {
    while ledger.borrow().len() < MAX_STREAM_COUNT {
        if let Ok(stream) = bind_socket(traffic)?.connect(SERVER_ADDRESS).await {
            exchange_streams(stream, traffic, ledger.clone()).await;
        }
        sleep(ms(20)).await;
    }
    pending().await
}

prop_compose! {
    fn generate_traffic()(
        stream_length in prop_oneof![3 => 1..3000usize, 2 => 1..40_000usize, 1 => 1..200_000usize],
        write_count in 1..40usize,
        read_count in 1..40usize,
        read_delay_ms in prop_oneof![Just(0), 0..1000u64],
        buffer_size in proptest::option::of(0..30_000u32),
        nodelay: bool,
    ) -> Traffic {
        let (write_length, read_length) = (stream_length.div_ceil(write_count), stream_length.div_ceil(read_count));
        Traffic { stream_length, write_length, read_length, read_delay_ms, buffer_size, nodelay }
    }
}

prop_compose! {
    fn generate_link()(
        latency_ms in 1..60u64,
        probabilities in prop_oneof![Just([0.0; 4]), [0.0..0.1, 0.0..0.5, 0.0..0.2, 0.0..0.03]],
        reorder_delay_ms in prop_oneof![1..50u64, 1..2000u64],
        bandwidth in proptest::option::weighted(0.2, 500_000..50_000_000u64),
    ) -> Link {
        let [loss, reorder, duplicate, corruption] = probabilities;
        let link = Link::new().latency(ms(latency_ms)..=ms(latency_ms));
        let link = link.loss(loss).reorder(reorder, ms(reorder_delay_ms)).duplicate(duplicate);
        bandwidth.map_or(link, |bandwidth| link.bandwidth(bandwidth, 20_000).mtu(1280).jitter(ms(5)).corrupt(corruption))
    }
}

/// Faults of an index below this leave every connection intact.
const TRANSIENT_FAULT_COUNT: usize = 9;

fn list_faults(host: &str, peer: &str, duration: Duration) -> [Fault; 12] {
    [
        Fault::loss(host, 0.5, duration),
        Fault::isolate(host, duration),
        Fault::partition(host, peer, duration),
        Fault::partition_one_way(host, peer, duration),
        Fault::hold(host, peer, duration),
        Fault::hold_one_way(host, peer, duration),
        Fault::delay(host, duration, duration),
        Fault::pause(host, duration),
        Fault::suspend(host, duration),
        Fault::restart(host, duration),
        Fault::power_loss(host, duration),
        Fault::nat_rebind("initiator", duration),
    ]
}

fn generate_faults(kind_count: usize) -> impl Strategy<Value = Vec<(Duration, Fault)>> {
    let hosts = prop_oneof![Just(("server", "initiator")), Just(("initiator", "server"))];
    let fault = (0..FAULT_PERIOD_MS, hosts, prop_oneof![1..50u64, 1..FAULT_PERIOD_MS], 0..kind_count).prop_map(
        |(at_ms, (host, peer), duration_ms, index)| {
            (ms(at_ms), list_faults(host, peer, ms(duration_ms))[index].clone())
        },
    );
    proptest::collection::vec(fault, 0..10)
}

/// Runs the scenario until every timer has expired, and returns the ledger.
fn run_scenario(seed: u64, link: Link, traffic: [Traffic; 2], faults: &[(Duration, Fault)]) -> Vec<StreamRecord> {
    let ledger = Ledger::default();
    let summary = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, |sim| {
        let (server_ledger, initiator_ledger) = (ledger.clone(), ledger.clone());
        sim.add_host("server", move || run_server(traffic[0], server_ledger.clone()));
        sim.add_host("initiator", move || run_initiator(traffic[1], initiator_ledger.clone()));
        add_infallible_client(sim, "observer", async { sleep(Duration::from_secs(50_000)).await });
        sim.set_timeout(Duration::from_secs(60_000));
        sim.set_link("*", "*", link);
        if faults.iter().any(|(_, fault)| fault.kind == relaysim_model::FaultKind::NatRebind) {
            sim.add_nat("initiator", relaysim_core::net::Nat::new(relaysim_core::net::NatType::Symmetric));
        }
        if seed.is_multiple_of(2) {
            sim.deliver_packets_across_restarts();
        }
        faults.iter().for_each(|(at, fault)| sim.schedule_fault(*at, fault.clone()));
    });
    assert_eq!(summary.result, RunResult::Passed);
    ledger.take()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn streams_deliver_a_prefix_under_any_faults(
        seed: u64,
        link in generate_link(),
        traffic in [generate_traffic(), generate_traffic()],
        faults in generate_faults(list_faults("", "", Duration::ZERO).len()),
    ) {
        let records = run_scenario(seed, link, traffic, &faults);
        prop_assert!(records.len() >= MAX_STREAM_COUNT, "a connection neither ended nor failed: {:?}", records);
    }

    #[test]
    fn streams_are_complete_under_transient_faults(
        seed: u64,
        link in generate_link(),
        traffic in [generate_traffic(), generate_traffic()],
        faults in generate_faults(TRANSIENT_FAULT_COUNT),
    ) {
        let records = run_scenario(seed, link, traffic, &faults);
        prop_assert!(records.len() >= MAX_STREAM_COUNT && records.iter().all(|record| record.is_complete), "{:?}", records);
    }
}
