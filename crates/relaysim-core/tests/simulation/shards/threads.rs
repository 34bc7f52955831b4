//! Runs each shard on a thread of the test. Instead of a fork, each repeats the set-up function.

use relaysim_core::process::get_process_index;
use relaysim_core::{Hooks, RunOptions, ShardMerger, ShardOptions, ShardRole, ShardRuntime, SharedMemory, Sim, run};
use relaysim_model::{
    Branch, FaultSchedule, RunSummary, ShardAssignment, ShardCount, ShardMessage, ShardPhase, ShardProfile,
};
use std::cell::Cell;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Condvar, Mutex};

const MEMORY_SIZE: usize = 256 << 20;

/// The inputs of a run besides its shard count.
#[derive(Clone, Default)]
pub struct Inputs {
    pub seed: u64,
    pub schedule: Option<FaultSchedule>,
    pub branch: Option<Branch>,
    pub assignment: Option<ShardAssignment>,
    pub is_probe: bool,
    pub predicts_end: bool,
}

thread_local! {
    /// What the latest run on this thread has reported.
    pub static PROPOSED_ASSIGNMENT: Cell<Option<ShardAssignment>> = const { Cell::new(None) };
    pub static PROFILE: Cell<Option<ShardProfile>> = const { Cell::new(None) };
}

enum Output {
    Message(ShardMessage),
    Summary(Box<RunSummary>),
}

enum ThreadRuntime {
    Shard { index: usize, memory_address: usize, predicts_end: bool, sender: Sender<(usize, Output)> },
    Supervisor(Receiver<(usize, Output)>),
}

fn get_sleep_queue(address: *const u32) -> &'static (Mutex<()>, Condvar) {
    static QUEUES: [(Mutex<()>, Condvar); 251] = [const { (Mutex::new(()), Condvar::new()) }; _];
    &QUEUES[address.addr() % QUEUES.len()]
}

impl ShardRuntime for ThreadRuntime {
    fn start_shards(&self, _: ShardCount) -> ShardRole {
        let &Self::Shard { index, memory_address, .. } = self else { return ShardRole::Supervisor };
        // SAFETY: `run_shards` has allocated the memory for these threads alone.
        ShardRole::Shard(index, unsafe { SharedMemory::new(memory_address as *mut u8, MEMORY_SIZE) })
    }

    fn predicts_end(&self) -> bool {
        matches!(self, Self::Shard { predicts_end: true, .. })
    }

    fn spin_until(&self, _: &dyn Fn() -> bool) {}

    /// A lost wake makes the test hang.
    fn sleep_on_word(&self, address: *const u32, value: u32) {
        // SAFETY: the word is in the shared memory.
        let has_value = |_: &mut ()| unsafe { address.read_volatile() } == value;
        let (lock, condition) = get_sleep_queue(address);
        drop(condition.wait_while(lock.lock().unwrap(), has_value));
    }

    fn wake_sleeper(&self, address: *const u32) {
        let (lock, condition) = get_sleep_queue(address);
        drop(lock.lock());
        condition.notify_all();
    }

    fn set_phase(&self, _: ShardPhase) {}

    fn propose_assignment(&self, assignment: ShardAssignment) {
        PROPOSED_ASSIGNMENT.set(Some(assignment));
    }

    fn report_profile(&self, profile: ShardProfile) {
        PROFILE.set(Some(profile));
    }

    fn send_message(&self, message: ShardMessage) {
        let Self::Shard { index, sender, .. } = self else { panic!("the supervisor sent a message") };
        sender.send((*index, Output::Message(message))).unwrap();
    }

    fn supervise_shards(&self, merger: &mut ShardMerger) {
        let Self::Supervisor(receiver) = self else { panic!("a shard acts as the supervisor") };
        let mut running_count = merger.get_shard_count();
        while running_count > 0 {
            match receiver.recv().unwrap() {
                (shard, Output::Message(message)) => merger.add_message(shard, message),
                (shard, Output::Summary(summary)) => {
                    assert!(merger.add_summary(shard, *summary));
                    running_count -= 1;
                }
            }
        }
        merger.find_end();
    }
}

pub fn run_shards(shard_count: usize, inputs: &Inputs, set_up: &(dyn Fn(&mut Sim) + Sync)) -> RunSummary {
    let run_process = |runtime: ThreadRuntime| {
        let Inputs { seed, schedule, branch, assignment, is_probe, .. } = inputs.clone();
        // Every stalled task gets one sample, so the result shows which were selected.
        let hooks = Hooks { capture_backtrace: Some(|| vec![get_process_index() as u64]), ..Hooks::default() };
        let runtime: &dyn ShardRuntime = Box::leak(Box::new(runtime));
        let shards = (shard_count > 1).then(|| ShardOptions {
            count: shard_count.try_into().unwrap(),
            assignment,
            is_probe,
            runtime,
        });
        run(RunOptions { seed, schedule, branch, shards, hooks, ..RunOptions::default() }, set_up)
    };
    let (mut memory, (sender, receiver)) = (vec![0_u8; MEMORY_SIZE + 128], channel());
    let memory_address = (memory.as_mut_ptr() as usize).next_multiple_of(128);
    std::thread::scope(|scope| {
        for index in (0..shard_count).filter(|_| shard_count > 1) {
            let sender = sender.clone();
            scope.spawn(move || {
                let predicts_end = inputs.predicts_end;
                let summary =
                    run_process(ThreadRuntime::Shard { index, memory_address, predicts_end, sender: sender.clone() });
                sender.send((index, Output::Summary(Box::new(summary)))).unwrap();
            });
        }
        run_process(ThreadRuntime::Supervisor(receiver))
    })
}
