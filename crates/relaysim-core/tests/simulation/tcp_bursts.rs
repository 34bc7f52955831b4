//! The segments of a long write travel together, but the trace has the events and the payload of each.

use crate::scenario::{OK, assert_passed, get_address, ms};
use relaysim_core::net::{ReceiveMode, TcpSocket};
use relaysim_core::{Hooks, Link, Observation, RunOptions, run};
use relaysim_model::{EventKind, SegmentHeader, TraceRecord};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::IoSlice;

const SEGMENT_SIZE: usize = 1448;
const LATENCY_MS: u64 = 10;

thread_local! {
    static EVENTS: RefCell<Vec<(TraceRecord, Vec<u8>)>> = const { RefCell::new(Vec::new()) };
}

fn create_stream() -> Vec<u8> {
    (0..50_000_u32).flat_map(u32::to_be_bytes).collect()
}

async fn write_stream() -> std::io::Result<()> {
    let listener = TcpSocket::new(false)?;
    listener.bind(get_address(0))?;
    listener.listen(1)?;
    let (socket, _) = poll_fn(|context| listener.poll_accept(context)).await?;
    let stream = create_stream();
    let (mut remainder, mut lengths) = (&stream[..], [50_000, 3, 2500, 9000, 700].into_iter().cycle());
    while !remainder.is_empty() {
        let data = &remainder[..lengths.next().unwrap().min(remainder.len())];
        let buffers = <[_; 2]>::from(data.split_at(data.len() / 3)).map(IoSlice::new);
        remainder = &remainder[poll_fn(|context| socket.poll_write(context, &buffers)).await?..];
    }
    std::future::pending().await
}

async fn read_stream() -> std::io::Result<()> {
    let (socket, expected, mut data) = (TcpSocket::new(false)?, create_stream(), Vec::<u8>::new());
    socket.start_connect(get_address(0))?;
    while data.len() < expected.len() {
        let read = poll_fn(|context| socket.poll_read(context, ReceiveMode::Consume, 5000, |part| data.extend(part)));
        assert_ne!(read.await?, 0);
    }
    assert!(data == expected);
    OK
}

#[test]
fn each_segment_has_its_own_send_event_payload_and_delivery() {
    let create_observation: Option<fn() -> Observation> = Some(|| {
        let on_event = |_, record, first_part: &[u8], second_part: &[u8]| {
            EVENTS.with_borrow_mut(|events| events.push((record, [first_part, second_part].concat())));
        };
        Observation { on_event: Some(on_event), ..Observation::default() }
    });
    for seed in 0..8 {
        assert_passed(&run(
            RunOptions { seed, hooks: Hooks { create_observation, ..Hooks::default() }, ..RunOptions::default() },
            |sim| {
                let link = Link::new().latency(ms(LATENCY_MS)..=ms(LATENCY_MS)).loss(0.02).reorder(0.05, ms(5));
                sim.set_link("*", "*", link);
                sim.add_host("server", write_stream);
                sim.add_client("client", read_stream());
            },
        ));
        let (stream, mut first_sequence, mut send_times_ns) = (create_stream(), 0, BTreeMap::new());
        let mut delivered_length = 0;
        for (index, (record, payload)) in (0..).zip(EVENTS.take()) {
            let event = record.decode().unwrap();
            match event.kind {
                EventKind::Send { length, .. } => {
                    let (header, data) = SegmentHeader::decode(&payload).unwrap();
                    assert!(payload.len() == length.into() && data.len() <= SEGMENT_SIZE, "event {index}");
                    if header.has_flag(SegmentHeader::SYN) && header.has_flag(SegmentHeader::ACK) {
                        first_sequence = header.sequence + 1;
                    }
                    assert!(data.is_empty() || stream[(header.sequence - first_sequence) as usize..].starts_with(data));
                    send_times_ns.insert(index, (event.time_ns, data.len()));
                }
                EventKind::Delivery { send_index, .. } => {
                    let (sent_ns, length) = send_times_ns.remove(&send_index).expect("a segment is delivered once");
                    assert!(event.time_ns >= sent_ns + LATENCY_MS * 1_000_000, "event {index} is early");
                    delivered_length += length;
                }
                EventKind::Drop { send_index, .. } => assert!(send_times_ns.remove(&send_index).is_some()),
                _ => {}
            }
        }
        assert!(delivered_length >= stream.len(), "seed {seed} delivered only {delivered_length} bytes");
    }
}
