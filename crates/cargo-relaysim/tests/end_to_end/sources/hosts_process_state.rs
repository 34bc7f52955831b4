//! The state that std and libc keep for a process: its environment and its panic hook.

use crate::{DELAY, add_restarts};
use relaysim::Sim;
use std::env;
use std::io::Result;
use std::panic::{self, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Adds the restarting host and another. Each incarnation calls `start`, and then its result repeatedly.
fn add_hosts<F: Fn() + 'static>(sim: &mut Sim, start: impl Fn(&'static str) -> F + Clone + 'static) {
    for name in ["server-0", "other"] {
        let start = start.clone();
        sim.add_host(name, move || repeat_check(start(name)));
    }
    add_restarts(sim, || {});
}

async fn repeat_check(check: impl Fn()) -> Result<()> {
    for _ in 0..20 {
        check();
        tokio::time::sleep(DELAY / 4).await;
    }
    std::future::pending().await
}

/// Returns the increase of `call_count` during a caught panic.
fn count_hook_calls(call_count: &AtomicU32) -> u32 {
    let initial_count = call_count.load(Relaxed);
    catch_unwind(|| panic!("caught")).unwrap_err();
    call_count.load(Relaxed) - initial_count
}

fn set_counting_hook(previous_hook: Option<Box<dyn Fn(&panic::PanicHookInfo) + Send + Sync>>) -> Arc<AtomicU32> {
    let call_count = Arc::<AtomicU32>::default();
    let result = call_count.clone();
    panic::set_hook(Box::new(move |info| {
        call_count.fetch_add(1, Relaxed);
        previous_hook.iter().for_each(|hook| hook(info));
    }));
    result
}

#[relaysim::test]
fn environment_of_each_incarnation(sim: &mut Sim) {
    let list_variables = || Vec::from_iter(env::vars().map(|(name, value)| format!("{name}={value}"))).join(" ");
    ["KEPT", "REMOVED", "REPLACED"].into_iter().for_each(|name| unsafe { env::set_var(name, "initial") });
    add_hosts(sim, move |host| {
        assert_eq!(list_variables(), "KEPT=initial REMOVED=initial REPLACED=initial");
        unsafe {
            env::set_var("REPLACED", host);
            env::remove_var("REMOVED");
            env::set_var("KEP", "a=b");
        }
        move || assert_eq!(list_variables(), format!("KEPT=initial REPLACED={host} KEP=a=b"))
    });
}

#[relaysim::test]
fn replaced_panic_hooks(sim: &mut Sim) {
    let inherited_count = set_counting_hook(None);
    add_hosts(sim, move |_| {
        assert_eq!(count_hook_calls(&inherited_count), 1);
        assert_eq!(Arc::strong_count(&inherited_count), 3, "the inherited hook was dropped");
        let own_count = set_counting_hook(None);
        assert_eq!(count_hook_calls(&inherited_count), 0);
        move || assert_eq!(count_hook_calls(&own_count), 1)
    });
}

#[relaysim::test]
fn chained_panic_hooks(sim: &mut Sim) {
    add_hosts(sim, |_| {
        let own_count = set_counting_hook(Some(panic::take_hook()));
        move || assert_eq!((count_hook_calls(&own_count), own_count.swap(0, Relaxed)), (1, 1))
    });
}

fn add_panicking_client(sim: &mut Sim, install_hook: fn()) {
    sim.add_client("client", async move {
        install_hook();
        repeat_check(|| panic!("{}:{}", file!(), line!())).await
    });
}

#[relaysim::test]
fn panic_with_a_silent_hook(sim: &mut Sim) {
    add_panicking_client(sim, || (0..2).for_each(|_| panic::set_hook(Box::new(|_| {}))));
}

#[relaysim::test]
fn panic_with_an_exiting_hook(sim: &mut Sim) {
    add_panicking_client(sim, || panic::set_hook(Box::new(|_| std::process::exit(1))));
}

#[relaysim::test]
fn panic_with_an_aborting_hook(sim: &mut Sim) {
    add_panicking_client(sim, || {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            previous_hook(info);
            std::process::abort()
        }));
    });
}
