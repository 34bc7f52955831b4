//! Whatever a heap scanner reports, prefetching does not change a run.

use crate::scenario::{OK, assert_passed, bind_socket, get_address, ms, receive_datagram, run_seed, sleep};
use relaysim_core::net::{ReceiveMode, TcpSocket};
use relaysim_core::task::{HeapScanner, spawn};
use relaysim_core::{Hooks, Link, RunOptions, Sim, run};
use relaysim_model::Fault;
use std::cell::RefCell;
use std::future::poll_fn;
use std::io::IoSlice;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

const SESSION_COUNT: usize = 1500;
/// Nothing is mapped at these addresses.
const HEAP_RANGE: Range<usize> = 1 << 60..(1 << 60) + (2 << 20);

static SCAN_COUNT: AtomicUsize = AtomicUsize::new(0);
static REFRESH_COUNT: AtomicUsize = AtomicUsize::new(0);
static OBJECT_PREFETCH_COUNT: AtomicUsize = AtomicUsize::new(0);

const SCANNER: HeapScanner = HeapScanner {
    get_heap_range: || HEAP_RANGE,
    logs_blocks: || false,
    count_moved_entries: || SCAN_COUNT.load(Relaxed) * SESSION_COUNT,
    refresh_table_entries: || _ = REFRESH_COUNT.fetch_add(1, Relaxed),
    find_first_pointer: |_| HEAP_RANGE.start,
    find_working_sets: |roots, visit, report_progress| {
        SCAN_COUNT.fetch_add(1, Relaxed);
        report_progress();
        for (index, address) in HEAP_RANGE.step_by(512).take(roots.len()).enumerate() {
            visit(&[address, address + 64, address + 256], address..address + index % 2 * 512);
        }
    },
    prefetch_objects: |_| _ = OBJECT_PREFETCH_COUNT.fetch_add(1, Relaxed),
    access_logger: None,
};

/// Wakes the task of the session that each datagram names, which is the pattern that the prefetcher predicts.
async fn dispatch_datagrams() -> std::io::Result<()> {
    let (socket, wakers) = (bind_socket(), Rc::new(RefCell::new(vec![Waker::noop().clone(); SESSION_COUNT])));
    for (session_index, wakers) in std::iter::repeat_n(wakers.clone(), SESSION_COUNT).enumerate() {
        spawn(poll_fn(move |context| {
            wakers.borrow_mut()[session_index].clone_from(context.waker());
            Poll::<()>::Pending
        }));
    }
    loop {
        let session_index = usize::from_le_bytes(*receive_datagram(&socket).await?.first_chunk().unwrap());
        wakers.borrow()[session_index].wake_by_ref();
    }
}

/// Each datagram has `word_count` copies of its session's index. A short `max_jitter` selects a fine resolution.
fn set_up_sessions(sim: &mut Sim, word_count: usize, max_jitter: Option<Duration>) {
    max_jitter.inspect(|&max_jitter| sim.set_link("*", "*", Link::new().jitter(max_jitter)));
    sim.add_host("server", dispatch_datagrams);
    sim.schedule_fault(ms(300), Fault::restart("server", ms(20)));
    sim.add_client("client", async move {
        for (session_index, socket) in std::iter::repeat_n(Rc::new(bind_socket()), SESSION_COUNT).enumerate() {
            spawn(async move {
                loop {
                    sleep(ms(30 + session_index as u64 % 40)).await;
                    socket.try_send(&session_index.to_le_bytes().repeat(word_count), Some(get_address(0))).unwrap();
                }
            });
        }
        sleep(ms(800)).await;
        OK
    });
}

#[test]
fn hashes_are_equal_with_and_without_prefetching() {
    let logging_scanner = HeapScanner { logs_blocks: || true, ..SCANNER };
    for seed in 0..4 {
        let (scanner, word_count, max_jitter) =
            if seed < 3 { (SCANNER, 1, None) } else { (logging_scanner, 150, Some(ms(1))) };
        let [expected_hash, hash] = [None, Some(scanner)].map(|heap_scanner| {
            let hooks = Hooks { heap_scanner, with_side_heap: Some(|body| body()), ..Hooks::default() };
            let summary = run(RunOptions { seed, hooks, ..RunOptions::default() }, |sim| {
                set_up_sessions(sim, word_count, max_jitter)
            });
            assert_passed(&summary);
            summary.trace_hash
        });
        assert_eq!(hash, expected_hash, "seed {seed}");
        let call_counts = [&SCAN_COUNT, &REFRESH_COUNT, &OBJECT_PREFETCH_COUNT].map(|count| count.swap(0, Relaxed));
        assert!(call_counts.iter().all(|&count| count > 1), "seed {seed} used the scanner only {call_counts:?} times");
    }
}

/// Appends to `data` until it has `length` bytes.
async fn read_until_length(socket: &TcpSocket, data: &mut Vec<u8>, length: usize) {
    while let max_length @ 1.. = length - data.len() {
        let read = poll_fn(|context| {
            socket.poll_read(context, ReceiveMode::Consume, max_length, |part| data.extend_from_slice(part))
        });
        assert_ne!(read.await.unwrap(), 0);
    }
}

/// The lookahead needs many sockets. Short paths schedule packets before its cursor, and long ones beyond its range.
#[test]
fn every_connection_gets_its_own_echo_with_the_tcp_lookahead() {
    const LENGTH: usize = 20_000;
    async fn serve_echo() -> std::io::Result<()> {
        let listener = TcpSocket::new(false)?;
        listener.bind(get_address(0))?;
        listener.listen(SESSION_COUNT as u32)?;
        loop {
            let ((socket, _), mut data) = (poll_fn(|context| listener.poll_accept(context)).await?, Vec::new());
            spawn(async move {
                read_until_length(&socket, &mut data, LENGTH).await;
                assert_eq!(socket.try_write(&[IoSlice::new(&data)]).unwrap(), LENGTH);
            });
        }
    }
    async fn check_echoes(session_indices: Range<usize>) -> std::io::Result<()> {
        let mut sessions = Vec::new();
        for index in session_indices {
            let socket = TcpSocket::new(false)?;
            socket.start_connect(get_address(0))?;
            sessions.push((socket, index.to_le_bytes().repeat(LENGTH / 8)));
        }
        for (socket, request) in &sessions {
            assert_eq!(poll_fn(|context| socket.poll_write(context, &[IoSlice::new(request)])).await?, LENGTH);
        }
        for (socket, request) in sessions {
            let mut response = Vec::new();
            read_until_length(&socket, &mut response, LENGTH).await;
            assert!(response == request);
        }
        OK
    }
    assert_passed(&run_seed(0, |sim| {
        sim.set_link("*", "*", Link::new().latency(ms(0)..=ms(80)).jitter(ms(1)).loss(0.02).duplicate(0.02));
        sim.add_host("server", serve_echo);
        for index in (0..SESSION_COUNT).step_by(30) {
            sim.add_client(format!("client-{index}"), check_echoes(index..index + 30));
        }
    }));
}
