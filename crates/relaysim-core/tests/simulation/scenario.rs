//! Building blocks of test scenarios, and accessors for their summaries.

use relaysim_core::net::{ReceiveMode, UdpSocket};
use relaysim_core::time::{Timer, get_monotonic_ns};
use relaysim_core::{RunOptions, Sim, run};
use relaysim_model::{DropReason, EventKind, Failure, RunResult, RunSummary};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

pub const OK: io::Result<()> = Ok(());
pub const PORT: u16 = 7000;

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn run_seed(seed: u64, set_up: impl FnOnce(&mut Sim)) -> RunSummary {
    run(RunOptions { seed, ..RunOptions::default() }, set_up)
}

pub fn run_client(seed: u64, main: impl Future<Output = io::Result<()>> + 'static) -> RunSummary {
    run_seed(seed, |sim| sim.add_client("client", main))
}

#[track_caller]
pub fn assert_passed(summary: &RunSummary) {
    assert_eq!(summary.result, RunResult::Passed);
}

#[track_caller]
pub fn get_failure(summary: &RunSummary) -> &Failure {
    match &summary.result {
        RunResult::Failed(failure) => failure,
        result => panic!("expected a failure, got {result:?}"),
    }
}

pub fn count_drops(summary: &RunSummary, expected_reason: DropReason) -> usize {
    assert_eq!(summary.trace.final_start_index, 0, "the trace is incomplete");
    let events = summary.trace.final_records.iter().map(|record| record.decode().unwrap().kind);
    events.filter(|kind| matches!(kind, EventKind::Drop { reason, .. } if *reason == expected_reason)).count()
}

pub fn create_timer(duration: Duration) -> Timer {
    Timer::new(get_monotonic_ns() + duration.as_nanos() as u64)
}

pub async fn sleep(duration: Duration) {
    let mut timer = create_timer(duration);
    poll_fn(|context| timer.poll_elapsed(context)).await;
}

/// The address of `PORT` on the host that was added at `host_index`.
pub fn get_address(host_index: u8) -> SocketAddr {
    ([10, 0, 0, host_index + 1], PORT).into()
}

pub fn bind_socket() -> UdpSocket {
    UdpSocket::bind(([0, 0, 0, 0], PORT).into()).unwrap()
}

pub async fn receive_datagram(socket: &UdpSocket) -> io::Result<Vec<u8>> {
    poll_fn(|context| socket.poll_receive(context, ReceiveMode::Consume, |payload, _| payload.to_vec())).await
}
