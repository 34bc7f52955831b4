//! Faults drawn from the seed.

use crate::Rng;
use crate::world::World;
use relaysim_format::{Fault, ScheduledFault};
use std::time::Duration;

/// Generates clusters of overlapping faults on the hosts that match a pattern.
///
/// Faults start and end in the first half of the run's timeout, so that recovery can be checked.
#[derive(Clone, Debug)]
pub struct FaultProfile {
    hosts: String,
}

impl FaultProfile {
    /// Creates a profile for the hosts that match `hosts`. Clients among them are not restarted.
    pub fn new(hosts: impl Into<String>) -> Self {
        Self { hosts: hosts.into() }
    }

    pub(crate) fn generate_faults(
        &self,
        world: &World,
        timeout: Duration,
        mut rng: Rng,
    ) -> Result<Vec<ScheduledFault>, String> {
        let hosts = world.match_hosts(&self.hosts)?;
        let max_duration = (timeout / 8).min(Duration::from_secs(10));
        let mut faults = Vec::new();
        for _ in 0..rng.draw_between(1, 6) {
            let host = world.host(hosts[rng.draw_below(hosts.len() as u64) as usize]);
            let cluster_start = draw_milliseconds(&mut rng, timeout / 2 - 2 * max_duration);
            for _ in 0..rng.draw_between(1, 3) {
                let at = cluster_start + draw_milliseconds(&mut rng, max_duration / 4);
                let duration = draw_milliseconds(&mut rng, max_duration);
                let fault = match rng.draw_below(if host.is_client { 2 } else { 4 }) {
                    0 => Fault::loss(&host.name, rng.draw_between(5, 50) as f64 / 100.0, duration),
                    1 => Fault::isolate(&host.name, duration),
                    _ => Fault::restart(&host.name, duration),
                };
                faults.push(ScheduledFault { at, fault });
            }
        }
        Ok(faults)
    }
}

/// Whole milliseconds keep a saved schedule readable.
fn draw_milliseconds(rng: &mut Rng, maximum: Duration) -> Duration {
    Duration::from_millis(rng.draw_duration(Duration::ZERO..=maximum).as_millis() as u64)
}
