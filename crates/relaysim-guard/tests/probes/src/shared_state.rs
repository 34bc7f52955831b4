//! Probes of the detector of shared state. One process acts as each shard in turn, and prints the conflicts.

use relaysim_guard::SharedStateDetector;
use relaysim_model::{HostId, MemoryAccess, SharedStateDetection};
use std::cell::Cell;
use std::hint::black_box;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

static TICK: AtomicU64 = AtomicU64::new(0);
static HOST: AtomicU32 = AtomicU32::new(0);

/// Returns the state that `create_state` shares, after the fork would have happened.
fn set_up<T>(create_state: impl FnOnce() -> T, clone_constants: impl Fn(&T) -> Box<dyn std::any::Any>) -> T {
    SharedStateDetector.set_tracking(true);
    let state = black_box(create_state());
    SharedStateDetector.set_tracking(false);
    let clones = Cell::new(None);
    SharedStateDetector
        .find_reference_counts(&mut || clones.set(Some(clone_constants(&state))), &mut || drop(clones.take()));
    SharedStateDetector.prepare_shards(3).unwrap();
    state
}

fn clone_nothing<T>(_: &T) -> Box<dyn std::any::Any> {
    Box::new(())
}

/// Calls `access` as the host with the number `shard_index`.
fn call_in_shard<T>(shard_index: u32, tick: u64, access: impl FnOnce() -> T) {
    HOST.store(shard_index, Relaxed);
    TICK.store(tick, Relaxed);
    SharedStateDetector
        .enter_shard(shard_index, || MemoryAccess { tick: TICK.load(Relaxed), host: HostId(HOST.load(Relaxed)) });
    black_box(black_box(access)());
}

/// Formats the conflict up to `end_tick` as the host and tick of both accesses.
fn find_conflict(end_tick: u64) -> String {
    SharedStateDetector.find_conflict(end_tick).map_or("none".into(), |conflict| {
        let [write, other] = [conflict.write, conflict.other_access].map(|access| (access.host.0, access.tick));
        format!("{write:?} {other:?}{}", if conflict.is_constant { " constant" } else { "" })
    })
}

fn map_page(protection: i32) -> *mut u8 {
    unsafe { libc::mmap(std::ptr::null_mut(), 4096, protection, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0).cast() }
}

#[inline(never)]
fn create_counter() -> Rc<Cell<u64>> {
    black_box(Rc::default())
}

