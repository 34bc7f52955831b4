//! What the set-up function of a sharded run may share between hosts.

use super::Sim;
use crate::world::with_world;
use std::any::Any;

/// Holds a clone of a constant, and returns another.
pub(super) type ConstantCloner = Box<dyn Fn() -> Box<dyn Any>>;

/// Constants of a test that runs with `--shards`.
///
/// ```
/// # use {relaysim_core::Sim, std::{io, sync::Arc}};
/// # fn set_up(sim: &mut Sim) {
/// # async fn run_relay(_: Arc<str>) -> io::Result<()> { Ok(()) }
/// let configuration = Arc::<str>::from("port = 7000");
/// sim.share_constant(&configuration);
/// for index in 0..40 {
///     let configuration = configuration.clone();
///     sim.add_host(format!("relay-{index}"), move || run_relay(configuration.clone()));
/// }
/// # }
/// ```
impl Sim {
    /// Lets hosts of different shards clone and drop `value`: an `Arc`, `Rc` or `Bytes`, or a struct or collection of them.
    ///
    /// It exempts exactly the reference counts that `value.clone()` raises. A write to the data behind them is still a
    /// conflict, and an `Arc` inside that data needs its own call if hosts clone it. The data is never dropped, and its
    /// `strong_count` depends on the number of shards.
    pub fn share_constant<T: Clone + 'static>(&self, value: &T) {
        let value = value.clone();
        self.constants.borrow_mut().push(Box::new(move || Box::new(value.clone())));
    }

    /// Calls the test's set-up function. A sharded run watches the blocks that it allocates.
    pub(crate) fn call_set_up(&mut self, set_up: impl FnOnce(&mut Self)) {
        let detector = with_world(|world| world.hooks.shared_state);
        detector.inspect(|detector| _ = detector.set_tracking(true));
        set_up(self);
        detector.inspect(|detector| _ = detector.set_tracking(false));
        // No count may reach 0 in one shard while another has a clone. `Clone` is called equally often for any shard count.
        let (constants, clones) = (&*self.constants.take().leak(), std::cell::Cell::new(Vec::new()));
        let mut clone_constants = || clones.set(constants.iter().map(|clone_constant| clone_constant()).collect());
        match detector {
            Some(detector) => detector.find_reference_counts(&mut clone_constants, &mut || drop(clones.take())),
            None => clone_constants(),
        }
    }
}

/// Calls `allocate`, whose blocks only one host can reach, or which the simulator divides among hosts.
pub(super) fn allocate_unshared<T>(allocate: impl FnOnce() -> T) -> T {
    let detector = crate::world::with_idle_world(|world| world.hooks.shared_state).flatten();
    let was_tracking = detector.is_some_and(|detector| detector.set_tracking(false));
    let output = allocate();
    detector.inspect(|detector| _ = detector.set_tracking(was_tracking));
    output
}
