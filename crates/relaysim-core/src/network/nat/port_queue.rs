//! The public ports of a gateway that has few free ones, in the order in which they become free.

use std::collections::BTreeSet;

pub(super) const MIN_PUBLIC_PORT: u16 = 1024;
/// Odd, so that it permutes the ports. Those that are free at one time are then not taken in ascending order.
const SHUFFLE_FACTOR: u16 = 40_503;

/// It has a lower bound of each port's release time, so a packet that extends a mapping need not update it.
pub(super) struct PortQueue {
    /// By port.
    bounds_ns: Vec<u64>,
    ports: BTreeSet<(u64, u16, u16)>,
}

fn create_entry(bound_ns: u64, port: u16) -> (u64, u16, u16) {
    (bound_ns, port.wrapping_mul(SHUFFLE_FACTOR), port)
}

impl PortQueue {
    pub(super) fn new() -> Self {
        let ports = (MIN_PUBLIC_PORT..=u16::MAX).map(|port| create_entry(0, port)).collect();
        Self { bounds_ns: vec![0; 1 << 16], ports }
    }

    fn set_bound(&mut self, port: u16, bound_ns: u64) {
        let previous_ns = std::mem::replace(&mut self.bounds_ns[usize::from(port)], bound_ns);
        self.ports.remove(&create_entry(previous_ns, port));
        self.ports.insert(create_entry(bound_ns, port));
    }

    /// Follows every change that can make `port` free sooner.
    pub(super) fn reset_bound(&mut self, port: u16) {
        if port >= MIN_PUBLIC_PORT {
            self.set_bound(port, 0);
        }
    }

    /// Returns a port that is free at `now_ns` or, if there is none, the one that will be free first.
    pub(super) fn find_port(&mut self, now_ns: u64, get_release_ns: impl Fn(u16) -> u64) -> u16 {
        loop {
            let &(bound_ns, _, port) = self.ports.first().expect("the port range is not empty");
            let release_ns = get_release_ns(port);
            if release_ns <= bound_ns.max(now_ns) {
                return port;
            }
            self.set_bound(port, release_ns);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn port_is_free_or_the_first_to_be_released() {
        let (mut queue, mut rng, probe_count) = (PortQueue::new(), crate::Rng::from_name(0, "ports"), Cell::new(0));
        let mut releases_ns = vec![0; 1 << 16];
        let mut model = BTreeSet::from_iter((MIN_PUBLIC_PORT..=u16::MAX).map(|port| (0, port)));
        for now_ns in 0..100_000 {
            let port = queue.find_port(now_ns, |port| {
                probe_count.set(probe_count.get() + 1);
                releases_ns[usize::from(port)]
            });
            assert!(releases_ns[usize::from(port)] <= model.first().unwrap().0.max(now_ns));
            for port in [port, rng.draw_between(MIN_PUBLIC_PORT.into(), u16::MAX.into()) as u16] {
                let release_ns = now_ns + 50_000 + rng.draw_below(100_000);
                let previous_ns = std::mem::replace(&mut releases_ns[usize::from(port)], release_ns);
                model.remove(&(previous_ns, port));
                model.insert((release_ns, port));
                if release_ns < previous_ns {
                    queue.reset_bound(port);
                }
            }
        }
        assert!(model.first().unwrap().0 > 100_000 && probe_count.get() < 400_000, "{}", probe_count.get());
    }
}
