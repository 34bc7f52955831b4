//! The interface of a test: set-up, and what its checks call during the run.

mod call_overrides;
mod constant;
mod cpu;
mod crypto;
mod files;
mod host_state;
mod inspection;
mod invariant;
mod marker;
mod memory_limit;
mod monitor;
mod network;
mod program;
mod recorded_value;
mod static_reference;
mod statics;

pub use call_overrides::{find_call_error, is_socket_option_ignored};
pub use cpu::consume_cpu;
pub use host_state::HostState;
pub use inspection::with_host;
pub(crate) use invariant::{
    check_host, check_invariants, describe_wrong_copy, list_repetitions, repeat_final_checks, start_repetition,
};
pub use marker::{get_watched_verbosity, has_span_markers, observe_log_message, observe_span, reach_marker};
pub(crate) use memory_limit::{enforce_memory_limit, find_final_memory_excess};
pub(crate) use monitor::deliver_value;
pub use monitor::{Monitor, ValueSource};
pub use program::{Program, ProgramEntry, exit_program};
pub use recorded_value::record_value;

use crate::duration::to_nanoseconds;
use crate::executor::BoxedFuture;
use crate::fault::{FaultDeclarations, FaultProfile};
use crate::host::{Host, MainFactory};
use crate::outcome::{end_run, reject_usage};
use crate::rng::Rng;
use crate::task::call_process_main;
use crate::world::with_world;
use constant::{ConstantCloner, allocate_unshared};
use network::SetUpStep;
use relaysim_model::{Fault, FaultSchedule, HostId, RunResult, ScheduledFault, Trigger};
use statics::Declaration;
use std::cell::{Cell, RefCell, UnsafeCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Debug, Display};
use std::panic::Location;
use std::rc::Rc;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Describes the hosts, links and faults of a run. The order of calls matters only where a method says so.
///
/// ```
/// # use {relaysim_core::{FaultProfile, Link}, std::{io, time::Duration}};
/// # fn set_up(sim: &mut relaysim_core::Sim) {
/// # async fn run_server() -> io::Result<()> { Ok(()) }
/// # async fn run_client() -> io::Result<()> { Ok(()) }
/// sim.add_host("server", run_server);
/// sim.add_client("client", run_client());
/// sim.set_link("*", "*", Link::new().loss(sim.get_parameter("loss").unwrap_or(0.01)));
/// sim.generate_faults(FaultProfile::new("server").window(Duration::ZERO..=Duration::from_secs(10)));
/// # }
/// ```
pub struct Sim {
    parameters: BTreeMap<String, String>,
    read_parameters: RefCell<BTreeSet<String>>,
    timeout: Duration,
    deferred_steps: Vec<SetUpStep>,
    fault_declarations: FaultDeclarations,
    static_declarations: Vec<Declaration>,
    constants: RefCell<Vec<ConstantCloner>>,
    programs: &'static [ProgramEntry],
    /// By host name.
    program_versions: BTreeMap<String, program::ProgramVersions>,
}

/// Settings, hosts and scheduled faults.
///
/// ```
/// # use {relaysim_core::Sim, std::time::Duration};
/// # fn set_up(sim: &mut Sim, secs: fn(u64) -> Duration) {
/// # use relaysim_model::{Fault, Trigger};
/// # fn run_relay() -> std::io::Result<()> { Ok(()) }
/// sim.set_timeout(secs(120));
/// sim.set_resolution(Duration::from_micros(100));
/// sim.set_livelock_poll_limit(10_000_000);
/// if sim.seed() % 2 == 0 { sim.virtualize_std() } else { sim.virtualize_std_clocks() }
/// sim.set_wall_clock(std::time::UNIX_EPOCH + secs(1_800_000_000));
/// sim.set_uptime(secs(30 * 86_400));
/// sim.add_process("edge-0", run_relay);
/// sim.allow_task_panics("edge-*");
///
/// let restart_time = sim.create_rng("restart").draw_duration(secs(10)..=secs(20));
/// sim.schedule_fault(restart_time, Fault::restart("edge-0", secs(2)));
/// let trigger = Trigger::log("reconnect started");
/// sim.allow_unmatched_trigger(&trigger);
/// sim.schedule_fault_after(trigger, Duration::ZERO, Fault::isolate("edge-0", secs(1)));
/// # }
/// ```
impl Sim {
    pub(crate) fn new(parameters: BTreeMap<String, String>, programs: &'static [ProgramEntry]) -> Self {
        Self {
            parameters,
            read_parameters: RefCell::default(),
            timeout: Duration::from_secs(600),
            deferred_steps: Vec::new(),
            fault_declarations: FaultDeclarations::default(),
            static_declarations: Vec::new(),
            constants: RefCell::default(),
            programs,
            program_versions: BTreeMap::new(),
        }
    }

