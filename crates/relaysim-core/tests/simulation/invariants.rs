use crate::scenario::*;
use relaysim_core::{HostState, Sim, reach_marker};
use relaysim_model::{FailureKind, Fault, RunResult, RunSummary, Trigger};
use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::io;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// Each client adds its amount to a shared balance after its delay, and the run ends 100 ms later.
fn run_transfers(transfers: &[(u64, i32)], add_invariant: impl FnOnce(&mut Sim, Rc<Cell<i32>>)) -> RunSummary {
    run_seed(0, |sim| {
        let balance = Rc::new(Cell::new(0));
        for (index, &(delay_ms, amount)) in transfers.iter().enumerate() {
            let balance = balance.clone();
            sim.add_client(format!("client-{index}"), async move {
                sleep(ms(delay_ms)).await;
                balance.set(balance.get() + amount);
                sleep(ms(99)).await;
                OK
            });
        }
        add_invariant(sim, balance);
    })
}

fn check_balance(balance: &Cell<i32>) -> Result<(), i32> {
    if balance.get() == 0 { Ok(()) } else { Err(balance.get()) }
}

#[test]
fn invariant_fails_at_the_end_of_the_first_instant_that_violates_it() {
    let add_invariant = |sim: &mut Sim, balance: Rc<_>| sim.add_invariant("balance", move || check_balance(&balance));
    assert_passed(&run_transfers(&[(9, 5), (9, -5)], add_invariant));
    let summary = run_transfers(&[(9, 5), (10, -5)], add_invariant);
    let failure = get_failure(&summary);
    assert_eq!(
        (failure.kind, &*failure.message, summary.end_time_ns),
        (FailureKind::Invariant, "balance: 5", 10_000_000)
    );
    assert!(failure.location.as_ref().unwrap().contains("invariants.rs") && failure.task.is_none());
}

#[test]
fn periodic_invariant_skips_instants_but_not_the_last() {
    let add_invariant =
        |sim: &mut Sim, balance: Rc<_>| sim.add_periodic_invariant("balance", ms(500), move || check_balance(&balance));
    assert_passed(&run_transfers(&[(9, 5), (10, -5)], add_invariant));
    let summary = run_transfers(&[(9, 5)], add_invariant);
    assert_eq!((get_failure(&summary).kind, summary.end_time_ns), (FailureKind::Invariant, 110_000_000));
}

#[test]
fn final_state_is_checked_when_an_invariant_wakes_the_last_client() {
    let summary = run_seed(0, |sim| {
        let (balance, waker) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(None::<Waker>)));
        let (client_balance, mut client_waker) = (balance.clone(), Some(waker.clone()));
        sim.add_client("client", async move {
            poll_fn(|context| {
                let Some(waker) = client_waker.take() else { return Poll::Ready(()) };
                waker.set(Some(context.waker().clone()));
                Poll::Pending
            })
            .await;
            client_balance.set(5);
            OK
        });
        sim.add_invariant("balance", move || {
            waker.take().into_iter().for_each(Waker::wake);
            check_balance(&balance)
        });
    });
    assert_eq!(get_failure(&summary).message, "balance: 5");
}

#[test]
fn panic_in_an_invariant_is_a_violation() {
    let summary = run_transfers(&[(0, 1)], |sim, _| sim.add_invariant::<String>("balance", || panic!("overflow")));
    assert_eq!(
        (get_failure(&summary).kind, &*get_failure(&summary).message),
        (FailureKind::Invariant, "balance: overflow")
    );
}

#[test]
fn periodic_invariant_is_checked_between_events() {
    let summary = run_transfers(&[(9, 5), (30_000, -5)], |sim, balance| {
        sim.add_periodic_invariant("balance", ms(500), move || check_balance(&balance))
    });
    assert_eq!((get_failure(&summary).kind, summary.end_time_ns), (FailureKind::Invariant, 500_000_000));
}

#[test]
fn periodic_invariant_is_checked_before_a_deadlock_or_timeout() {
    for (amount, has_timer, expected_kind) in [
        (5, false, FailureKind::Invariant),
        (5, true, FailureKind::Invariant),
        (0, false, FailureKind::Deadlock),
        (0, true, FailureKind::Timeout),
    ] {
        let summary = run_transfers(&[(9, amount)], |sim, balance| {
            sim.set_timeout(ms(300));
            sim.add_client("waiting", async move {
                if has_timer {
                    sleep(ms(400)).await;
                }
                pending::<io::Result<()>>().await
            });
            sim.add_periodic_invariant("balance", ms(500), move || check_balance(&balance));
        });
        assert_eq!(get_failure(&summary).kind, expected_kind);
    }
}

