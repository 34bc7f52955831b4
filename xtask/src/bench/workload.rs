//! The workloads in `benchmarks/workloads`, and the settings with which each backend runs them.

use clap::ValueEnum;
use serde::Serialize;
use strum::Display;

use super::backend::{Allocator, Backend};

#[derive(Clone, Copy, Debug, Display, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Workload {
    Nightly,
    Media,
    Timers,
    Idle,
    Tcp,
    TcpBulk,
    Video,
    Sockets,
    Framed,
    Restart,
    Quic,
}

use Workload::*;

impl Workload {
    /// Returns the test target of `benchmarks/relaysim` that contains the workload.
    pub fn get_test_target(self) -> &'static str {
        match self {
            Nightly | Media | Timers | Idle | Video | Sockets | Restart => "udp",
            Tcp | TcpBulk | Framed => "tcp",
            Quic => "quic",
        }
    }

    pub fn is_supported_by(self, backend: Backend) -> bool {
        match backend {
            Backend::Relaysim | Backend::TurmoilNet => true,
            Backend::Madsim | Backend::Turmoil => matches!(self, Nightly | Media | Timers | Idle | Tcp | TcpBulk),
            Backend::Bach => matches!(self, Nightly | Media | Timers | Idle),
        }
    }

    pub fn get_operation_name(self) -> &'static str {
        match self {
            Nightly | Media | Idle | Video | Sockets | Restart => "delivery",
            Timers => "timer",
            Tcp | TcpBulk | Framed => "round_trip",
            Quic => "frame",
        }
    }

    /// A workload with a fixed operation rate asserts its total at the end of the run.
    pub fn count_operations(self, run_length: u64, delivery_count: u64) -> u64 {
        match self {
            Nightly | Media | Idle | Video | Sockets | Restart => delivery_count,
            Timers => run_length * 1_000_000,
            Tcp | TcpBulk => run_length * 16 * 500,
            Framed => run_length * (400 * 50 + 19_600 * 5),
            Quic => run_length * 25 * 2_000,
        }
    }

    /// Returns a run length that takes `backend` much longer than the fixed cost of a run.
    pub fn get_default_run_length(self, backend: Backend) -> u64 {
        match (self, backend) {
            (Nightly | Media | Idle, Backend::Turmoil) => 1,
            (Nightly, Backend::Madsim | Backend::Bach) => 4,
            (Media, Backend::Madsim | Backend::Bach) => 2,
            (Nightly, _) => 20,
            (Media, _) => 10,
            (Timers, Backend::Madsim | Backend::Bach) => 5,
            (Timers, _) => 30,
            (Idle, Backend::TurmoilNet) => 600,
            (Idle, _) => 10_000,
            (Tcp, _) => 200,
            (TcpBulk, _) => 20,
            (Video | Sockets | Framed | Quic, _) => 10,
            (Restart, _) => 40,
        }
    }

    /// Returns a peer's faster allocator, where they differ (journal/benchmark-harness.md). relaysim has its own.
    pub fn get_best_allocator(self, backend: Backend) -> Option<Allocator> {
        match (self, backend) {
            (_, Backend::Relaysim) => None,
            (Nightly | Tcp, Backend::Madsim) | (Timers, Backend::Bach) => Some(Allocator::Mimalloc),
            (_, Backend::Madsim | Backend::Bach) => Some(Allocator::System),
            (_, Backend::TurmoilNet | Backend::Turmoil) => Some(Allocator::Mimalloc),
        }
    }
}