    /// The seed of this run.
    pub fn seed(&self) -> u64 {
        with_world(|world| world.seed)
    }

    /// Creates a random stream that depends only on the seed and `name`.
    pub fn create_rng(&self, name: &str) -> Rng {
        Rng::from_name(self.seed(), &format!("test/{name}"))
    }

    /// Returns the value of `--parameter NAME=VALUE`. A value that does not parse is a usage error.
    #[track_caller]
    pub fn get_parameter<T: FromStr<Err: Display>>(&self, name: &str) -> Option<T> {
        self.read_parameters.borrow_mut().insert(name.to_owned());
        let text = self.parameters.get(name)?;
        match text.parse() {
            Ok(value) => Some(value),
            Err(error) => reject_usage(
                Location::caller(),
                format!("parameter {name}={text:?} is not a valid {}: {error}", std::any::type_name::<T>()),
            ),
        }
    }

    /// Sets the virtual time by which every client must have returned. The default is 10 minutes.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Sets the granularity of event times, from 1 ns to the default of 1 ms. A link with a shorter latency lowers it.
    #[track_caller]
    pub fn set_resolution(&mut self, resolution: Duration) {
        if resolution.is_zero() || resolution > Duration::from_millis(1) {
            reject_usage(Location::caller(), format!("resolution {resolution:?} is not between 1ns and 1ms"));
        }
        with_world(|world| world.timeline.clock.resolution_ns = to_nanoseconds(resolution));
    }

    /// Sets how many polls at one instant, beyond 100 per task, are a livelock. The default is 1,000,000.
    pub fn set_livelock_poll_limit(&mut self, poll_count: u64) {
        with_world(|world| world.executor.livelock_poll_limit = poll_count);
    }

    /// Makes `std::time::Instant` and `SystemTime` read the current host's virtual clocks instead of ending the run.
    pub fn virtualize_std_clocks(&mut self) {
        with_world(|world| world.timeline.has_virtual_std_clocks = true);
    }

    /// Simulates std's clocks, sockets, name lookup, threads and files, and the descriptors of mio and the `libc` crate.
    ///
    /// Without this call, each of them ends the run. With it, whatever is not simulated still does.
    pub fn virtualize_std(&mut self) {
        self.virtualize_std_clocks();
        with_world(|world| world.timeline.is_std_virtualized = true);
    }

    /// Sets the wall clock of every host at virtual time 0. The default is 2027-01-01T00:00:00Z.
    #[track_caller]
    pub fn set_wall_clock(&mut self, time: SystemTime) {
        let time_ns = time.duration_since(UNIX_EPOCH).ok().and_then(|time| i64::try_from(time.as_nanos()).ok());
        let Some(time_ns) = time_ns else {
            reject_usage(Location::caller(), format!("wall clock {time:?} is not between 1970 and 2262-04-11"))
        };
        with_world(|world| world.timeline.wall_start_ns = time_ns);
    }

    /// Sets the monotonic clock of every host at virtual time 0, up to 100 years. Call it before any clock is read.
    ///
    /// By default it is drawn from the seed, and is often just below a wrap of 32 bits of milliseconds or microseconds.
    #[track_caller]
    pub fn set_uptime(&mut self, uptime: Duration) {
        if uptime > Duration::from_hours(100 * 365 * 24) {
            reject_usage(Location::caller(), format!("uptime {uptime:?} exceeds the limit of 100 years"));
        }
        with_world(|world| world.timeline.start_uptime_ns = uptime.as_nanos() as u64);
    }

