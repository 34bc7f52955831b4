//! The simulated Redis server on loopback, beside the real one. examples/stream-leases runs it in a simulation.

mod clients;
mod differential;
mod servers;
