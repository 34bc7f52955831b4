//! Invariants, packet filters and clients that read their own copy of a variable which hosts modify.

use crate::scenario::{DELAY, add_client, add_hosts, add_servers};
use relaysim::{FilterAction, Sim, with_host};
use statics::*;
use std::cell::Cell;
use std::hint::black_box;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use tokio::time::sleep;

fn add_limit(sim: &mut Sim, read_count: impl Fn() -> u32 + 'static) {
    sim.add_invariant("few requests", move || if read_count() < 10 { Ok(()) } else { Err("too many") });
}

fn add_checker(sim: &mut Sim, check: impl FnOnce() + 'static) {
    add_client(sim, "checker", async { (sleep(4 * DELAY).await, check()).1 });
}

#[relaysim::test]
fn invariant_reads_a_registry(sim: &mut Sim) {
    add_hosts(sim, |_| async { prometheus::register_int_counter!("errors", "Error count").unwrap().inc() });
    add_limit(sim, || 10 * prometheus::gather().len() as u32);
}

#[relaysim::test]
fn invariant_reads_a_thread_local(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_limit(sim, || REQUEST_COUNT.get());
}

#[relaysim::test]
fn last_check_reads_a_thread_local(sim: &mut Sim) {
    add_hosts(sim, |name| async move {
        if name == "stable" {
            sleep(5 * DELAY).await;
            REQUEST_COUNT.set(10);
        }
    });
    add_limit(sim, || REQUEST_COUNT.get());
}

#[relaysim::test]
fn invariant_modifies_a_thread_local(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_limit(sim, || REQUEST_COUNT.replace(0).min(1));
}

#[relaysim::test]
fn invariant_overwrites_a_thread_local_buffer(sim: &mut Sim) {
    add_servers(sim, |number| if number == 1 { BUFFER.set(vec![1]) } else { BUFFER.with_borrow(|buffer| assert_eq!(buffer, &[1])) });
    add_limit(sim, || (BUFFER.with_borrow_mut(|buffer| buffer.fill(2)), 0).1);
}

#[relaysim::test]
fn invariant_reads_after_with_host(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_limit(sim, || with_host("stable", || NEXT_ID.load(Relaxed)).min(NEXT_ID.load(Relaxed)));
}

#[relaysim::test]
fn stateful_invariant_uses_logging_and_caches(sim: &mut Sim) {
    let use_dependencies = || {
        log::info!("{}", black_box(rand::random::<u8>()));
        black_box(hashbrown::HashSet::<u32>::from([1, 2]));
    };
    add_servers(sim, move |number| {
        log::set_max_level(log::LevelFilter::Info);
        use_dependencies();
        handle_request(number);
    });
    let mut previous_count = 0;
    sim.add_periodic_invariant("progress", DELAY * 3 / 2, move || {
        use_dependencies();
        let count = with_host("stable", || REQUEST_COUNT.get());
        if std::mem::replace(&mut previous_count, count) < count { Ok(()) } else { Err("no progress") }
    });
}

#[relaysim::test]
fn invariant_fails_once(sim: &mut Sim) {
    add_servers(sim, handle_request);
    let mut results = (0..sim.create_rng("count").draw_below(10) + 5).map(|_| Ok(())).chain([Err("once")]);
    sim.add_invariant("history", move || results.next().unwrap_or(Ok(())));
}

/// Adds servers, and a packet for `filter`.
fn add_filter(sim: &mut Sim, mut filter: impl FnMut() -> FilterAction + 'static) {
    add_servers(sim, handle_request);
    sim.add_packet_filter("sender", "stable", move |_| filter());
    add_client(sim, "sender", async {
        sleep(4 * DELAY).await;
        tokio::net::UdpSocket::bind("0.0.0.0:0").await.unwrap().send_to(b"frame", "stable:7000").await.unwrap();
    });
}

#[relaysim::test]
fn filter_reads_a_static(sim: &mut Sim) {
    add_filter(sim, || (assert_eq!(NEXT_ID.load(Relaxed), 1), FilterAction::Pass).1);
}