pub fn run_probe(name: &str) -> String {
    match name {
        // The shards run in either order of real time.
        "shared_state_order" | "shared_state_reverse_order" => {
            let counters = set_up(|| [(); 2].map(|()| create_counter()), clone_nothing);
            let mut steps: [&dyn Fn(); 3] = [
                &|| call_in_shard(0, 10, || counters.each_ref().map(|counter| counter.set(1))),
                &|| call_in_shard(1, 30, || counters[0].get()),
                &|| call_in_shard(2, 20, || counters[1].get()),
            ];
            if name.contains("reverse") {
                steps.reverse();
            }
            steps.iter().for_each(|step| step());
            format!(
                "{}; {}; {}; {:?}",
                find_conflict(19),
                find_conflict(20),
                find_conflict(99),
                SharedStateDetector.get_conflict_tick()
            )
        }
        // More blocks than Linux allows mappings, of which neighbours have different protections and writers.
        "shared_state_private_blocks" => {
            let create_blocks =
                || (Vec::from_iter((0..70_000).map(|_| Box::new(Cell::new(0_u8)))), vec![7_u8; 100_000]);
            let (blocks, constant) = set_up(create_blocks, clone_nothing);
            for shard_index in [0, 1] {
                call_in_shard(shard_index, 1, || {
                    blocks.iter().skip(shard_index as usize).step_by(2).for_each(|block| black_box(block).set(1));
                    constant.iter().copied().max()
                });
            }
            let earlier_conflict = find_conflict(99);
            call_in_shard(1, 2, || blocks[69_998].get());
            format!("{earlier_conflict}; {}", find_conflict(99))
        }
        "shared_state_constant" => {
            let other_bytes =
                || [bytes::BytesMut::from(&[1; 9][..]).split_to(5).freeze(), bytes::Bytes::from_owner(vec![1; 9])];
            let create_state = || {
                (
                    Rc::new(Cell::new(0_u8)),
                    bytes::Bytes::from(vec![1; 100]),
                    Rc::new(0_u128),
                    Rc::new(0_u8),
                    other_bytes(),
                )
            };
            let state = set_up(create_state, |state| {
                Box::new((state.0.clone(), state.1.clone(), state.2.clone(), state.4.clone()))
            });
            for shard_index in [0, 1] {
                call_in_shard(shard_index, 1, || {
                    (state.0.clone().get(), state.1.slice(5..)[0], *black_box(state.2.clone()))
                });
                call_in_shard(shard_index, 1, || state.4.clone());
                call_in_shard(shard_index, 3, || state.3.clone());
            }
            let earlier_conflicts = format!("{}; {}", find_conflict(2), find_conflict(3));
            call_in_shard(2, 2, || state.0.set(1));
            format!("{earlier_conflicts}; {}", find_conflict(2))
        }
        // Neither value is a constant, although a clone of each raises a count.
        "shared_state_other_counts" => {
            struct Handle(Rc<(Cell<usize>, Cell<usize>)>);
            impl Clone for Handle {
                fn clone(&self) -> Self {
                    self.0.1.set(self.0.1.get() + 1);
                    Self(self.0.clone())
                }
            }
            impl Drop for Handle {
                fn drop(&mut self) {
                    self.0.1.set(self.0.1.get() - 1);
                }
            }
            let create_state = || {
                let token = Rc::new(0_u64);
                (Handle(Rc::new((0.into(), 1.into()))), Rc::downgrade(&token), token)
            };
            let (handle, weak, token) = set_up(create_state, |state| Box::new((state.0.clone(), state.1.clone())));
            call_in_shard(0, 5, || handle.0.0.set(1));
            call_in_shard(1, 5, || handle.0.0.get());
            let earlier_conflict = find_conflict(99);
            call_in_shard(0, 2, || drop(token));
            call_in_shard(1, 3, || weak.strong_count());
            format!("{earlier_conflict}; {}", find_conflict(99))
        }
        "shared_state_mapping" => {
            let protections = [libc::PROT_READ | libc::PROT_WRITE, libc::PROT_READ];
            let [writable, readable] = set_up(|| protections.map(map_page), clone_nothing);
            call_in_shard(0, 1, || unsafe { (writable.read_volatile(), readable.read_volatile()) });
            call_in_shard(1, 5, || unsafe { (writable.write_volatile(1), readable.read_volatile()) });
            let earlier_conflict = find_conflict(99);
            call_in_shard(2, 3, || unsafe {
                (libc::mprotect(readable.cast(), 4096, protections[0]), readable.write_volatile(1))
            });
            format!("{earlier_conflict}; {}", find_conflict(99))
        }
        "shared_state_log_statement" => {
            let counter = set_up(create_counter, clone_nothing);
            call_in_shard(0, 1, || counter.set(1));
            let mut earlier_conflict = String::new();
            call_in_shard(1, 2, || {
                relaysim_guard::enter_print_scope();
                black_box(&counter).set(black_box(&counter).get() + 1);
                relaysim_guard::exit_print_scope();
                earlier_conflict = find_conflict(99);
                TICK.store(3, Relaxed);
                black_box(&counter).get()
            });
            format!("{earlier_conflict}; {}", find_conflict(99))
        }
        // Both calls have the same depth. Their blocks have grown, and reuse the pages of freed ones.
        "shared_state_sites" => {
            let create_counters = || {
                drop(black_box(Vec::from_iter((0..100).map(|_| create_counter()).filter(|_| black_box(true)))));
                let unshared = create_counter();
                let shared = create_counter(); // The site of the conflict.
                [unshared, shared]
            };
            let counters = set_up(create_counters, clone_nothing);
            (0..2).for_each(|shard_index| call_in_shard(shard_index, 1, || counters[1].set(1)));
            let conflict = SharedStateDetector.find_conflict(1).unwrap();
            conflict.backtrace.iter().map(|address| format!("{address:x} ")).collect()
        }
        _ => panic!("unknown probe {name}"),
    }
}
