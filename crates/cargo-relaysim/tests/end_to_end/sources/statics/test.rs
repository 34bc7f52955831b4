//! The name of this target is `tokio`, so only the crate's hash distinguishes its variables from the facade's.

mod checks;
mod crates;
mod instructions;
mod scenario;
mod threads;

use relaysim::{Sim, with_host};
use scenario::{DELAY, add_client, add_hosts, add_servers};
use statics::{HISTOGRAM, NAME, NEXT_ID, REQUEST_COUNT, SESSIONS, TABLE, handle_request};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hint::black_box;
use std::rc::Rc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use tokio::time::sleep;

static TEST_COUNT: AtomicU32 = AtomicU32::new(1);
thread_local!(static TEST_NUMBERS: RefCell<Vec<u32>> = RefCell::default());

fn count_request(expected: u32) {
    assert_eq!(TEST_COUNT.fetch_add(1, Relaxed), expected);
}

#[relaysim::test]
fn undeclared_application_statics(sim: &mut Sim) {
    add_servers(sim, handle_request);
}

/// With this many hosts, the prefetcher samples the statics that some polls use.
#[relaysim::test]
fn sampled_polls_use_the_copies_of_their_process(sim: &mut Sim) {
    for index in 0..600 {
        add_client(sim, &format!("client-{index}"), async {
            for number in 1..=8 {
                handle_request(number);
                assert_eq!(with_host("idle", || NEXT_ID.load(Relaxed)), 1);
                sleep(DELAY).await;
            }
        });
    }
    sim.add_host("idle", std::future::pending::<Result<(), ()>>);
}

#[relaysim::test]
fn pointers_and_offsets_lead_to_the_copy_of_the_process(sim: &mut Sim) {
    let count_request = |number| {
        assert_eq!(statics::get_counter(1).fetch_add(1, Relaxed) + 1, number);
        assert_eq!(statics::SELECTED_COUNTER.lock().unwrap().load(Relaxed), number);
        assert_eq!(statics::count_port(black_box(7200)), number.into());
    };
    add_servers(sim, count_request);
    // The first client of a type uses the linked addresses.
    for index in 0..3 {
        add_client(sim, &format!("viewer-{index}"), async move {
            for number in 1..100 {
                count_request(number);
                sleep(DELAY / 100).await;
            }
        });
    }
}

#[relaysim::test]
fn statics_keep_an_alignment_above_the_page_size(sim: &mut Sim) {
    #[repr(align(65536))]
    struct Arena(AtomicU32);
    static ZEROED_ARENA: Arena = Arena(AtomicU32::new(0));
    static ARENA: Arena = Arena(AtomicU32::new(1));
    sim.isolate_statics("*ARENA");
    add_servers(sim, |number| {
        let counts = [&ZEROED_ARENA, &ARENA].map(|arena| black_box(&arena.0));
        assert_eq!(counts.map(|count| (count.as_ptr().addr() % 65536, count.fetch_add(1, Relaxed))), [(0, number - 1), (0, number)]);
    });
}

#[relaysim::test]
fn hosts_have_their_own_addresses(sim: &mut Sim) {
    let addresses = Rc::new(RefCell::new(BTreeSet::new()));
    let host_addresses = addresses.clone();
    add_hosts(sim, move |_| {
        host_addresses.borrow_mut().extend([(&raw const NEXT_ID).addr(), HISTOGRAM.as_ptr().addr()]);
        async {}
    });
    let expected_count = if cfg!(target_arch = "x86_64") { 4 } else { 2 };
    add_client(sim, "checker", async move { (sleep(DELAY / 2).await, assert_eq!(addresses.borrow().len(), expected_count)).1 });
}

#[relaysim::test]
fn shared_application_statics(sim: &mut Sim) {
    sim.share_statics("statics::*");
    add_servers(sim, handle_request);
}