#[relaysim::test]
fn filter_counts_the_packets_of_two_senders_in_a_static(sim: &mut Sim) {
    sim.add_packet_filter("*", "*", |_| FilterAction::Delay(DELAY * NEXT_ID.fetch_add(1, Relaxed) / 100));
    for name in ["first", "second"] {
        add_client(sim, name, async {
            tokio::net::UdpSocket::bind("0.0.0.0:0").await.unwrap().send_to(b"frame", "receiver:7000").await.unwrap();
        });
    }
    add_client(sim, "receiver", async { sleep(DELAY).await });
}

#[relaysim::test]
fn filter_asserts_on_a_thread_local(sim: &mut Sim) {
    add_filter(sim, || (assert_eq!(REQUEST_COUNT.get(), 1), FilterAction::Pass).1);
}

#[relaysim::test]
fn filter_drops_packets_by_a_thread_local(sim: &mut Sim) {
    add_filter(sim, || if REQUEST_COUNT.get() > 1 { FilterAction::Drop } else { FilterAction::Pass });
}

#[relaysim::test]
fn filter_counts_packets_in_a_thread_local(sim: &mut Sim) {
    let count_packet = || REQUEST_COUNT.replace(REQUEST_COUNT.get() + 1);
    add_filter(sim, move || FilterAction::Delay(DELAY * (count_packet() / 1000 + u32::from(count_packet() > 20))));
}

#[relaysim::test]
fn filter_sends_to_a_bounded_channel(sim: &mut Sim) {
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    std::mem::forget(receiver);
    add_filter(sim, move || (sender.send(()).unwrap(), FilterAction::Pass).1);
}

#[relaysim::test]
fn filters_with_state_are_independent_of_thread_locals(sim: &mut Sim) {
    let (mut rng, mut actions) = (sim.create_rng("loss"), [FilterAction::Pass, FilterAction::Drop].into_iter().cycle());
    let mut only_action = Some(FilterAction::Pass);
    sim.add_packet_filter("sender", "*", move |_| only_action.take().expect("one packet is sent"));
    sim.add_packet_filter("sender", "*", move |_| actions.next().unwrap());
    add_filter(sim, move || if rng.draw_below(2) == 0 { FilterAction::Drop } else { FilterAction::Pass });
}

#[relaysim::test]
fn client_reads_a_static(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_checker(sim, || {
        log::debug!("{}", NEXT_ID.load(Relaxed));
        assert_eq!(NEXT_ID.load(Relaxed), 1);
    });
}

#[relaysim::test]
fn client_reads_a_declared_static(sim: &mut Sim) {
    sim.isolate_statics("statics::NEXT_ID");
    add_servers(sim, handle_request);
    add_checker(sim, || assert_eq!(NEXT_ID.load(Relaxed), 1));
}

#[relaysim::test]
fn client_reads_and_later_modifies_a_static(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_client(sim, "peer", async {
        sleep(DELAY).await;
        assert_eq!(NEXT_ID.load(Relaxed), 1);
        sleep(DELAY).await;
        handle_request(1);
    });
    add_checker(sim, || assert_eq!(with_host("client", || NEXT_ID.load(Relaxed)), 1));
}

#[relaysim::test]
fn client_reads_a_reference_in_a_tuple(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_checker(sim, || assert!(with_host("stable", || (0, black_box(&NEXT_ID))).1.load(Relaxed) > 30));
}

#[relaysim::test]
fn client_reads_a_reference_from_a_channel(sim: &mut Sim) {
    let (sender, receiver) = std::sync::mpsc::channel();
    add_hosts(sim, move |_| std::future::ready((handle_request(1), _ = sender.send(&NEXT_ID)).1));
    add_checker(sim, move || assert_eq!(receiver.recv().unwrap().load(Relaxed), 2));
}

#[relaysim::test]
fn client_reads_a_lazy_static(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_checker(sim, || assert!(SESSIONS.lock().unwrap().is_empty()));
}

#[relaysim::test]
fn client_reads_a_lazy_metric(sim: &mut Sim) {
    add_servers(sim, |_| ERROR_METRIC.inc());
    add_checker(sim, || assert_eq!((ERROR_METRIC.get(), SESSION_METRIC.get()), (0, 0)));
}

