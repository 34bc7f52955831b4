use crate::scenario::*;
use relaysim_core::Sim;
use relaysim_model::{FailureKind, RunSummary};
use std::cell::Cell;
use std::future::poll_fn;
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
