//! Decides which faults start and end, and when. `run` applies them to the network and the hosts.
//!
//! A profile plans bursts during set-up. A fault joins the schedule when it starts, because only then are its hosts
//! and time known. All state here is on the side heap, so a run with its own saved schedule has the same addresses.

mod automatic_trigger;
mod availability;
mod budget;
mod burst;
mod context;
mod declarations;
mod degradation;
mod distribution;
mod edge_guard;
mod expectation;
mod generator;
mod injector;
mod intensity;
mod kinds;
mod mix;
mod observation;
mod plan;
mod profile;
mod start_window;
mod statistics;
mod trigger;
mod trigger_table;

pub(crate) use context::{FaultContext, Topology};
pub(crate) use declarations::FaultDeclarations;
pub(crate) use edge_guard::has_edge_hits;
pub(crate) use injector::{FaultInjector, Transition};
pub(crate) use observation::FaultObservation;
pub use profile::FaultProfile;
pub(crate) use trigger_table::EventKey;