#[relaysim::test]
fn client_reads_a_lazy_metric_of_a_dead_process(sim: &mut Sim) {
    let is_first = Rc::new(Cell::new(true));
    add_hosts(sim, move |name| std::future::ready(ERROR_METRIC.inc_by((name == "restarted" && is_first.take()).into())));
    add_checker(sim, || assert_eq!(ERROR_METRIC.get(), 0));
}

#[relaysim::test]
fn client_reads_a_cell_of_once_cell(sim: &mut Sim) {
    add_servers(sim, |_| _ = LAZY_COUNTS[0].fetch_add(1, Relaxed));
    add_checker(sim, || assert_eq!(LAZY_COUNTS[0].load(Relaxed), 0));
}

#[relaysim::test]
fn client_gathers_its_empty_registry(sim: &mut Sim) {
    add_servers(sim, |_| ERROR_METRIC.inc());
    add_checker(sim, || assert!(prometheus::gather().is_empty()));
}

#[relaysim::test]
fn client_reads_declared_metrics(sim: &mut Sim) {
    sim.isolate_statics("statics::ERROR_METRIC, prometheus::*");
    add_servers(sim, |_| ERROR_METRIC.inc());
    add_checker(sim, || assert!(prometheus::gather().is_empty()));
    add_client(sim, "reader", async { assert_eq!((sleep(DELAY).await, ERROR_METRIC.get()).1, 0) });
}

#[relaysim::test]
fn client_gathers_its_own_metrics(sim: &mut Sim) {
    add_servers(sim, |_| ERROR_METRIC.inc());
    add_checker(sim, || {
        prometheus::register_int_counter!("frames", "Frame count").unwrap().inc();
        assert_eq!(prometheus::gather().len(), 1);
    });
}

#[relaysim::test]
fn clients_register_all_metrics_and_restore_a_gauge(sim: &mut Sim) {
    add_servers(sim, |_| (ERROR_METRIC.inc(), SESSION_METRIC.inc()).0);
    for index in 0..3 {
        add_client(sim, &format!("viewer-{index}"), async {
            std::sync::LazyLock::force(&ERROR_METRIC);
            (SESSION_METRIC.inc(), sleep(DELAY).await, SESSION_METRIC.dec());
        });
    }
}

#[relaysim::test]
fn client_reads_lazy_constants_and_unused_metrics(sim: &mut Sim) {
    add_servers(sim, |_| std::mem::forget((CERTIFICATE.clone(), ERROR_METRIC.get())));
    add_checker(sim, || assert_eq!((CERTIFICATE.len(), ERROR_METRIC.get()), (100, 0)));
}

#[relaysim::test]
fn client_reads_a_lazy_metric_inside_with_host(sim: &mut Sim) {
    add_servers(sim, |_| ERROR_METRIC.inc());
    add_checker(sim, || assert!(with_host("stable", || ERROR_METRIC.get()) > 0));
    // That initializes the copy of the inspected client.
    add_limit(sim, || with_host("client", || ERROR_METRIC.get() as u32 + prometheus::gather().len() as u32));
}

#[relaysim::test]
fn panic_of_an_initializer_unwinds(sim: &mut Sim) {
    add_servers(sim, |_| assert!(std::panic::catch_unwind(|| NAME.get_or_init(|| panic!("no name"))).is_err()));
}

#[relaysim::test]
fn client_reads_a_thread_local(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_checker(sim, || assert_eq!(REQUEST_COUNT.get(), 1));
}

/// Adds a host that receives a reference to `NEXT_ID` through the result, and reads `expected` from it.
fn add_monitor(sim: &mut Sim, expected: u32) -> Sender<&'static AtomicU32> {
    let (sender, receiver) = std::sync::mpsc::channel::<&AtomicU32>();
    let receiver = Rc::new(receiver);
    sim.add_host("monitor", move || {
        let receiver = receiver.clone();
        async move { (sleep(DELAY).await, receiver.recv().map(|next_id| assert_eq!(next_id.load(Relaxed), expected))).1 }
    });
    sender
}

#[relaysim::test]
fn host_reads_a_reference_from_a_channel(sim: &mut Sim) {
    let sender = add_monitor(sim, 2);
    add_hosts(sim, move |_| std::future::ready((handle_request(1), _ = sender.send(&NEXT_ID)).1));
}

