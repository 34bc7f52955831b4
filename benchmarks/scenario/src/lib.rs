//! Backend-independent description and checks of a benchmark run.
//!
//! A workload builds a [`Scenario`]; a backend's adapter runs it.

#![forbid(unsafe_code)]

pub mod counters;
pub mod flow;
pub mod packet;
pub mod rng;
pub mod topology;

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1_000_000_000;
pub const PORT: u16 = 9000;

/// Every socket with a fixed port is bound before this virtual time.
pub const TRAFFIC_START_NS: u64 = 50 * MILLISECOND;
/// The run length counts from this virtual time.
pub const WINDOW_START_NS: u64 = 500 * MILLISECOND;

pub const LOSSY_LATENCY_NS: Range<u64> = 5 * MILLISECOND..40 * MILLISECOND;
pub const LOSS_PROBABILITY: f64 = 0.01;
pub const DELIVERY_PROBABILITY: f64 = 1.0 - LOSS_PROBABILITY;
pub const LOSSLESS_LATENCY: Duration = Duration::from_millis(1);

/// The link between every pair of hosts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkModel {
    /// Each packet draws its latency from [`LOSSY_LATENCY_NS`] and is lost with [`LOSS_PROBABILITY`].
    Lossy,
    /// Each packet takes [`LOSSLESS_LATENCY`].
    Lossless,
}

pub type HostFuture = Pin<Box<dyn Future<Output = ()>>>;

/// Builds a workload's scenario from the run length in virtual seconds.
pub type BuildScenario = fn(u64) -> Scenario;

pub struct Scenario {
    pub host_count: u8,
    pub link_model: LinkModel,
    /// Virtual time ranges in which host 0 is down. If `Some`, host 0 never completes.
    pub outages: Option<Vec<Range<Duration>>>,
    /// Returns the main task of the host with the given index. The run ends when all of them have completed.
    pub run_host: Rc<dyn Fn(u8) -> HostFuture>,
    /// Panics unless the counters have the expected values. The adapter calls it at the end of the run.
    pub verify_counters: Box<dyn Fn()>,
}

impl Scenario {
    pub fn new<F: Future<Output = ()> + 'static>(
        host_count: u8,
        link_model: LinkModel,
        run_host: impl Fn(u8) -> F + 'static,
        verify_counters: impl Fn() + 'static,
    ) -> Self {
        Self {
            host_count,
            link_model,
            outages: None,
            run_host: Rc::new(move |host| Box::pin(run_host(host))),
            verify_counters: Box::new(verify_counters),
        }
    }
}

/// Address of `host` on the simulated network. It must never be passed to an operating system socket.
#[inline]
pub fn get_host_address(host: u8) -> SocketAddr {
    SocketAddr::new(Ipv4Addr::new(10, 0, 0, host + 1).into(), PORT)
}

pub fn get_wildcard_address(port: u16) -> SocketAddr {
    SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), port)
}
