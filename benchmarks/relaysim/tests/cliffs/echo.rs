//! A UDP echo in several styles. Each session checks every reply.

use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, mpsc};
use std::time::Duration;
use tokio::net::UdpSocket;

pub const PORT: u16 = 7000;
const PACKET_SIZE: usize = 200;

#[derive(Clone, Copy)]
pub struct Session {
    pub index: usize,
    pub server: SocketAddr,
    pub interval: Duration,
    pub packet_count: u32,
}

impl Session {
    fn get_start_delay(&self) -> Duration {
        Duration::from_millis(1 + self.index as u64 * 7919 % self.interval.as_millis() as u64)
    }

    fn create_packet(&self, number: u32) -> [u8; PACKET_SIZE] {
        let mut packet = [self.index as u8; PACKET_SIZE];
        packet[..4].copy_from_slice(&number.to_le_bytes());
        packet
    }

    pub async fn run_task(self) -> io::Result<()> {
        let (socket, mut reply) = (UdpSocket::bind("0.0.0.0:0").await?, [0; PACKET_SIZE]);
        tokio::time::sleep(self.get_start_delay()).await;
        for number in 0..self.packet_count {
            socket.send_to(&self.create_packet(number), self.server).await?;
            // A restart of the server loses the packet.
            if let Ok(result) = tokio::time::timeout(self.interval, socket.recv(&mut reply)).await {
                assert_eq!(reply[..result?], self.create_packet(number));
                tracing::debug!("received packet {number} of session {}", self.index);
                tokio::time::sleep(self.interval).await;
            }
        }
        Ok(())
    }

    pub fn run_thread(self) -> io::Result<()> {
        let (socket, mut reply) = (std::net::UdpSocket::bind("0.0.0.0:0")?, [0; PACKET_SIZE]);
        socket.set_read_timeout(Some(self.interval))?;
        std::thread::sleep(self.get_start_delay());
        for number in 0..self.packet_count {
            socket.send_to(&self.create_packet(number), self.server)?;
            let length = socket.recv(&mut reply)?;
            assert_eq!(reply[..length], self.create_packet(number));
            std::thread::sleep(self.interval);
        }
        Ok(())
    }
}

pub async fn serve_with_task() -> io::Result<()> {
    let (socket, mut buffer) = (UdpSocket::bind(("0.0.0.0", PORT)).await?, [0; PACKET_SIZE]);
    loop {
        let (length, peer) = socket.recv_from(&mut buffer).await?;
        tracing::debug!("returning {length} bytes to {peer}");
        socket.send_to(&buffer[..length], peer).await?;
    }
}

/// Runs `thread_count` copies of `thread_main`. The caller's thread runs `main`.
fn run_threads(
    thread_count: usize,
    thread_main: impl Fn() -> io::Result<()> + Sync,
    main: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    std::thread::scope(|scope| {
        (0..thread_count).for_each(|_| _ = scope.spawn(|| thread_main().unwrap()));
        main()
    })
}

/// All threads block in `recv_from` of one socket.
pub fn serve_with_readers(thread_count: usize) -> io::Result<()> {
    let socket = std::net::UdpSocket::bind(("0.0.0.0", PORT))?;
    let return_packets = || loop {
        let mut buffer = [0; PACKET_SIZE];
        let (length, peer) = socket.recv_from(&mut buffer)?;
        socket.send_to(&buffer[..length], peer)?;
    };
    run_threads(thread_count - 1, return_packets, return_packets)
}

/// The main thread receives. A pool of threads that share a channel under a mutex sends.
pub fn serve_with_pool(thread_count: usize) -> io::Result<()> {
    let socket = std::net::UdpSocket::bind(("0.0.0.0", PORT))?;
    let (sender, receiver) = mpsc::channel::<(Vec<u8>, SocketAddr)>();
    let receiver = Mutex::new(receiver);
    let send_packets = || loop {
        let (packet, peer) = receiver.lock().unwrap().recv().map_err(io::Error::other)?;
        socket.send_to(&packet, peer)?;
    };
    run_threads(thread_count, send_packets, || {
        loop {
            let mut buffer = [0; PACKET_SIZE];
            let (length, peer) = socket.recv_from(&mut buffer)?;
            sender.send((buffer[..length].to_vec(), peer)).map_err(io::Error::other)?;
        }
    })
}