#[relaysim::test]
fn host_reads_a_reference_of_a_client(sim: &mut Sim) {
    let sender = add_monitor(sim, 1);
    add_client(sim, "owner", async move { (handle_request(1), sender.send(&NEXT_ID).unwrap()).1 });
    add_client(sim, "client", async { sleep(2 * DELAY).await });
}

/// The address is taken outside `with_host`.
fn check_captured_reference() {
    let next_id = black_box(&NEXT_ID);
    let expected = with_host("stable", || NEXT_ID.load(Relaxed));
    assert!(expected > 1 && with_host("stable", || next_id.load(Relaxed)) == expected);
}

#[relaysim::test]
fn captured_reference_leads_to_the_inspected_host(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_limit(sim, || (check_captured_reference(), 0).1);
    add_checker(sim, check_captured_reference);
    add_client(sim, "writer", async {
        handle_request(1);
        sleep(DELAY).await;
        check_captured_reference();
        let count = black_box(&HISTOGRAM[0]);
        with_host("stable", || count.store(7, Relaxed));
        assert_eq!(with_host("stable", || HISTOGRAM[0].load(Relaxed)), 7);
        handle_request(2);
    });
}

#[relaysim::test]
fn reference_of_the_set_up_function_leads_to_each_process(sim: &mut Sim) {
    let next_id = black_box(&NEXT_ID);
    add_servers(sim, move |number| (handle_request(number), assert_eq!(next_id.load(Relaxed), number + 1)).1);
}

/// Hosts use the static at each instant, for more switches than a sample would cover.
#[relaysim::test]
fn one_of_many_busy_clients_reads_a_static_late(sim: &mut Sim) {
    sim.add_host("server", || async {
        loop {
            (NEXT_ID.fetch_add(1, Relaxed), sleep(DELAY / 100).await);
        }
        #[expect(unreachable_code)]
        Ok::<_, ()>(())
    });
    for index in 0..20 {
        add_client(sim, &format!("client-{index}"), async move {
            for step in 0..2000 {
                sleep(DELAY / 100).await;
                assert!((index, step) != (13, 1900) || NEXT_ID.load(Relaxed) == 1);
            }
        });
    }
}

#[relaysim::test]
fn client_reads_a_static_that_an_invariant_inspects(sim: &mut Sim) {
    add_servers(sim, |_| _ = get_counter(0).fetch_add(1, Relaxed));
    add_limit(sim, || with_host("checker", || get_counter(0).load(Relaxed)));
    add_checker(sim, || assert_eq!(get_counter(black_box(0)).load(Relaxed), 0));
}

#[relaysim::test]
fn inspection_and_client_have_one_copy(sim: &mut Sim) {
    let read_counts = || [get_counter(0).load(Relaxed), get_counter(1).load(Relaxed), HISTOGRAM[0].load(Relaxed) as u32];
    add_client(sim, "viewer", async move {
        sleep(DELAY).await;
        assert_eq!(read_counts(), [5, 0, 6]);
        get_counter(1).store(7, Relaxed);
        sleep(2 * DELAY).await;
    });
    add_client(sim, "inspector", async move {
        sleep(DELAY / 2).await;
        assert_eq!(with_host("viewer", read_counts), [0; 3]);
        with_host("viewer", || (get_counter(0).store(5, Relaxed), HISTOGRAM[0].store(6, Relaxed)));
        sleep(DELAY).await;
        assert_eq!(with_host("viewer", read_counts), [5, 7, 6]);
    });
}

#[relaysim::test]
fn client_selects_one_of_two_statics(sim: &mut Sim) {
    add_servers(sim, |_| _ = get_counter(0).fetch_add(1, Relaxed));
    add_checker(sim, || _ = get_counter(black_box(1)).fetch_add(1, Relaxed));
}

#[relaysim::test]
fn client_reads_a_static_through_a_table(sim: &mut Sim) {
    add_servers(sim, |_| _ = get_counter(0).fetch_add(1, Relaxed));
    add_checker(sim, || assert_eq!(get_counter(black_box(0)).load(Relaxed), 0));
}