#[relaysim::test]
fn undeclared_test_static(sim: &mut Sim) {
    add_servers(sim, count_request);
}

#[relaysim::test]
fn undeclared_test_thread_local(sim: &mut Sim) {
    add_servers(sim, |number| TEST_NUMBERS.with_borrow_mut(|numbers| numbers.push(number)));
}

#[relaysim::test]
fn undeclared_test_static_in_the_last_poll(sim: &mut Sim) {
    add_client(sim, "client", async { count_request(1) });
}

#[relaysim::test]
fn single_host_modifies_a_test_static(sim: &mut Sim) {
    sim.add_host("server", || async { (sleep(DELAY).await, count_request(1), std::future::pending::<Result<(), ()>>().await).2 });
    add_client(sim, "client", async { sleep(2 * DELAY).await });
}

/// The seed decides whether the host or the client has the last turn.
#[relaysim::test]
fn host_modifies_a_test_static_in_the_last_tick(sim: &mut Sim) {
    sim.add_host("server", || async {
        sleep(DELAY).await;
        count_request(1);
        std::future::pending::<Result<(), ()>>().await
    });
    add_client(sim, "client", async { sleep(DELAY).await });
}

#[relaysim::test]
fn unmodified_test_static(sim: &mut Sim) {
    static LIMIT: Mutex<u32> = Mutex::new(1000);
    add_servers(sim, |number| assert!(number < *LIMIT.lock().unwrap()));
}

#[relaysim::test]
fn isolated_test_static(sim: &mut Sim) {
    sim.share_statics("tokio::*");
    sim.isolate_statics("tokio::TEST_COUNT");
    add_servers(sim, count_request);
}

#[relaysim::test]
fn shared_test_variables(sim: &mut Sim) {
    let append_count = || TEST_NUMBERS.with_borrow_mut(|numbers| numbers.push(TEST_COUNT.fetch_add(1, Relaxed)));
    append_count();
    sim.share_statics("tokio::TEST_*");
    add_hosts(sim, move |_| async move { tokio::task::spawn_blocking(append_count).await.unwrap() });
    add_client(sim, "checker", async {
        sleep(5 * DELAY).await;
        assert_eq!(TEST_NUMBERS.take(), [1, 2, 3, 4, 5]);
    });
}

#[relaysim::test]
fn undeclared_set_up_change(sim: &mut Sim) {
    SESSIONS.lock().unwrap().insert(1, "set-up".into());
    REQUEST_COUNT.set(7);
    add_servers(sim, handle_request);
}

#[relaysim::test]
fn isolated_set_up_change(sim: &mut Sim) {
    SESSIONS.lock().unwrap().insert(1, "set-up".into());
    REQUEST_COUNT.set(7);
    sim.isolate_statics("statics::*");
    add_servers(sim, handle_request);
}

#[relaysim::test]
fn invariant_reads_the_copy_of_the_test(sim: &mut Sim) {
    add_servers(sim, handle_request);
    let mut check_count = 0;
    sim.add_invariant("few requests", move || {
        check_count += 1;
        if check_count == 30 && NEXT_ID.load(Relaxed) > 1 { Err("too many requests") } else { Ok(()) }
    });
}

#[relaysim::test]
fn invariant_reads_the_copy_of_a_host(sim: &mut Sim) {
    add_servers(sim, handle_request);
    sim.add_invariant("few requests", || match with_host("stable", || NEXT_ID.load(Relaxed)) {
        ..30 => Ok(()),
        next_id => Err(next_id),
    });
}

