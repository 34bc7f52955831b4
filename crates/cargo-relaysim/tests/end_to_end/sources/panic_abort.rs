//! Panics that the test tolerates, but a release profile with `panic = "abort"` or tokio's `unhandled_panic` does not.

use relaysim::Sim;
use std::panic::catch_unwind;

fn add_waiting_client(sim: &mut Sim) {
    sim.add_client("client", async { Ok::<_, ()>(tokio::time::sleep(std::time::Duration::from_secs(1)).await) });
}

#[relaysim::test]
fn caught_panic(sim: &mut Sim) {
    sim.add_process("server", || Ok::<_, ()>(drop(catch_unwind(|| panic!("invalid packet")))));
    add_waiting_client(sim);
}

#[relaysim::test]
fn allowed_panic(sim: &mut Sim) {
    sim.add_host("server", || async { Ok::<_, ()>(drop(tokio::spawn(async { panic!("invalid packet") }).await)) });
    sim.allow_task_panics("server");
    add_waiting_client(sim);
}

#[relaysim::test]
fn caught_panic_of_a_task_with_restarts(sim: &mut Sim) {
    sim.add_program("server", relaysim::Program::new("server").restart_on_exit(std::time::Duration::from_secs(9)));
    add_waiting_client(sim);
}

#[relaysim::test]
fn caught_panic_of_a_client(sim: &mut Sim) {
    sim.add_host("server", std::future::pending::<Result<(), ()>>);
    sim.add_client("client", async {
        catch_unwind(|| relaysim::with_host("server", || panic!("wrong count"))).unwrap_err();
        Ok::<_, ()>(drop(catch_unwind(|| panic!("invalid packet"))))
    });
}

#[relaysim::test]
fn unhandled_panic_ends_block_on(sim: &mut Sim) {
    use tokio::runtime::{Builder, UnhandledPanic::ShutdownRuntime};
    let run_tasks = |is_local: bool| {
        let runtime = Builder::new_current_thread().enable_time().unhandled_panic(ShutdownRuntime).build().unwrap();
        let (mut set, task) = (tokio::task::LocalSet::new(), async { panic!("invalid packet") });
        drop(if is_local { set.unhandled_panic(ShutdownRuntime).spawn_local(task) } else { runtime.spawn(task) });
        set.block_on(&runtime, async { tokio::time::sleep(std::time::Duration::from_secs(1)).await });
    };
    let check_results = move || assert_eq!([false, true].map(|is_local| catch_unwind(|| run_tasks(is_local)).is_err()), [true; 2]);
    sim.add_client("client", async move { tokio::task::spawn_blocking(check_results).await });
    sim.allow_task_panics("client");
}