#[relaysim::test]
fn invariant_reads_a_static_that_only_a_dead_process_has_modified(sim: &mut Sim) {
    let is_first = Rc::new(Cell::new(true));
    add_hosts(sim, move |name| std::future::ready(if name == "restarted" && is_first.take() { handle_request(1) }));
    let start_time = tokio::time::Instant::now();
    add_limit(sim, move || if start_time.elapsed() > 4 * DELAY { NEXT_ID.load(Relaxed) } else { 0 });
}

#[relaysim::test]
fn invariant_reads_a_static_before_hosts_modify_it(sim: &mut Sim) {
    add_servers(sim, |number| if number == 30 { handle_request(1) });
    add_limit(sim, || NEXT_ID.load(Relaxed));
}

#[relaysim::test]
fn client_restores_another_field_than_hosts_modify(sim: &mut Sim) {
    add_servers(sim, |_| _ = HISTOGRAM[black_box(0)].fetch_add(1, Relaxed));
    if sim.get_parameter("shows_bug").unwrap_or(false) {
        add_checker(sim, || _ = [1, u64::MAX].map(|change| black_box(&HISTOGRAM[1]).fetch_add(change, Relaxed)));
    }
}

#[relaysim::test]
fn client_reads_a_lazy_configuration_that_hosts_reload(sim: &mut Sim) {
    add_servers(sim, |number| *CONFIGURED_PORT.write().unwrap() += number);
    add_checker(sim, || assert_eq!(*CONFIGURED_PORT.read().unwrap(), 7000));
}

#[relaysim::test]
fn client_reads_under_nine_mutexes(sim: &mut Sim) {
    add_servers(sim, |_| *SHARDS[1].lock().unwrap() += 1);
    add_checker(sim, || SHARDS.iter().for_each(|count| assert_eq!(*count.lock().unwrap(), 0)));
}

#[relaysim::test]
fn invariant_reads_an_element_that_hosts_restore(sim: &mut Sim) {
    add_hosts(sim, |_| async {
        BUFFER.set(vec![10]);
        sleep(DELAY / 2).await;
        BUFFER.with_borrow_mut(|buffer| buffer[0] = 0);
    });
    add_limit(sim, || BUFFER.with_borrow(|buffer| buffer.iter().sum::<u8>().into()));
}

#[relaysim::test]
fn invariant_resets_its_count_of_stalls(sim: &mut Sim) {
    add_servers(sim, handle_request);
    let (mut previous_count, mut stall_count) = (0, 0);
    sim.add_periodic_invariant("progress", DELAY * 3 / 2, move || {
        let count = with_host("stable", || NEXT_ID.load(Relaxed));
        let has_progress = std::mem::replace(&mut previous_count, count) < count;
        stall_count = if has_progress { 0 } else { stall_count % 2 + 1 };
        if stall_count < 2 { Ok(()) } else { Err("no progress") }
    });
}

#[relaysim::test]
fn client_modifies_another_page_of_a_static(sim: &mut Sim) {
    add_servers(sim, |_| _ = HISTOGRAM[black_box(8000)].fetch_add(1, Relaxed));
    add_checker(sim, || {
        HISTOGRAM[black_box(0)].fetch_add(1, Relaxed);
        assert_eq!(HISTOGRAM.iter().map(|count| count.load(Relaxed)).sum::<u64>(), 1);
    });
}

#[relaysim::test]
fn invariant_reads_an_isolated_registry(sim: &mut Sim) {
    sim.isolate_statics("prometheus::*");
    add_hosts(sim, |_| async { prometheus::register_int_counter!("errors", "Error count").unwrap().inc() });
    add_limit(sim, || 10 * prometheus::gather().len() as u32);
}

#[relaysim::test]
fn destructor_of_a_killed_process_releases_a_lease(sim: &mut Sim) {
    struct Lease(Rc<Cell<u32>>);
    impl Drop for Lease {
        fn drop(&mut self) {
            self.0.update(|release_count| release_count + 1);
        }
    }
    let [release_count, host_release_count] = std::array::repeat(Rc::new(Cell::new(0)));
    add_hosts(sim, move |_| {
        let lease = Lease(host_release_count.clone());
        async { drop((lease, std::future::pending::<()>().await)) }
    });
    let checks_count = sim.get_parameter("shows_bug").unwrap_or(false);
    add_checker(sim, move || assert!(!checks_count || release_count.get() == 0));
}

