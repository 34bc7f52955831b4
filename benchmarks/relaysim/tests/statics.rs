//! A UDP echo whose servers use statics for each packet. Compare each value of the parameter `statics` with `none`.

use relaysim::{Link, Sim};
use std::hint::black_box;
use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::net::UdpSocket;

const SERVER_COUNT: usize = 40;
const CLIENT_COUNT: usize = 160;
const PACKET_SIZE: usize = 1200;
const PORT: u16 = 7000;

static HISTOGRAM: [AtomicU64; 128 << 10] = [const { AtomicU64::new(0) }; _];
static LAZY_PRODUCTS: LazyLock<[u8; 64 << 10]> = LazyLock::new(|| std::array::from_fn(compute_product));
static CONSTANT_PRODUCTS: [u8; 64 << 10] = {
    let (mut products, mut index) = ([0; _], 0);
    while index < products.len() {
        products[index] = compute_product(index);
        index += 1;
    }
    products
};

const fn compute_product(index: usize) -> u8 {
    (index / 256 * (index % 256)) as u8
}

/// Increments eight separate statics for each argument.
macro_rules! increment_counters {
    ($($row:literal)*) => { $(increment_counters!(@row $row, 0 1 2 3 4 5 6 7);)* };
    (@row $row:literal, $($column:literal)*) => {
        $({
            static COUNT: AtomicU64 = AtomicU64::new(8 * $row + $column);
            black_box(COUNT.fetch_add(1, Relaxed));
        })*
    };
}

/// Looks up each byte of `packet`, as forward error correction does.
#[inline(always)]
fn sum_products(products: &[u8; 64 << 10], packet: &[u8]) {
    black_box(packet.iter().fold(0, |sum, &byte| sum ^ products[usize::from(packet[0]) * 256 + usize::from(byte)]));
}

fn select_packet_handler(name: &str) -> fn(&[u8]) {
    match name {
        "none" => |_| {},
        "counters" => |_| {
            increment_counters!(0 1 2 3 4 5 6 7);
        },
        "histogram" => |packet| {
            let hash = u32::from_le_bytes(*packet.first_chunk().unwrap()).wrapping_mul(0x9e37_79b9) >> 15;
            black_box(HISTOGRAM[hash as usize].fetch_add(1, Relaxed));
        },
        "lazy_table" => |packet| sum_products(&LAZY_PRODUCTS, packet),
        "constant_table" => |packet| sum_products(&CONSTANT_PRODUCTS, packet),
        _ => panic!("statics is {name:?}, expected none, counters, histogram, lazy_table or constant_table"),
    }
}

async fn run_server(handle_packet: fn(&[u8])) -> io::Result<()> {
    let (socket, mut buffer) = (UdpSocket::bind(("0.0.0.0", PORT)).await?, [0; PACKET_SIZE]);
    loop {
        let (length, peer) = socket.recv_from(&mut buffer).await?;
        handle_packet(&buffer[..length]);
        socket.send_to(&buffer[..length], peer).await?;
    }
}

async fn run_client(server: SocketAddr, packet_count: u32) -> io::Result<()> {
    let (socket, mut packet, mut reply) = (UdpSocket::bind("0.0.0.0:0").await?, [7; PACKET_SIZE], [0; PACKET_SIZE]);
    for number in 0..packet_count {
        packet[..4].copy_from_slice(&number.to_le_bytes());
        socket.send_to(&packet, server).await?;
        socket.recv(&mut reply).await?;
        assert_eq!(reply, packet);
    }
    Ok(())
}

#[relaysim::test]
fn echo_with_statics(sim: &mut Sim) {
    let handle_packet = select_packet_handler(&sim.get_parameter::<String>("statics").unwrap_or("none".into()));
    let packet_count = sim.get_parameter("packet_count").unwrap_or(5000);
    sim.isolate_statics("statics::*");
    sim.set_timeout(Duration::from_secs(3600));
    sim.set_link("*", "*", Link::new().latency(Duration::from_millis(5)..=Duration::from_millis(20)));
    for index in 0..SERVER_COUNT {
        sim.add_host(format!("server-{index}"), move || run_server(handle_packet));
    }
    for index in 0..CLIENT_COUNT {
        let address = sim.get_host_address(&format!("server-{}", index % SERVER_COUNT));
        sim.add_client(format!("client-{index}"), run_client(SocketAddr::new(address, PORT), packet_count));
    }
}
