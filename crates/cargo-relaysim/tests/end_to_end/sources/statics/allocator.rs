//! A `#[global_allocator]` that counts the live bytes of each process. It has a static pool and a thread-local with a destructor.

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

const SLOT_SIZE: usize = 256;
#[repr(align(256))]
struct Pool([[u8; SLOT_SIZE]; 64]);
static mut POOL: Pool = Pool([[0; _]; _]);
/// A set bit is a free slot.
static FREE_SLOTS: AtomicUsize = AtomicUsize::new(usize::MAX);

struct ThreadExit;

impl Drop for ThreadExit {
    fn drop(&mut self) {
        black_box(());
    }
}

thread_local!(static THREAD_EXIT: ThreadExit = const { ThreadExit });

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.fetch_add(layout.size(), Relaxed);
        _ = THREAD_EXIT.try_with(|_| ());
        let index = FREE_SLOTS.load(Relaxed).trailing_zeros() as usize;
        if index < 64 && layout.pad_to_align().size() <= SLOT_SIZE {
            FREE_SLOTS.fetch_and(!(1 << index), Relaxed);
            return unsafe { &raw mut POOL.0[index] }.cast();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        assert!(LIVE_BYTES.fetch_sub(layout.size(), Relaxed) >= layout.size(), "another process allocated the block");
        match block.addr().wrapping_sub((&raw const POOL).addr()) / SLOT_SIZE {
            index @ ..64 => _ = FREE_SLOTS.fetch_or(1 << index, Relaxed),
            _ => unsafe { System.dealloc(block, layout) },
        }
    }
}

#[relaysim::test]
fn invariant_finds_a_leak(sim: &mut Sim) {
    sim.isolate_statics("allocator::THREAD_EXIT*");
    add_servers(sim, |_| _ = black_box(vec![1_u8; 10_000]).leak());
    sim.add_invariant("memory", || match with_host("stable", || LIVE_BYTES.load(Relaxed)) {
        ..100_000 => Ok(()),
        _ => Err("leak"),
    });
}

#[relaysim::test]
fn sessions_leak_nothing(sim: &mut Sim) {
    sim.isolate_statics("allocator::THREAD_EXIT*");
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

#[relaysim::test]
fn threads_runtimes_and_unix_sockets_leak_nothing(sim: &mut Sim) {
    let run_step = || {
        for mut builder in [tokio::runtime::Builder::new_current_thread(), tokio::runtime::Builder::new_multi_thread()] {
            let runtime = builder.enable_all().build().unwrap();
            runtime.spawn(std::future::pending::<()>());
            runtime.block_on(async { tokio::spawn(sleep(DELAY)).await }).unwrap();
        }
        drop(std::os::unix::net::UnixListener::bind("socket").unwrap());
        std::fs::remove_file("socket").unwrap();
    };
    sim.isolate_statics("allocator::THREAD_EXIT*");
    sim.virtualize_std();
    add_client(sim, "client", async move {
        let mut live_sizes = [0; 8];
        for live_size in &mut live_sizes {
            tokio::task::spawn_blocking(move || std::thread::spawn(run_step).join().unwrap()).await.unwrap();
            sleep(DELAY).await;
            drop(black_box(Box::new(0)));
            *live_size = LIVE_BYTES.load(Relaxed);
        }
        assert_eq!(live_sizes[7], live_sizes[6], "{live_sizes:?}");
    });
}

#[relaysim::test]
fn cache_evicts_at_its_data_limit(sim: &mut Sim) {
    sim.isolate_statics("allocator::THREAD_EXIT*");
    sim.virtualize_std();
    add_client(sim, "client", async {
        let (mut cache, mut eviction_count) = (std::collections::VecDeque::with_capacity(20_000), 0);
        assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_DATA, &libc::rlimit { rlim_cur: 1 << 20, rlim_max: 1 << 20 }) }, 0);
        for index in 0..20_000 {
            let mut entry = Vec::<u8>::new();
            if entry.try_reserve(300 + index * 37 % 700).is_ok() {
                cache.push_back(entry);
            } else {
                eviction_count += 1;
                cache.drain(..cache.len() / 8);
            }
        }
        drop(cache);
        assert!(eviction_count > 0);
    });
}
