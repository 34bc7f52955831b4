//! Gateways, service addresses and queues under generated faults of every type.
//!
//! No reply reaches the wrong flow, every kind of flow works after the faults, and the saved schedule gives the same run.

use super::*;
use tokio::net::TcpSocket;

const FAULT_END: Duration = secs(4);
const MEMBERS: [&str; 3] = ["edge-0", "edge-1", "edge-2"];

async fn run_member() -> io::Result<()> {
    tokio::spawn(run_echo_server());
    let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0; 100]);
    loop {
        let (length, peer) = socket.recv_from(&mut buffer).await?;
        drop(socket.send_to(&buffer[..length], peer).await);
    }
}

/// Exchanges a stream, and a datagram if it `uses_udp`, with `address`. The connections of one round share their `port`.
async fn exchange_tag(name: &str, port: u16, address: SocketAddr, uses_udp: bool) -> io::Result<()> {
    let tag = format!("{name} {port} {address};");
    if uses_udp {
        let (socket, mut buffer) = (connect_udp(address).await?, [0; 100]);
        socket.send(tag.as_bytes()).await?;
        let length = socket.recv(&mut buffer).await?;
        assert_eq!(&buffer[..length], tag.as_bytes());
    }

    let (socket, request, mut reply) = (TcpSocket::new_v4()?, tag.repeat(300), String::new());
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::UNSPECIFIED, port).into())?;
    let mut stream = socket.connect(address).await?;
    stream.write_all(request.as_bytes()).await?;
    stream.shutdown().await?;
    let result = stream.read_to_string(&mut reply).await;
    assert!(request.starts_with(&reply), "{tag} received {reply}");
    if result? == request.len() { OK } else { Err(ErrorKind::UnexpectedEof.into()) }
}

async fn run_viewer(name: &'static str, member_count: usize, routing: Routing) -> io::Result<()> {
    let run_round = async |port| {
        let mut exchanges = tokio::task::JoinSet::new();
        let has_direct_routes = member_count > 1 || routing != Routing::Translated;
        for host in MEMBERS.into_iter().take(member_count).filter(|_| has_direct_routes).chain(["192.0.2.1"]) {
            let address = lookup_host((host, 7000)).await?.next().unwrap();
            // Without translation, a wildcard UDP socket replies from the member's own address.
            exchanges.spawn(exchange_tag(name, port, address, routing == Routing::Translated || address != SERVICE));
        }
        exchanges.join_all().await.into_iter().collect::<io::Result<()>>()
    };
    let start = Instant::now();
    for port in (2000..).take_while(|_| start.elapsed() < FAULT_END + secs(1)) {
        drop(timeout(secs(1), run_round(port)).await);
        sleep(ms(100)).await;
    }
    timeout(secs(30), run_round(1999)).await?
}

fn set_up_deployment(sim: &mut Sim) {
    let mut rng = sim.create_rng("deployment");
    let mut draw_index = |count: usize| rng.draw_below(count as u64) as usize;
    let (member_count, routing) = (
        1 + draw_index(3),
        [Routing::Ecmp, Routing::Failover, Routing::Translated, Routing::Translated][draw_index(4)],
    );
    MEMBERS.into_iter().take(member_count).for_each(|name| sim.add_host(name, run_member));
    sim.add_service_address(SERVICE_IP, "edge-*", routing);
    for name in ["viewer-0", "viewer-1", "public-viewer"] {
        sim.add_client(name, run_viewer(name, member_count, routing));
    }
    let nat_type =
        [NatType::FullCone, NatType::AddressRestricted, NatType::PortRestricted, NatType::Symmetric][draw_index(4)];
    sim.add_nat(["viewer-0", "viewer-*"][draw_index(2)], Nat::new(nat_type).preserve_ports(draw_index(2) == 0));
    let link = Link::new().latency(ms(5)..=ms(20));
    sim.set_link(
        "*",
        "*",
        [link, link.bandwidth(2_000_000, 100_000), link.reorder(0.1, ms(30)).duplicate(0.1)][draw_index(3)],
    );
    if draw_index(2) == 0 {
        sim.set_host_bandwidth("*", 8_000_000, 200_000);
    }
    sim.generate_faults(FaultProfile::new("*").window(ms(0)..=FAULT_END).only(FaultType::ALL.iter().copied()));
}

#[test]
fn flows_stay_separate_and_work_after_the_faults() {
    for seed in 0..std::env::var("SEED_COUNT").map_or(100, |count| count.parse().unwrap()) {
        let original = run_seed(seed, set_up_deployment);
        assert_eq!(original.result, RunResult::Passed, "seed {seed}");
        let options = RunOptions { seed, schedule: Some(original.schedule), ..RunOptions::default() };
        assert_eq!(relaysim_core::run(options, set_up_deployment).trace_hash, original.trace_hash, "seed {seed}");
    }
}