#[relaysim::test]
fn client_restores_a_static_within_one_poll(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_checker(sim, || _ = [black_box(&NEXT_ID).fetch_add(1, Relaxed), black_box(&NEXT_ID).fetch_sub(1, Relaxed)]);
}

#[relaysim::test]
fn client_reads_and_later_restores_a_bounded_gauge(sim: &mut Sim) {
    add_servers(sim, handle_request);
    add_client(sim, "peer", async {
        for _ in 0..200 {
            sleep(DELAY / 100).await;
            assert_eq!(NEXT_ID.load(Relaxed), 1);
        }
        black_box(&NEXT_ID).fetch_update(Relaxed, Relaxed, |count| (count < 10).then_some(count + 1)).unwrap();
        assert_eq!(black_box(&NEXT_ID).fetch_sub(1, Relaxed), 2);
    });
}

#[relaysim::test]
fn client_restores_a_static_under_its_lock(sim: &mut Sim) {
    add_servers(sim, |_| *LOCKED_COUNT.lock().unwrap() += 1);
    add_checker(sim, || {
        let guard = LOCKED_COUNT.lock();
        assert!(LOCKED_COUNT.try_lock().is_err());
        drop(guard);
        *LOCKED_COUNT.try_lock().unwrap() += 1;
        *LOCKED_COUNT.lock().unwrap() -= 1;
    });
}

#[relaysim::test]
fn client_acquires_a_lock_that_hosts_hold_across_polls(sim: &mut Sim) {
    add_hosts(sim, |_| async { drop((LOCK.lock(), sleep(DELAY / 2).await)) });
    add_checker(sim, || drop(LOCK.lock()));
}

#[relaysim::test]
fn client_reads_under_a_mutex(sim: &mut Sim) {
    add_servers(sim, |_| *LOCKED_COUNT.lock().unwrap() += 1);
    add_checker(sim, || (0..2).for_each(|_| assert_eq!(*LOCKED_COUNT.lock().unwrap(), 0)));
}

#[relaysim::test]
fn client_reads_under_two_mutexes(sim: &mut Sim) {
    add_servers(sim, |_| *statics::LOCKED_COUNTS[1].lock().unwrap() += 1);
    add_checker(sim, || statics::LOCKED_COUNTS.iter().for_each(|count| assert_eq!(*count.lock().unwrap(), 0)));
}

#[relaysim::test]
fn client_modifies_another_field_than_hosts(sim: &mut Sim) {
    add_servers(sim, |_| *statics::LOCKED_COUNTS[1].lock().unwrap() += 1);
    add_checker(sim, || *statics::LOCKED_COUNTS[0].lock().unwrap() += 1);
}

#[relaysim::test]
fn client_reads_under_a_mutex_of_tokio(sim: &mut Sim) {
    add_hosts(sim, |_| async { *statics::ASYNC_COUNT.lock().await += 1 });
    add_client(sim, "checker", async {
        sleep(DELAY / 2).await;
        assert_eq!(*statics::ASYNC_COUNT.lock().await, 0);
    });
}

#[relaysim::test]
fn client_reads_under_a_read_lock(sim: &mut Sim) {
    add_servers(sim, |number| ERROR_CODES.write().unwrap().push(number));
    add_checker(sim, || {
        assert_eq!(*ERROR_CODES.read().unwrap(), *ERROR_CODES.read().unwrap());
        assert!(ERROR_CODES.try_write().unwrap().is_empty());
    });
}

#[relaysim::test]
fn invariant_reads_constant_thread_locals(sim: &mut Sim) {
    fn check_constants() {
        CODECS.with(|codecs| assert_eq!(codecs, &["opus"]));
        assert_eq!((RETRY_BOUNDS.with(|&bounds| bounds), TIMEOUT_NS.with(|&time_ns| time_ns)), ([1, 10], 60_000_000_000));
    }
    add_servers(sim, |_| {
        check_constants();
        let wait = || tokio::runtime::Handle::current().block_on(sleep(DELAY / 4));
        tokio::task::spawn_blocking(move || (check_constants(), wait()));
    });
    add_limit(sim, || (check_constants(), 0).1);
}

