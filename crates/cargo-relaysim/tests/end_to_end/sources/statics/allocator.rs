//! A `#[global_allocator]` that counts the live bytes of each process.

#[allow(dead_code)]
mod scenario;

use relaysim::{Sim, with_host};
use scenario::{DELAY, add_client, add_hosts, add_servers};
use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::sleep;

struct CountingAllocator;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.fetch_add(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        assert!(LIVE_BYTES.fetch_sub(layout.size(), Relaxed) >= layout.size(), "another process allocated the block");
        unsafe { System.dealloc(block, layout) }
    }
}

#[relaysim::test]
fn invariant_finds_a_leak(sim: &mut Sim) {
    add_servers(sim, |_| _ = black_box(vec![1_u8; 10_000]).leak());
    sim.add_invariant("memory", || match with_host("stable", || LIVE_BYTES.load(Relaxed)) {
        ..100_000 => Ok(()),
        _ => Err("leak"),
    });
}

#[relaysim::test]
fn sessions_leak_nothing(sim: &mut Sim) {
    add_hosts(sim, |_| async {
        let listener = TcpListener::bind("0.0.0.0:7000").await.unwrap();
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move { stream.write_all(&vec![1; 50_000]).await });
        }
    });
    let (sender, mut receiver) = tokio::sync::mpsc::channel::<Vec<u8>>(1);
    add_client(sim, "consumer", async move {
        while let Some(mut bytes) = receiver.recv().await {
            bytes.resize(200_000, 2);
        }
    });
    add_client(sim, "viewer", async move {
        let mut live_sizes = [0; 20];
        for live_size in &mut live_sizes {
            let run_session = async {
                let mut bytes = Vec::new();
                TcpStream::connect("stable:7000").await.unwrap().read_to_end(&mut bytes).await.unwrap();
                UdpSocket::bind("0.0.0.0:0").await.unwrap().send_to(&bytes[..1000], "stable:7000").await.unwrap();
                tokio::task::spawn_blocking(move || bytes).await.unwrap()
            };
            sleep(DELAY).await;
            sender.send(tokio::spawn(run_session).await.unwrap()).await.unwrap();
            sleep(DELAY).await;
            // The block that the consumer has freed returns at the next call of the allocator.
            drop(black_box(Box::new(0)));
            *live_size = LIVE_BYTES.load(Relaxed);
        }
        assert!(live_sizes[2..].iter().all(|&size| size == live_sizes[2] && size < 50_000), "{live_sizes:?}");
    });
}