    /// Lets the spawned tasks, blocking calls and threads of the hosts that match `hosts` panic without failing the run.
    ///
    /// As in production, the `JoinHandle` gets the panic. A panic of the host's entry point still fails the run.
    #[track_caller]
    pub fn allow_task_panics(&mut self, hosts: impl Into<String>) {
        let hosts = hosts.into();
        self.defer_step(move |world| {
            for host in world.network.hosts.match_hosts(&hosts)? {
                world.hosts.get_host_mut(host).allows_task_panics = true;
            }
            Ok(())
        });
    }

    /// Adds a host. `create_main` is called for each incarnation.
    ///
    /// When the future returns `Ok`, the process exits and its tasks are dropped. An error fails the run.
    #[track_caller]
    pub fn add_host<F, E>(&mut self, name: impl Into<String>, create_main: impl FnMut() -> F + 'static)
    where
        F: Future<Output = Result<(), E>> + 'static,
        E: Debug,
    {
        // A `RefCell` would stay borrowed after the kill of an incarnation that blocks inside the call.
        let create_main = UnsafeCell::new(create_main);
        // SAFETY: each incarnation makes one call, and the frames of a killed incarnation never resume.
        #[expect(unsafe_code)]
        let create_main = move || erase_main(unsafe { (*create_main.get())() });
        define_host(name.into(), false, create_main);
    }

    /// Adds a host whose entry point is a synchronous function, such as one with `#[tokio::main]`.
    ///
    /// `main` is called for each incarnation. When it returns `Ok`, the process exits. An error fails the run.
    #[track_caller]
    pub fn add_process<E: std::fmt::Debug>(
        &mut self,
        name: impl Into<String>,
        main: impl Fn() -> Result<(), E> + 'static,
    ) {
        let main = allocate_unshared(|| Rc::new(main));
        self.add_host(name, move || {
            let main = main.clone();
            async move { call_process_main(|| main()) }
        });
    }

    /// Adds a host that runs `main` once. The run passes when every client has returned `Ok`.
    #[track_caller]
    pub fn add_client<E: Debug>(
        &mut self,
        name: impl Into<String>,
        main: impl Future<Output = Result<(), E>> + 'static,
    ) {
        let client_type = (std::any::Any::type_id(&main), Location::caller());
        let main = Cell::new(Some(allocate_unshared(|| erase_main(main))));
        define_host(name.into(), true, move || {
            with_world(|world| world.hooks.isolation).inspect(|isolation| isolation.set_client_type(client_type));
            main.take().expect("a client starts once")
        });
    }

    /// Starts `fault` at virtual time `at`.
    #[track_caller]
    pub fn schedule_fault(&mut self, at: Duration, fault: Fault) {
        self.declare_fault(ScheduledFault { at, fault, trigger: None });
    }

    /// Starts `fault` at `delay` after the event that `trigger` selects.
    ///
    /// With a `delay` of zero, it starts when the poll that caused the event returns, before any other task runs.
    #[track_caller]
    pub fn schedule_fault_after(&mut self, trigger: Trigger, delay: Duration, fault: Fault) {
        let trigger = Some(Trigger { delay, ..trigger });
        self.declare_fault(ScheduledFault { at: Duration::ZERO, fault, trigger });
    }

    #[track_caller]
    fn declare_fault(&mut self, fault: ScheduledFault) {
        let location = Location::caller();
        self.fault_declarations.add_fault(location, fault).unwrap_or_else(|message| reject_usage(location, message));
    }

    /// Adds faults that are drawn from the seed.
    #[track_caller]
    pub fn generate_faults(&mut self, profile: FaultProfile) {
        self.fault_declarations.profiles.push((Location::caller(), profile));
    }

    /// Lets a campaign succeed although no seed has the event of `trigger`. Use it for a rare event.
    pub fn allow_unmatched_trigger(&mut self, trigger: &Trigger) {
        self.fault_declarations.optional_events.push(trigger.event.clone());
    }

    /// Validates and applies the description, and returns the timeout.
    pub(crate) fn finish_set_up(mut self, replacement_schedule: Option<FaultSchedule>) -> Duration {
        if let Err(message) = self.check_usage() {
            end_run(RunResult::UsageError(message));
        }
        self.finish_network_set_up(replacement_schedule.as_ref());
        let result = with_world(|world| {
            world.network.arrivals.set_resolution(world.timeline.clock.resolution_ns);
            let triggers = self.fault_declarations.faults.iter().filter_map(|(_, fault)| fault.trigger.as_ref());
            for trigger in triggers.filter(|trigger| trigger.delay.is_zero()) {
                let hosts = world.network.hosts.match_hosts(trigger.host.as_deref().unwrap_or("*"));
                hosts.into_iter().flatten().for_each(|host| world.executor.preemption.add_immediate_trigger(host));
            }
            let (injector, mut context) = world.borrow_injector();
            context.hooks.call_on_side_heap(|| {
                self.fault_declarations.install_faults(injector, &mut context, self.timeout, replacement_schedule)
            })
        });
        match result {
            Ok(()) => self.timeout,
            Err((Some(location), message)) => reject_usage(location, message),
            Err((None, message)) => end_run(RunResult::UsageError(message)),
        }
    }

    fn check_usage(&self) -> Result<(), String> {
        let read_parameters = self.read_parameters.borrow();
        if let Some(name) = self.parameters.keys().find(|name| !read_parameters.contains(*name)) {
            return Err(format!(
                "the test has no parameter {name:?}; it reads {:?}",
                Vec::from_iter(&*read_parameters)
            ));
        }
        if !with_world(|world| world.hosts.iter().any(|host| host.is_client)) {
            return Err("the test has no client, so it would check nothing; call Sim::add_client".to_owned());
        }
        Ok(())
    }
}

fn erase_main<E: Debug>(main: impl Future<Output = Result<(), E>> + 'static) -> BoxedFuture<Result<(), String>> {
    let format_error = |error: E| {
        let message = format!("{error:?}");
        with_world(|world| world.executor.record_main_error(world.timeline.counters.poll_count, &message));
        message
    };
    Box::pin(MainFuture { future: async move { main.await.map_err(format_error) } })
}

pin_project_lite::pin_project! {
    /// Gives a debugger a typed pointer to `future`, which the frame of an `async` block lacks.
    struct MainFuture<F> {
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for MainFuture<F> {
    type Output = F::Output;

    fn poll(self: std::pin::Pin<&mut Self>, context: &mut std::task::Context<'_>) -> std::task::Poll<F::Output> {
        self.project().future.poll(context)
    }
}

#[track_caller]
fn define_host(name: String, is_client: bool, create_main: impl Fn() -> BoxedFuture<Result<(), String>> + 'static) {
    let (name, create_main) = allocate_unshared(|| (name.clone(), Rc::new(create_main) as MainFactory));
    add_host_entry(name, is_client, create_main);
}

#[track_caller]
fn add_host_entry(name: String, is_client: bool, create_main: MainFactory) {
    let location = Location::caller();
    let id = with_world(|world| world.network.add_interface(&mut world.timeline, &name))
        .unwrap_or_else(|message| reject_usage(location, message));
    with_world(|world| world.hosts.add_host(id, Host::new(name, is_client, create_main, location)));
}

/// Returns the host `name`. An unknown name, or a host of another shard, is a usage error.
#[track_caller]
fn require_host(name: &str) -> HostId {
    let location = Location::caller();
    let host = with_world(|world| world.network.hosts.find_added_host(name))
        .unwrap_or_else(|message| reject_usage(location, message));
    if with_world(|world| world.timeline.trace.is_remote_host(host)) {
        reject_usage(
            location,
            format!(
                "{name} is on another shard, so its state cannot be read; let it send values to a monitor (Sim::add_monitor), or omit --shards"
            ),
        );
    }
    host
}