#[relaysim::test]
fn invariant_reads_a_thread_local_buffer_that_hosts_empty_again(sim: &mut Sim) {
    add_hosts(sim, |_| async { _ = (BUFFER.set(vec![0; 10]), sleep(DELAY / 2).await, BUFFER.take()) });
    add_limit(sim, || BUFFER.with_borrow(Vec::len) as u32);
}

#[relaysim::test]
fn invariant_reads_a_thread_local_buffer_of_a_dead_process(sim: &mut Sim) {
    let is_first = Rc::new(Cell::new(true));
    add_hosts(sim, move |name| std::future::ready(BUFFER.set(vec![10 * u8::from(name == "restarted" && is_first.take())])));
    add_limit(sim, || BUFFER.with_borrow(|buffer| buffer.iter().sum::<u8>().into()));
}

#[relaysim::test]
fn busy_client_reads_a_static_that_hosts_log(sim: &mut Sim) {
    sim.add_host("server", || async {
        for index in 0.. {
            sleep(DELAY / 100).await;
            if index % 25 == 0 {
                HISTOGRAM.iter().step_by(512).for_each(|count| _ = count.fetch_add(1, Relaxed));
            }
            if index % 2 == 0 {
                log::debug!("{}", HISTOGRAM.iter().step_by(512).map(|count| count.load(Relaxed)).sum::<u64>());
            }
        }
        Ok::<_, ()>(())
    });
    add_client(sim, "checker", async {
        for _ in 0..40_010 {
            sleep(DELAY / 100).await;
        }
        log::debug!("{}", with_host("server", || HISTOGRAM[0].load(Relaxed)));
        assert_eq!(black_box(&HISTOGRAM)[0].load(Relaxed), 0);
    });
}

#[relaysim::test]
fn invariant_reports_repeated_checks(sim: &mut Sim) {
    add_servers(sim, handle_request);
    let mut previous_time = None;
    sim.add_periodic_invariant("rate", DELAY * 3 / 2, move || {
        let time = tokio::time::Instant::now();
        if previous_time.replace(time) == Some(time) {
            relaysim::reach_marker("repeated check");
            relaysim::record_value("repeated check", 0.0);
        }
        Ok::<(), u8>(())
    });
}

#[inline(never)]
fn locate_thread_local() -> usize {
    black_box(REQUEST_COUNT.with(|count| count.as_ptr().addr()))
}

/// After enough inspections without a thread-local, the simulator defers the switch of the thread pointer to the next use.
#[relaysim::test]
fn invariant_uses_a_thread_local_after_many_inspections(sim: &mut Sim) {
    let request_counts = relaysim::HostState::<u32>::new_volatile();
    let host_counts = request_counts.clone();
    add_hosts(sim, move |_| {
        let counts = host_counts.clone();
        async move {
            loop {
                handle_request(counts.update_value(|count| (*count += 1, *count).1));
                sleep(DELAY / 4).await;
            }
        }
    });
    let (own_address, mut check_count) = (locate_thread_local(), 0);
    sim.add_invariant("own copies", move || {
        let hosts = ["stable", "restarted"].map(|name| (name, request_counts.read_value(name, |count| count + 1)));
        for (name, expected) in hosts.into_iter().cycle().take(5000) {
            assert_eq!(with_host(name, || NEXT_ID.load(Relaxed)), expected, "{name}");
        }
        let read_count = || black_box(&REQUEST_COUNT).get();
        check_count += 1;
        let (name, expected) = hosts[check_count / 4 % 2];
        match check_count % 4 {
            0 => assert_eq!(with_host(name, read_count), expected, "{name}"),
            1 => assert_eq!(with_host(name, || (with_host("client", || ()), read_count()).1), expected, "{name}"),
            2 => assert_eq!(locate_thread_local(), own_address),
            _ => {}
        }
        Ok::<(), &str>(())
    });
}
