//! Panics whose hook or unwinding waits, or ends the process.

use crate::{DropGuard, SECOND, add_checking_client, add_server};
use relaysim::{Fault, Program, Sim};
use std::{panic, thread};

/// Calls `body` on a second thread of a server that is killed after 2 seconds if `is_killed`.
fn add_server_thread(sim: &mut Sim, is_killed: bool, body: fn()) {
    add_server(sim, move || _ = thread::spawn(body).join());
    if is_killed {
        sim.schedule_fault(2 * SECOND, Fault::restart("server", SECOND));
    }
    add_checking_client(sim, || ());
}

fn panic_with_slow_destructor() {
    let _guard = DropGuard(|| thread::sleep(10 * SECOND));
    panic!("planted bug");
}

fn panic_with_slow_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| (thread::sleep(10 * SECOND), previous_hook(info)).1));
    panic!("planted bug");
}

#[relaysim::test]
fn panic_in_a_scope_with_a_live_thread_fails(sim: &mut Sim) {
    add_server_thread(sim, false, || {
        thread::scope(|scope| {
            scope.spawn(|| thread::sleep(10 * SECOND));
            panic!("planted bug");
        })
    });
}

#[relaysim::test]
fn kill_during_unwinding_fails(sim: &mut Sim) {
    add_server_thread(sim, true, panic_with_slow_destructor);
}

#[relaysim::test]
fn unwinding_of_a_task_inside_catch_unwind_fails(sim: &mut Sim) {
    add_server_thread(sim, true, || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        _ = panic::catch_unwind(|| runtime.block_on(runtime.spawn(async { panic_with_slow_destructor() })));
    });
}

#[relaysim::test]
fn panic_of_a_blocking_call_with_a_slow_thread_local_fails(sim: &mut Sim) {
    thread_local!(static GUARD: DropGuard<fn()> = DropGuard(|| thread::sleep(10 * SECOND)));
    sim.isolate_statics("sim::panics::*");
    add_server_thread(sim, true, || {
        tokio::runtime::Runtime::new().unwrap().spawn_blocking(|| GUARD.with(|_| panic!("planted bug")));
    });
}

#[relaysim::test]
fn kill_during_a_caught_panic(sim: &mut Sim) {
    let bodies = [|| _ = panic::catch_unwind(panic_with_slow_destructor), || _ = panic::catch_unwind(panic_with_slow_hook)];
    add_server_thread(sim, true, bodies[sim.seed() as usize % 2]);
}

#[relaysim::test]
fn kill_during_an_allowed_panic(sim: &mut Sim) {
    add_server_thread(sim, true, [panic_with_slow_destructor, panic_with_slow_hook][sim.seed() as usize % 2]);
    sim.allow_task_panics("server");
}

#[relaysim::test]
fn task_waits_while_its_driver_unwinds_a_caught_panic(sim: &mut Sim) {
    add_server_thread(sim, false, || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        _ = panic::catch_unwind(|| {
            let _guard = DropGuard(|| runtime.block_on(runtime.spawn(async { thread::sleep(SECOND) })).unwrap());
            panic!("caught");
        });
    });
}

#[relaysim::test]
fn kill_during_the_hook_fails(sim: &mut Sim) {
    add_server_thread(sim, true, panic_with_slow_hook);
}

#[relaysim::test]
fn end_of_the_run_during_the_hook_fails(sim: &mut Sim) {
    add_server_thread(sim, false, panic_with_slow_hook);
}

#[relaysim::test]
fn panic_with_a_hook_that_omits_its_predecessor_fails(sim: &mut Sim) {
    add_server_thread(sim, false, || {
        let _previous_hook = panic::take_hook();
        panic::set_hook(Box::new(|_| {}));
        panic!("planted bug");
    });
}

fn add_service(sim: &mut Sim, mode: &str, restarts: bool) {
    let program = Program::new("service").arg(mode);
    sim.add_program("server", if restarts { program.restart_on_exit(2 * SECOND) } else { program });
    add_checking_client(sim, || ());
}

#[relaysim::test]
fn hook_that_exits_with_code_0_fails(sim: &mut Sim) {
    add_service(sim, "successful_hook_exit", false);
}

#[relaysim::test]
fn abort_by_a_destructor_of_a_task_fails(sim: &mut Sim) {
    add_service(sim, "task_double_panic", true);
}

#[relaysim::test]
fn restart_covers_an_abort_by_main_or_the_hook(sim: &mut Sim) {
    add_service(sim, ["main_double_panic", "slow_hook_abort"][sim.seed() as usize % 2], true);
}

#[relaysim::test]
fn tasks_exit_at_one_instant(sim: &mut Sim) {
    add_service(sim, "concurrent_exit", true);
}

fn hold_stdout_and_tick() {
    thread::spawn(|| drop((std::io::stdout().lock(), thread::sleep(10 * SECOND))));
    (0..10_000).for_each(|_| thread::sleep(SECOND / 2000));
}

#[relaysim::test]
fn run_ends_while_a_thread_holds_stdout(sim: &mut Sim) {
    add_server_thread(sim, false, hold_stdout_and_tick);
}

#[relaysim::test]
fn panic_while_a_thread_holds_stdout_fails(sim: &mut Sim) {
    add_server_thread(sim, false, || {
        thread::spawn(hold_stdout_and_tick);
        thread::sleep(SECOND);
        panic!("planted bug");
    });
}

#[relaysim::test]
fn program_is_refused_the_calls_that_tokio_forbids_and_then_fails(sim: &mut Sim) {
    add_service(sim, "forbidden_calls", false);
}