#[test]
fn state_is_checked_after_a_fault_that_an_invariant_triggered() {
    let summary = run_transfers(&[(9, 0)], |sim, balance| {
        let (host_balance, mut amounts) = (balance.clone(), [0, 5].into_iter());
        sim.add_host("relay", move || {
            let balance = host_balance.clone();
            balance.set(amounts.next().unwrap());
            async move {
                sleep(ms(1)).await;
                balance.set(0);
                pending::<io::Result<()>>().await
            }
        });
        sim.schedule_fault_after(Trigger::marker("checked"), ms(0), Fault::restart("relay", ms(0)));
        sim.add_invariant("balance", move || {
            reach_marker("checked");
            check_balance(&balance)
        });
    });
    assert_eq!((&*get_failure(&summary).message, summary.end_time_ns), ("balance: 5", 0));
}

#[test]
fn time_advances_although_each_check_wakes_a_task() {
    let summary = run_transfers(&[(9, 0)], |sim, _| {
        let waker = Rc::new(Cell::new(None::<Waker>));
        let host_waker = waker.clone();
        sim.add_host("observer", move || {
            let waker = host_waker.clone();
            poll_fn(move |context| {
                waker.set(Some(context.waker().clone()));
                Poll::<io::Result<()>>::Pending
            })
        });
        sim.add_invariant("wake", move || {
            waker.take().into_iter().for_each(Waker::wake);
            OK
        });
    });
    assert_passed(&summary);
}

#[test]
fn final_check_reads_the_volatile_state_of_the_clients_that_returned_last() {
    for (delay_ms, is_visible) in [(50, true), (49, false)] {
        for seed in 0..8 {
            let summary = run_seed(seed, |sim| {
                let error_count = HostState::<u32>::new_volatile();
                for (name, delay_ms) in [("checked", delay_ms), ("other", 50)] {
                    let error_count = error_count.clone();
                    sim.add_client(name, async move {
                        sleep(ms(delay_ms)).await;
                        error_count.update_value(|count| *count += 1);
                        OK
                    });
                }
                sim.add_periodic_invariant("no error", ms(500), move || {
                    error_count.read_value("checked", |&count| if count == 0 { Ok(()) } else { Err(count) })
                });
            });
            assert_eq!(summary.result != RunResult::Passed, is_visible, "{:?}", summary.result);
        }
    }
}

#[test]
fn reads_of_a_host_state_can_be_nested() {
    let summary = run_seed(0, |sim| {
        let (terms, names) = (HostState::<u32>::new_persistent(), ["replica-0", "replica-1"]);
        for (name, term) in names.into_iter().zip([3, 4]) {
            let terms = terms.clone();
            sim.add_client(name, async move {
                terms.update_value(|value| *value = term);
                OK
            });
        }
        sim.add_invariant("sums", move || {
            let add_terms = |name| terms.read_value(names[0], |first| terms.read_value(name, |second| first + second));
            Err(format!("{:?}", names.map(add_terms)))
        });
    });
    assert_eq!(get_failure(&summary).message, "sums: [6, 7]");
}

#[test]
fn update_during_a_read_of_the_same_value_is_a_usage_error() {
    let summary = run_client(0, async {
        let state = HostState::<u32>::new_volatile();
        state.read_value("client", |_| state.update_value(|value| *value += 1));
        OK
    });
    assert!(matches!(&summary.result, RunResult::UsageError(message) if message.contains("already borrowed")));
}

#[test]
fn stop_before_a_branch_adds_no_check() {
    let get_hash = |branch| {
        let summary = relaysim_core::run(relaysim_core::RunOptions { branch, ..Default::default() }, |sim| {
            sim.add_client("client", async {
                sleep(ms(100)).await;
                OK
            });
            for interval in [ms(0), ms(30)] {
                sim.add_periodic_invariant("marker", interval, || {
                    reach_marker("checked");
                    OK
                });
            }
        });
        summary.trace_hash
    };
    assert_eq!(get_hash(Some(relaysim_model::Branch { time_ns: 50_000_000, seed: 1 })), get_hash(None));
}

#[test]
fn deadlock_with_a_periodic_invariant_has_the_hash_of_its_saved_schedule() {
    let run_schedule = |seed, schedule| {
        relaysim_core::run(relaysim_core::RunOptions { seed, schedule, ..Default::default() }, |sim| {
            sim.add_client("client", pending::<io::Result<()>>());
            sim.add_periodic_invariant("marker", ms(100), || {
                reach_marker("checked");
                OK
            });
            let profile = relaysim_core::FaultProfile::new("*").window(ms(0)..=ms(5000)).burst_count(1..=1);
            sim.generate_faults(profile.trigger(Trigger::marker("checked").occurrence(3)));
        })
    };
    for seed in 0..200 {
        let original = run_schedule(seed, None);
        assert_eq!(get_failure(&original).kind, FailureKind::Deadlock);
        assert_eq!(run_schedule(seed, Some(original.schedule)).trace_hash, original.trace_hash, "seed {seed}");
    }
}
