//! Preemption points: the locks and atomic operations in the source of the workspace. See journal/preemption.md.
//!
//! A point decrements the countdown of its site, and calls the simulator only when that expires. A site is identified by its
//! position in the source, so every kind of build makes the same calls.
#![allow(unsafe_code)]

use core::cell::Cell;
use core::panic::Location;
use core::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};

/// The number of countdowns for the sites of a process. Sites with equal hashes share one.
const SITE_COUNT: usize = 1024;
/// The number of countdowns of a process. The last one is that of loop iterations.
pub const COUNTDOWN_COUNT: usize = SITE_COUNT + 1;
/// The distance between two countdowns of a process. Those of one site in many processes share a cache line.
pub const COUNTDOWN_STRIDE: usize = 32;

/// What the simulator does at a preemption point.
#[derive(Clone, Copy)]
pub struct Handlers {
    /// Receives the index of an expired countdown, which is now 0, its site, and the address of the lock or atomic.
    pub handle_point: fn(usize, &'static Location<'static>, usize),
    /// Called in each iteration of a spin loop.
    pub handle_spin: fn(),
    /// Receives the site of each lock and atomic read of a dependency, while [`HAS_PREEMPTED_THREAD`] is set.
    pub handle_dependency_read: fn(&'static Location<'static>),
}

struct State {
    handlers: Cell<Option<Handlers>>,
    /// The countdowns of code that is never preempted.
    idle_countdowns: [Cell<u16>; COUNTDOWN_COUNT * COUNTDOWN_STRIDE],
}

// SAFETY: only a simulation build has preemption points, and its guard allows no second thread.
unsafe impl Sync for State {}

static STATE: State = State { handlers: Cell::new(None), idle_countdowns: [const { Cell::new(0) }; _] };
static COUNTDOWNS: AtomicPtr<u16> = AtomicPtr::new(get_idle_countdowns());
/// Whether a loop can be waiting for a preempted thread. The simulator sets it.
pub static HAS_PREEMPTED_THREAD: AtomicBool = AtomicBool::new(false);

/// Returns the countdowns with which no point calls the simulator.
pub const fn get_idle_countdowns() -> *mut u16 {
    STATE.idle_countdowns.as_ptr().cast_mut().cast()
}

/// Returns the variable that selects the countdowns of the running process.
///
/// # Safety
/// The process must have one thread. Each value that the caller stores must point to [`COUNTDOWN_COUNT`] writable countdowns,
/// which are [`COUNTDOWN_STRIDE`] apart.
pub unsafe fn install_handlers(handlers: Handlers) -> &'static AtomicPtr<u16> {
    STATE.handlers.set(Some(handlers));
    &COUNTDOWNS
}

/// While it lives, no point counts or preempts.
pub struct PreemptionPause(AtomicPtr<u16>);

impl PreemptionPause {
    /// Starts a pause, during which the running process must not change.
    #[inline]
    pub fn start() -> Self {
        Self(COUNTDOWNS.swap(get_idle_countdowns(), Relaxed).into())
    }
}

impl Drop for PreemptionPause {
    #[inline]
    fn drop(&mut self) {
        COUNTDOWNS.store(*self.0.get_mut(), Relaxed);
    }
}

/// Whether `site` is in a member of the workspace, whose paths are relative. It is a constant after inlining.
#[inline(always)]
pub fn is_workspace_site(site: &Location<'_>) -> bool {
    !matches!(site.file().as_bytes(), [b'/', ..])
}

/// Whether `site` is in the simulator or a logging facade, whose paths the build starts with two slashes.
#[inline(always)]
fn is_simulator_site(site: &Location<'_>) -> bool {
    matches!(site.file().as_bytes(), [b'/', b'/', ..])
}

/// Precedes the acquisition of the lock at `address`.
#[inline(always)]
#[track_caller]
pub fn reach_point(address: usize) {
    reach_atomic_point(address, true);
}

/// Precedes an operation on the atomic at `address`. A loop can wait only with one that `is_read`.
#[inline(always)]
#[track_caller]
pub fn reach_atomic_point(address: usize, is_read: bool) {
    let site = Location::caller();
    if is_workspace_site(site) {
        let key = site.line() ^ site.column() << 16 ^ (site.file().len() as u32) << 24;
        count_point((key.wrapping_mul(0x9e37_79b1) >> (u32::BITS - SITE_COUNT.ilog2())) as usize, site, address);
    } else if is_read && !is_simulator_site(site) && HAS_PREEMPTED_THREAD.load(Relaxed) {
        report_dependency_read(site);
    }
}

#[cold]
#[inline(never)]
extern "C" fn report_dependency_read(site: &'static Location<'static>) {
    find_handlers().inspect(|handlers| (handlers.handle_dependency_read)(site));
}

/// Returns `None` during a [`PreemptionPause`].
#[inline(always)]
fn find_handlers() -> Option<Handlers> {
    STATE.handlers.get().filter(|_| COUNTDOWNS.load(Relaxed) != get_idle_countdowns())
}

/// Counts an iteration of a loop, or a call of a closure. The build inserts the calls for `Sim::set_iteration_cost`.
#[inline(always)]
pub fn count_iteration() {
    decrement_countdown(SITE_COUNT, Location::caller(), 0);
}

/// Only link-time optimization inlines it, so that its branch gets no edge guard.
fn count_point(index: usize, site: &'static Location<'static>, address: usize) {
    decrement_countdown(index, site, address);
}

#[inline(always)]
fn decrement_countdown(index: usize, site: &'static Location<'static>, address: usize) {
    // SAFETY: the contract of `install_handlers` holds, and `index` is below `COUNTDOWN_COUNT`.
    let countdown = unsafe { &*COUNTDOWNS.load(Relaxed).add(index * COUNTDOWN_STRIDE).cast::<Cell<u16>>() };
    let (count, has_expired) = countdown.get().overflowing_sub(1);
    countdown.set(count);
    if has_expired {
        handle_expiry(index, site, address);
    }
}

#[cold]
#[inline(never)]
extern "C" fn handle_expiry(index: usize, site: &'static Location<'static>, address: usize) {
    if let Some(handlers) = find_handlers() {
        // SAFETY: as in `decrement_countdown`.
        unsafe { COUNTDOWNS.load(Relaxed).add(index * COUNTDOWN_STRIDE).write(0) };
        (handlers.handle_point)(index, site, address);
    }
}

/// As in core. It lets a preempted thread continue, which may hold the lock that the caller waits for.
#[inline(always)]
pub fn spin_loop() {
    if HAS_PREEMPTED_THREAD.load(Relaxed) {
        report_spin();
    }
}

#[cold]
#[inline(never)]
fn report_spin() {
    find_handlers().inspect(|handlers| (handlers.handle_spin)());
}
