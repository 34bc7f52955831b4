use crate::scenario::*;
use proptest::prelude::*;
use relaysim_core::process::get_context;
use relaysim_core::signal::SignalListener;
use relaysim_core::task::{block_on, call_blocking, spawn};
use relaysim_core::{HostState, Link, Sim};
use relaysim_model::{EventKind, FailureKind, Fault, FaultKind, HostId, RunResult, RunSummary, Signal};
use std::cell::{Cell, RefCell};
use std::future::{pending, poll_fn};
use std::io;
use std::rc::Rc;
use std::task::{Poll, Waker};

fn get_incarnation() -> u32 {
    get_context().unwrap().incarnation
}

/// Runs the host `server` for 1 s. Each fault has a start time in milliseconds.
fn run_server<F: Future<Output = io::Result<()>> + 'static>(
    faults: &[(u64, Fault)],
    create_main: impl FnMut() -> F + 'static,
) -> RunSummary {
    run_seed(0, |sim| {
        sim.add_host("server", create_main);
        sim.add_client("client", async {
            sleep(ms(1_000)).await;
            OK
        });
        faults.iter().for_each(|(start_ms, fault)| sim.schedule_fault(ms(*start_ms), fault.clone()));
    })
}

/// Returns the milliseconds at which the server's process alternately started and exited.
fn list_transitions(summary: &RunSummary) -> Vec<u64> {
    assert_passed(summary);
    (summary.trace.final_records.iter().map(|record| record.decode().unwrap()))
        .filter(|event| matches!(event.kind, EventKind::ProcessStart { .. } | EventKind::ProcessExit { .. }))
        .filter(|event| event.host == HostId(0))
        .map(|event| event.time_ns / 1_000_000)
        .collect()
}

/// Exits 51 ms after `SIGTERM`.
async fn drain_on_sigterm() -> io::Result<()> {
    let mut listener = SignalListener::new(Signal::Sigterm as i32);
    poll_fn(|context| listener.poll_receive(context)).await;
    sleep(ms(50)).await;
    OK
}

#[test]
fn stop_lets_a_listening_process_drain_until_the_restart() {
    let run_with_fault = |fault| list_transitions(&run_server(&[(100, fault)], drain_on_sigterm));
    assert_eq!(run_with_fault(Fault::stop("server", ms(200))), [0, 151, 300]);
    assert_eq!(run_with_fault(Fault::stop("server", ms(20))), [0, 120, 120]);
    assert_eq!(run_with_fault(Fault::stop_with_signal("server", Signal::Sigint, ms(200))), [0, 100, 300]);
    assert_eq!(run_with_fault(Fault::signal("server", Signal::Sigterm)), [0, 151]);
}

#[test]
fn signal_without_a_handler_restarts_the_process_if_it_is_fatal() {
    let run_with_faults = |faults: &[_]| list_transitions(&run_server(faults, drain_on_sigterm));
    let fatal = Fault::signal("server", Signal::Sighup);
    let ignored = Fault { kind: FaultKind::Signal { signal: Signal::Sighup, is_fatal: false }, ..fatal.clone() };
    assert_eq!(run_with_faults(&[(100, ignored)]), [0]);
    assert_eq!(run_with_faults(&[(100, fatal.clone())]), [0, 100, 100]);
    assert_eq!(run_with_faults(&[(50, Fault::pause("server", ms(150))), (100, fatal.clone())]), [0, 200, 200]);
    assert_eq!(run_with_faults(&[(90, Fault::stop("server", ms(200))), (100, fatal.clone())]), [0, 100, 290]);
    assert_eq!(run_with_faults(&[(90, Fault::restart("server", ms(200))), (100, fatal)]), [0, 90, 290]);
}

#[test]
fn signal_to_a_client_needs_a_handler() {
    let run_with_signal = |signal| {
        run_seed(0, |sim| {
            sim.add_client("client", drain_on_sigterm());
            sim.schedule_fault(ms(100), Fault::signal("client", signal));
        })
    };
    assert_passed(&run_with_signal(Signal::Sigterm));
    let result = run_with_signal(Signal::Sighup).result;
    assert!(matches!(&result, RunResult::UsageError(message) if message.starts_with("SIGHUP ended client")));
}

