//! Figures that a run reports with its verdict.

use crate::outcome::reject_usage;
use crate::world::{World, try_with_world};
use std::panic::Location;

/// Every verdict has the distributions of its run, so their number and the length of their names are limited.
const MAX_NAME_COUNT: usize = 64;
const MAX_NAME_LENGTH: usize = 256;

/// Adds `value` to the distribution `name`. It does not affect the trace, and outside a simulation it does nothing.
///
/// A campaign's report has the distribution over all seeds, its change since the previous campaign, and the seeds with
/// the highest and lowest values. A run can use 64 names, with any number of values.
///
/// ```
/// # use relaysim_core::record_value;
/// record_value("stall_ms", 120.0);
/// ```
#[track_caller]
pub fn record_value(name: &str, value: f64) {
    if try_with_world(|world| world.with_side_heap(|world| add_value(world, name, value))) == Some(false) {
        let limits = format!("at most {MAX_NAME_COUNT} names of 1 to {MAX_NAME_LENGTH} bytes");
        reject_usage(Location::caller(), format!("cannot record a value of {name:?}: a run can have {limits}"));
    }
}

/// Returns whether `name` is within the limits.
fn add_value(world: &mut World, name: &str, value: f64) -> bool {
    if world.get_live_host().is_none() {
        return true;
    }
    if !world.values.contains_key(name) {
        if world.values.len() == MAX_NAME_COUNT || !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
            return false;
        }
        world.values.insert(name.to_owned(), Default::default());
    }
    if !world.defer_observation(name, Some(value)) {
        let distribution = world.values.get_mut(name).expect("the name was inserted");
        match world.timeline.trace.observation.records_fine_buckets {
            true => distribution.add_precise_value(value),
            false => distribution.add_value(value),
        }
    }
    true
}
