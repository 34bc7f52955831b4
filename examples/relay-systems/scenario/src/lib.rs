//! The hosts, links, faults and liveness check of both relay systems.

#![forbid(unsafe_code)]

mod liveness;

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use relaysim::{FaultProfile, Link, Nat, NatType, Sim};

pub use liveness::{Activities, add_checking_client};

const FAULT_WINDOW_START: Duration = Duration::from_secs(5);
/// The default `max_duration` of a profile whose window has 40 s or more.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(10);
const MAX_ACTIVE_PERIOD: Duration = MAX_FAULT_DURATION.saturating_mul(4);
const QUIET_PERIOD: Duration = MAX_FAULT_DURATION.saturating_mul(2);

/// The value of the parameter `size`. Each size also has a controller and a monitor.
#[derive(Clone, Copy)]
pub struct Size {
    pub origin_count: usize,
    pub relay_count: usize,
    pub edge_count: usize,
    pub user_host_count: usize,
    pub sessions_per_host: usize,
    /// The number of streams or topics.
    pub key_count: u64,
    duration: Duration,
}

impl Size {
    const SMALL: Self = Self {
        origin_count: 2,
        relay_count: 3,
        edge_count: 2,
        user_host_count: 3,
        sessions_per_host: 4,
        key_count: 6,
        duration: Duration::from_secs(65),
    };

    const FULL: Self = Self {
        origin_count: 8,
        relay_count: 24,
        edge_count: 66,
        user_host_count: 100,
        sessions_per_host: 12,
        key_count: 200,
        duration: Duration::from_secs(600),
    };

    pub fn get_session_count(&self) -> usize {
        self.user_host_count * self.sessions_per_host
    }

    pub fn list_session_names(&self) -> Vec<String> {
        (0..self.get_session_count()).map(|id| format!("session {id}")).collect()
    }
}

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "small" => Ok(Self::SMALL),
            "full" => Ok(Self::FULL),
            _ => Err("expected small or full"),
        }
    }
}

pub fn get_size(sim: &Sim) -> Size {
    sim.get_parameter("size").unwrap_or(Size::SMALL)
}

/// One incarnation of a host.
#[derive(Clone, Copy)]
pub struct Process {
    pub host_index: usize,
    pub address: Ipv4Addr,
    /// Starts at 1.
    pub boot_count: u64,
}

/// Adds the hosts `{tier}-0` and up.
pub fn add_tier<F>(sim: &mut Sim, tier: &str, host_count: usize, run_process: impl Fn(Process) -> F + Clone + 'static)
where
    F: Future<Output = io::Result<()>> + 'static,
{
    for host_index in 0..host_count {
        // A host has an address only after it was added.
        let address = Rc::new(Cell::new(Ipv4Addr::UNSPECIFIED));
        let (run_process, host_address, boot_count) = (run_process.clone(), address.clone(), Cell::new(0));
        sim.add_host(format!("{tier}-{host_index}"), move || {
            boot_count.update(|count| count + 1);
            run_process(Process { host_index, address: host_address.get(), boot_count: boot_count.get() })
        });
        address.set(get_address(sim, tier, host_index));
    }
}

pub fn get_address(sim: &Sim, tier: &str, host_index: usize) -> Ipv4Addr {
    match sim.get_host_address(&format!("{tier}-{host_index}")) {
        IpAddr::V4(address) => address,
        IpAddr::V6(address) => unreachable!("the primary address {address} is not IPv4"),
    }
}

/// Sets the links, puts each user host behind a NAT, and generates faults for every host but the monitor.
pub fn configure_environment(sim: &mut Sim, size: &Size) {
    let ms = Duration::from_millis;
    sim.virtualize_std_clocks();
    sim.deliver_packets_across_restarts();
    sim.set_timeout(size.duration + Duration::from_secs(5));
    sim.set_link("*", "*", Link::new().latency(ms(2)..=ms(30)).jitter(ms(2)).loss(0.001));
    sim.set_link("user-*", "*", Link::new().latency(ms(5)..=ms(40)).jitter(ms(5)).loss(0.01).reorder(0.01, ms(30)));
    for index in 0..size.user_host_count {
        sim.add_nat(format!("user-{index}"), Nat::new(NatType::PortRestricted));
    }

    let profile = FaultProfile::new("*,!monitor").window(FAULT_WINDOW_START..=size.duration - QUIET_PERIOD);
    sim.generate_faults(match (sim.get_parameter("sparse").unwrap_or(false), sim.get_parameter("burst_count")) {
        (false, None) => profile,
        (true, None) => profile.burst_count(1..=4),
        (false, Some(count)) => profile.burst_count(count..=count),
        (true, Some(_)) => panic!("the parameters sparse and burst_count are mutually exclusive"),
    });
}

/// Maps a uniform `random_value` to `0..count`, with a probability of about `1 / (index + 1)` times a constant.
pub fn select_zipf_index(random_value: u64, count: u64) -> u64 {
    let fraction = random_value as f64 / u64::MAX as f64;
    (((count + 1) as f64).powf(fraction) as u64).min(count) - 1
}