#[test]
fn signal_waits_for_a_paused_process() {
    let faults = [(50, Fault::pause("server", ms(150))), (100, Fault::stop("server", ms(400)))];
    assert_eq!(list_transitions(&run_server(&faults, pending)), [0, 200, 500]);
    assert_eq!(list_transitions(&run_server(&faults, drain_on_sigterm)), [0, 251, 500]);
}

#[test]
fn process_starts_when_the_last_outage_ends() {
    let faults = [
        (100, Fault::stop("server", ms(100))),
        (110, Fault::power_loss("server", ms(300))),
        (120, Fault::restart("server", ms(10))),
    ];
    assert_eq!(list_transitions(&run_server(&faults, drain_on_sigterm)), [0, 110, 410]);
}

#[test]
fn killed_process_refuses_datagrams_and_unpowered_host_is_silent() {
    for (fault, expected_kind) in [
        (Fault::restart("server", ms(500)), FailureKind::Error),
        (Fault::power_loss("server", ms(500)), FailureKind::Deadlock),
    ] {
        let summary = run_seed(0, |sim| {
            sim.add_host("server", pending::<io::Result<()>>);
            sim.add_client("client", async {
                sleep(ms(10)).await;
                let socket = bind_socket();
                socket.connect(get_address(0))?;
                socket.try_send(b"", None)?;
                receive_datagram(&socket).await.map(drop)
            });
            sim.schedule_fault(ms(1), fault);
        });
        assert_eq!(get_failure(&summary).kind, expected_kind);
    }
}

#[test]
fn leaked_timer_that_was_never_polled_is_a_stale_handle() {
    let leaked_timer = Rc::new(RefCell::new(None));
    let summary = run_server(&[(10, Fault::restart("server", ms(10)))], move || {
        let leaked_timer = leaked_timer.clone();
        async move {
            let Some(mut timer) = leaked_timer.replace(Some(create_timer(ms(100)))) else { return pending().await };
            poll_fn(|context| timer.poll_elapsed(context).map(Ok)).await
        }
    });
    assert_eq!(get_failure(&summary).kind, FailureKind::StaleHandle);
}

#[test]
fn timer_of_the_set_up_function_or_a_host_factory_is_usable() {
    let create_sleep = |duration| {
        let mut timer = create_timer(duration);
        poll_fn(move |context| timer.poll_elapsed(context).map(|()| OK))
    };
    assert_passed(&run_seed(0, |sim| {
        sim.add_host("server", move || create_sleep(ms(20)));
        sim.add_client("client", create_sleep(ms(100)));
        sim.schedule_fault(ms(10), Fault::restart("server", ms(10)));
    }));
}

#[test]
fn leaked_timer_is_a_stale_handle() {
    let leaked_timer = Rc::new(RefCell::new(None));
    let summary = run_server(&[(10, Fault::restart("server", ms(10)))], move || {
        let timer = leaked_timer.clone();
        poll_fn(move |context| timer.borrow_mut().get_or_insert(create_timer(ms(100))).poll_elapsed(context).map(Ok))
    });
    assert_eq!(get_failure(&summary).kind, FailureKind::StaleHandle);
}

/// Calls its function when dropped.
struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[test]
fn host_state_resets_or_persists_and_ignores_dead_destructors() {
    for (state, expected_count) in [(HostState::<u32>::new_volatile(), 1), (HostState::new_persistent(), 3)] {
        assert_passed(&run_seed(0, |sim| {
            for name in ["restarted", "stable"] {
                let state = state.clone();
                sim.add_host(name, move || {
                    let state = state.clone();
                    async move {
                        state.update_value(|count| *count += 1);
                        let _guard = DropGuard(|| state.update_value(|count| *count += 100));
                        pending::<io::Result<()>>().await
                    }
                });
            }
            sim.add_client("client", async move {
                sleep(ms(100)).await;
                let counts = ["restarted", "stable"].map(|name| state.read_value(name, |count| *count));
                assert_eq!(counts, [expected_count, 1]);
                OK
            });
            sim.schedule_fault(ms(10), Fault::restart("restarted", ms(10)));
            sim.schedule_fault(ms(30), Fault::power_loss("restarted", ms(10)));
        }));
    }
}