#[relaysim::test]
fn client_reads_the_copy_of_a_host(sim: &mut Sim) {
    sim.isolate_statics("statics::NEXT_ID");
    add_hosts(sim, |name| async move { (1..name.len() as u32).for_each(handle_request) });
    add_client(sim, "checker", async {
        let read_state = || (NEXT_ID.load(Relaxed), REQUEST_COUNT.get());
        sleep(DELAY / 2).await;
        // The host is down in every second iteration.
        for expected in [9, 1, 9, 1] {
            let states = [with_host("stable", read_state), with_host("restarted", read_state), read_state()];
            assert_eq!(states, [(6, 6), (expected, expected), (1, 1)]);
            std::panic::catch_unwind(|| with_host("restarted", || panic!("caught"))).unwrap_err();
            assert_eq!(read_state(), (1, 1));
            sleep(DELAY).await;
        }
    });
}

#[relaysim::test]
fn client_reads_its_own_copy(sim: &mut Sim) {
    add_client(sim, "server", async { handle_request(1) });
    add_client(sim, "checker", async {
        sleep(DELAY).await;
        assert_eq!(NEXT_ID.load(Relaxed), 2, "no request");
    });
}

#[relaysim::test]
fn reference_reaches_another_host(sim: &mut Sim) {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    add_client(sim, "owner", async { sender.send(NAME.get_or_init(|| Box::new(7))).unwrap() });
    add_client(sim, "user", async { assert_eq!(**receiver.await.unwrap(), 7) });
}

#[relaysim::test]
fn reference_leaves_with_host(sim: &mut Sim) {
    add_client(sim, "owner", async {});
    add_client(sim, "client", async { _ = with_host("owner", || &NEXT_ID) });
}

#[relaysim::test]
fn lock_guard_leaves_with_host(sim: &mut Sim) {
    add_client(sim, "owner", async {});
    add_client(sim, "client", async { drop(with_host("owner", || SESSIONS.lock().unwrap())) });
}

#[relaysim::test]
fn reference_leaves_host_state(sim: &mut Sim) {
    let state = relaysim::HostState::<Option<&AtomicU32>>::new_persistent();
    let owner_state = state.clone();
    add_client(sim, "owner", async move { owner_state.update_value(|value| *value = Some(&NEXT_ID)) });
    add_client(sim, "user", async move {
        sleep(DELAY).await;
        state.read_value("owner", |_| ());
    });
}

#[relaysim::test]
fn reference_into_the_heap_can_leave_with_host(sim: &mut Sim) {
    add_client(sim, "owner", async {
        NAME.get_or_init(|| Box::new(7));
        sleep(2 * DELAY).await;
    });
    add_client(sim, "user", async {
        sleep(DELAY).await;
        assert_eq!(with_host("owner", || NAME.get().map(|name| &**name)), Some(&7));
    });
}

/// Phases of frequent and rare use take each page through all of its states.
#[relaysim::test]
fn large_statics_match_a_model(sim: &mut Sim) {
    for host_index in 0..6 {
        let mut rng = sim.create_rng(&host_index.to_string());
        add_client(sim, &format!("host-{host_index}"), async move {
            let (mut expected, offset) = (vec![0; HISTOGRAM.len()], host_index / 4);
            for step in 0..3000 * (3 - offset) {
                if rng.draw_bool([1.0, 0.002][step as usize / 1000 % 2]) {
                    let index = rng.draw_below(4096) as usize;
                    let table = TABLE.get_or_init(|| std::array::from_fn(|index| index as u32 + offset));
                    assert_eq!(black_box(table)[index], index as u32 + offset);
                    assert_eq!(HISTOGRAM[index / 64 * 128].fetch_add(1, Relaxed), expected[index / 64]);
                    expected[index / 64] += 1;
                }
                sleep(DELAY / 100).await;
            }
        });
    }
}

#[relaysim::test]
fn process_ids_are_distinct(sim: &mut Sim) {
    let process_ids = Rc::new(RefCell::new(BTreeSet::from([std::process::id()])));
    add_hosts(sim, move |_| {
        let process_id = std::process::id();
        assert!(process_ids.borrow_mut().insert(process_id));
        async move { assert_eq!(tokio::task::spawn_blocking(std::process::id).await.unwrap(), process_id) }
    });
}
