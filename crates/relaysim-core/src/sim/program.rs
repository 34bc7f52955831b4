//! Hosts that run a `[[bin]]` target.

use super::Sim;
use crate::duration::to_nanoseconds;
use crate::host::{ProcessChange, RunningProgram};
use crate::outcome::{describe_panic, fail_run, reject_usage};
use crate::task::blocking::can_wait;
use crate::task::unwinding::{catch_unwind, has_fatal_panic, is_in_panic_hook};
use crate::timed_wait::block_thread;
use crate::world::{World, with_idle_world, with_world};
use relaysim_model::{Failure, FailureKind, HostId};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::panic::{Location, resume_unwind};
use std::process::ExitCode;
use std::rc::Rc;
use std::time::Duration;

/// The name of a program of the build, and its `main`, which also returns the text of its `Err`.
pub type ProgramEntry = (&'static str, fn() -> (ExitCode, Option<String>));

/// The programs of a host, by the virtual time from which its incarnations run them.
pub(super) type ProgramVersions = Rc<RefCell<BTreeMap<u64, Rc<(Program, ProgramEntry)>>>>;

/// A `[[bin]]` target that `programs` in `[package.metadata.relaysim]` lists, with its arguments and environment.
///
/// ```
/// # use relaysim_core::{Program, Sim};
/// # fn set_up(sim: &mut Sim) {
/// let relay = Program::new("relay").args(["--listen", "0.0.0.0:4433"]).env("RUST_LOG", "info");
/// let relay = relay.arg("--verbose").envs([("REGION", "eu"), ("TIER", "edge")]);
/// sim.add_program("edge-0", relay.restart_on_exit(std::time::Duration::from_secs(1)));
/// # }
/// ```
#[derive(Clone, Debug)]
#[must_use = "pass the program to Sim::add_program"]
pub struct Program {
    name: String,
    /// The first is the name of the binary.
    arguments: Vec<OsString>,
    environment: Vec<(OsString, OsString)>,
    restart_delay: Option<Duration>,
}

impl Program {
    /// Selects the entry `name` of `programs`.
    pub fn new(name: impl Into<String>) -> Self {
        let name: String = name.into();
        let arguments = name.rsplit('/').take(1).map(OsString::from).collect();
        Self { name, arguments, environment: Vec::new(), restart_delay: None }
    }

    /// Appends an argument.
    pub fn arg(self, argument: impl AsRef<OsStr>) -> Self {
        self.args([argument])
    }

    /// Appends arguments.
    pub fn args(mut self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.arguments.extend(arguments.into_iter().map(|argument| argument.as_ref().to_owned()));
        self
    }

    /// Sets an environment variable, in addition to those of the test.
    pub fn env(self, name: impl AsRef<OsStr>, value: impl AsRef<OsStr>) -> Self {
        self.envs([(name, value)])
    }

    /// Sets environment variables.
    pub fn envs(mut self, variables: impl IntoIterator<Item = (impl AsRef<OsStr>, impl AsRef<OsStr>)>) -> Self {
        self.environment.extend(variables.into_iter().map(|(name, value)| ((&name).into(), (&value).into())));
        self
    }

    /// Starts the program again at `delay` after any exit, abort or panic of `main`, as systemd's `Restart=always` does.
    ///
    /// Without this call, each of them fails the run, except an exit with code 0.
    pub fn restart_on_exit(self, delay: Duration) -> Self {
        Self { restart_delay: Some(delay), ..self }
    }

    fn find_entry(&self, entries: &[ProgramEntry]) -> Result<ProgramEntry, String> {
        let variables = self.environment.iter().flat_map(|(name, value)| [name, value]);
        if let Some(text) = self.arguments.iter().chain(variables).find(|text| text.as_encoded_bytes().contains(&0)) {
            return Err(format!("the argument or environment variable {text:?} contains a NUL byte"));
        }
        let mut names = self.environment.iter().map(|(name, _)| name);
        if let Some(name) = names.find(|name| name.is_empty() || name.as_encoded_bytes().contains(&b'=')) {
            return Err(format!("the environment variable name {name:?} is empty or contains '='"));
        }
        entries.iter().copied().find(|entry| entry.0 == self.name).ok_or_else(|| {
            format!(
                "the build has no program {:?}; add it to `programs` in [package.metadata.relaysim], which is {:?}",
                self.name,
                Vec::from_iter(entries.iter().map(|entry| entry.0))
            )
        })
    }
}

/// Binaries as hosts.
///
/// ```
/// # use {relaysim_core::{Program, Sim}, std::time::Duration};
/// # fn set_up(sim: &mut Sim, secs: fn(u64) -> Duration) {
/// # use relaysim_model::Fault;
/// sim.add_program("edge-0", Program::new("relay-old/relay"));
/// sim.replace_program(secs(30), "edge-0", Program::new("relay"));
/// sim.schedule_fault(secs(30), Fault::stop("edge-0", secs(5)));
/// # }
/// ```
impl Sim {
    /// Adds a host that runs `program` in each incarnation. Most programs need [`Sim::virtualize_std`].
    #[track_caller]
    pub fn add_program(&mut self, name: impl Into<String>, program: Program) {
        let (name, location): (String, _) = (name.into(), Location::caller());
        let versions = self.program_versions.entry(name.clone()).or_default().clone();
        self.replace_program(Duration::ZERO, &name, program);
        self.add_process(name, move || {
            let now_ns = with_world(|world| world.timeline.clock.now_ns());
            let version = versions.borrow().range(..=now_ns).next_back().expect("one starts at time 0").1.clone();
            run_program(&version.0, version.1).unwrap_or_else(|failure| fail_run(failure.with_location(location)));
            Ok::<(), ()>(())
        });
        with_world(|World { hosts, .. }| {
            let host = hosts.list_ids().last().expect("add_process has added a host");
            hosts.get_host_mut(host).runs_program = true;
        });
    }

    /// Makes the incarnations of the host `name` that start from virtual time `at` run `program`.
    ///
    /// It stops no process: for an upgrade, also schedule a [`Fault::stop`](relaysim_model::Fault::stop).
    #[track_caller]
    pub fn replace_program(&mut self, at: Duration, name: &str, program: Program) {
        let location = Location::caller();
        let entry = program.find_entry(self.programs).unwrap_or_else(|message| reject_usage(location, message));
        let Some(versions) = self.program_versions.get(name) else {
            reject_usage(location, format!("no earlier call of Sim::add_program has added the host {name:?}"))
        };
        versions.borrow_mut().insert(to_nanoseconds(at), Rc::new((program, entry)));
    }
}

fn run_program(program: &Program, (name, main): ProgramEntry) -> Result<(), Box<Failure>> {
    let running_program = RunningProgram { name, restart_delay_ns: program.restart_delay.map(to_nanoseconds) };
    let set_command_line = with_world(|World { hooks, executor, hosts, .. }| {
        hosts.get_host_mut(executor.get_current_host()).process.program = Some(running_program);
        hooks.set_command_line
    });
    let isolation = with_world(|world| world.hooks.isolation);
    isolation.inspect(|isolation| isolation.run_constructors(Some(main as usize)));
    set_command_line.inspect(|set_command_line| set_command_line(&program.arguments, &program.environment));
    isolation.inspect(|isolation| isolation.run_program_constructors(main as usize));
    let result = catch_unwind(main);
    crate::task::abandon_cancelled_poll();
    let restarts = program.restart_delay.is_some() && !with_world(|world| world.timeline.has_ended);
    match result {
        Ok((exit_code, error)) => {
            let code = (0..=u8::MAX).find(|&code| exit_code == code.into()).expect("an exit code is one byte");
            let outcome = describe_exit(Some(code));
            match error {
                _ if code == 0 || restarts => record_exit(running_program, outcome),
                Some(message) => return Err(Failure::new(FailureKind::Error, message).into()),
                None => return Err(Failure::new(FailureKind::ProcessExit, format!("program {name} {outcome}")).into()),
            }
        }
        Err(payload) if restarts => {
            let location = describe_panic(&*payload).location.map(|location| format!(" at {location:.160}"));
            record_exit(running_program, format_args!("panicked{}", location.unwrap_or_default()));
        }
        Err(payload) => resume_unwind(payload),
    }
    Ok(())
}

fn describe_exit(code: Option<u8>) -> String {
    code.map_or("aborted".to_owned(), |code| format!("exited with code {code}"))
}

/// The marker lets a passing campaign report the exits that a restart has covered.
fn record_exit(program: RunningProgram, outcome: impl Display) {
    let name = format!("program {} {outcome}", program.name);
    with_world(|world| world.reach_built_in_marker(&name));
}

/// Ends the current program, which exits with `code` or, for `None`, aborts.
///
/// It returns only if the run must fail instead. The result is whether the caller is a program.
pub fn exit_program(code: Option<u8>) -> bool {
    crate::task::abandon_cancelled_poll();
    let find_program = |world: &mut World| {
        let host = world.get_live_host().filter(|&host| host != HostId::NONE)?;
        Some((host, world.hosts.get_host(host).process.program?))
    };
    let Some((host, program)) = with_idle_world(find_program).flatten().filter(|_| can_wait()) else { return false };
    let restarts = program.restart_delay_ns.is_some();
    let is_tolerated = if is_in_panic_hook() { restarts } else { (code == Some(0) || restarts) && !has_fatal_panic() };
    if is_tolerated {
        record_exit(program, describe_exit(code));
        if is_in_panic_hook() {
            with_world(|world| world.hosts.get_host_mut(host).process.has_exited_in_panic_hook = true);
        }
        with_world(|world| world.hosts.request_change(&mut world.executor, ProcessChange::Exit(host)));
        block_thread(std::future::pending::<()>(), None);
    }
    true
}