/// What the test knows about the server, independently of the simulator's own bookkeeping.
#[derive(Default)]
struct Observer {
    /// The incarnation whose main future has been polled and not dropped, or 0.
    live_incarnation: Cell<u32>,
    leaked_wakers: RefCell<Vec<Waker>>,
    last_receiver: Cell<u32>,
}

/// Uses every resource that an incarnation can own, and panics if one of an earlier incarnation has an effect.
async fn run_observed_server(observer: Rc<Observer>) -> io::Result<()> {
    let (incarnation, socket) = (get_incarnation(), bind_socket());
    assert_eq!(observer.live_incarnation.replace(incarnation), 0, "two incarnations overlap");
    let _guard = DropGuard(|| {
        observer.live_incarnation.set(0);
        drop(socket.try_send(b"destructor", Some(get_address(0))));
        spawn(async { panic!("a dead incarnation spawned a task") });
    });
    let check_timers = move |observer: Rc<Observer>| async move {
        loop {
            sleep(ms(7)).await;
            assert_eq!(observer.live_incarnation.get(), incarnation, "a task outlived its incarnation");
        }
    };
    spawn(check_timers(observer.clone()));
    let blocked_future = check_timers(observer.clone());
    spawn(call_blocking(|| block_on(blocked_future)));

    let stale_wakers = observer.leaked_wakers.borrow().clone();
    let mut first_poll = Some(observer.clone());
    spawn(poll_fn(move |context| {
        let observer = first_poll.take().expect("a stale waker or timer woke a new task");
        observer.leaked_wakers.borrow_mut().push(context.waker().clone());
        Poll::<()>::Pending
    }));
    let _listener = (incarnation % 2 == 0).then(|| SignalListener::new(Signal::Sigterm as i32));
    loop {
        // The client sends faster, so datagrams are queued when the process dies.
        sleep(ms(4)).await;
        stale_wakers.iter().for_each(Waker::wake_by_ref);
        let payload = receive_datagram(&socket).await?;
        assert!(payload == [0] || payload == [incarnation as u8], "incarnation {incarnation} received {payload:?}");
        observer.last_receiver.set(incarnation);
    }
}

fn add_observed_hosts(sim: &mut Sim) {
    let observer = Rc::new(Observer::default());
    let server_observer = observer.clone();
    sim.add_host("server", move || run_observed_server(server_observer.clone()));
    sim.add_client("client", async move {
        let socket = bind_socket();
        for _ in 0..300 {
            socket.try_send(&[observer.live_incarnation.get() as u8], Some(get_address(0)))?;
            sleep(ms(2)).await;
        }
        assert_eq!(observer.last_receiver.get(), observer.live_incarnation.get().max(1));
        OK
    });
    sim.set_link("*", "*", Link::new().latency(ms(1)..=ms(30)).reorder(0.3, ms(80)).duplicate(0.1));
}

proptest! {
    #![proptest_config(proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]
    #[test]
    fn nothing_of_a_dead_incarnation_reaches_a_new_one(
        seed: u64,
        faults in prop::collection::vec((0..600u64, 0..6usize, 0..60u64), 1..16),
    ) {
        let constructors = [Fault::restart, Fault::stop, Fault::power_loss, Fault::pause, Fault::suspend, Fault::isolate];
        assert_passed(&run_seed(seed, |sim| {
            add_observed_hosts(sim);
            for (start_ms, kind_index, duration_ms) in faults {
                sim.schedule_fault(ms(start_ms), constructors[kind_index]("server", ms(duration_ms)));
            }
        }));
    }
}

#[test]
fn only_the_destructors_after_a_kill_see_a_killed_process() {
    let observations = Rc::new(RefCell::new(Vec::new()));
    let host_observations = observations.clone();
    run_server(&[(100, Fault::restart("server", ms(10)))], move || {
        let observations = host_observations.clone();
        let guard =
            scopeguard::guard((), move |()| observations.borrow_mut().push(relaysim_core::process::is_killed()));
        // The second incarnation exits, and its task is dropped.
        spawn(async move { drop((guard, pending::<()>().await)) });
        async {
            sleep(ms(200)).await;
            OK
        }
    });
    assert_eq!(*observations.borrow(), [true, false]);
}
