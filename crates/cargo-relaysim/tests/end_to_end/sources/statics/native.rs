//! The state of C code, and of a constructor that allocates.

mod scenario;

use relaysim::Sim;
use scenario::{add_client, add_hosts, add_servers};
use std::sync::Mutex;

#[link(name = "counter")]
unsafe extern "C" {
    safe fn increment_counter() -> u32;
    safe fn increment_thread_counter() -> u32;
    safe fn get_method_table() -> &'static &'static u32;
}

static NUMBERS: Mutex<Vec<u32>> = Mutex::new(Vec::new());

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn initialize_numbers() {
        NUMBERS.lock().unwrap().push(0);
    }
    initialize_numbers
};

#[relaysim::test]
fn allocating_constructor_runs_in_each_process(sim: &mut Sim) {
    sim.isolate_statics("native::NUMBERS");
    add_servers(sim, |number| {
        NUMBERS.lock().unwrap().push(number);
        assert_eq!(*NUMBERS.lock().unwrap(), Vec::from_iter(0..=number));
    });
}

#[relaysim::test]
fn c_statics_are_isolated(sim: &mut Sim) {
    sim.isolate_statics("native::NUMBERS");
    add_servers(sim, |number| assert_eq!((increment_counter(), increment_thread_counter()), (100 + number, number)));
    // Each process creates a key, and glibc has 1,024.
    for index in 0..1100 {
        add_client(sim, &format!("client-{index}"), async { assert_eq!(increment_thread_counter(), 1) });
    }
}

#[relaysim::test]
fn c_object_of_the_set_up_function_stays_valid(sim: &mut Sim) {
    sim.isolate_statics("native::NUMBERS");
    let table = get_method_table();
    add_hosts(sim, move |_| async move { assert_eq!(**std::hint::black_box(table), 7) });
}

#[relaysim::test]
fn host_without_a_process_has_the_results_of_constructors(sim: &mut Sim) {
    sim.isolate_statics("native::NUMBERS");
    add_servers(sim, |number| NUMBERS.lock().unwrap().push(number));
    add_client(sim, "inspector", async {
        for _ in 0..15 {
            tokio::time::sleep(scenario::DELAY / 3).await;
            assert_eq!(relaysim::with_host("restarted", || NUMBERS.lock().unwrap().first().copied()), Some(0));
        }
    });
}
