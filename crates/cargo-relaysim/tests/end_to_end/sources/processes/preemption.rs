//! Correct programs that a preemption must not fail.

use crate::add_checking_client;
use crate::races::{MILLISECOND, add_spinning_tasks, increment_atomic};
use relaysim::Sim;
use std::cell::{RefCell, UnsafeCell};
use std::future::pending;
use std::io;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use tokio::time::sleep;

fn reach_points() {
    increment_atomic(&AtomicU64::new(0));
}

/// Spawns tasks that keep calling `operation`.
fn spawn_callers(operation: impl Fn() + Clone + Send + 'static) {
    for operation in vec![operation; 4] {
        tokio::spawn(async move {
            for _ in 0..20 {
                operation();
                sleep(MILLISECOND).await;
            }
        });
    }
}

fn add_callers(sim: &mut Sim, operation: impl Fn() + Clone + Send + 'static) {
    for name in ["server-0", "server-1"] {
        let operation = operation.clone();
        sim.add_host(name, move || {
            spawn_callers(operation.clone());
            pending::<io::Result<()>>()
        });
    }
    add_checking_client(sim, || {});
}

/// Without a preemption, `send` precedes the first call of `has_received`.
fn add_busy_receiver<S: Send + 'static, R: Send + 'static>(
    sim: &mut Sim,
    create_channel: fn() -> (S, R),
    send: fn(S),
    has_received: fn(&mut R) -> bool,
) {
    add_callers(sim, move || {
        let (sender, mut receiver) = create_channel();
        tokio::spawn(async move { while !has_received(&mut receiver) {} });
        reach_points();
        send(sender);
    });
}

#[relaysim::test]
fn loop_on_an_atomic_of_a_dependency_passes(sim: &mut Sim) {
    let create_channel = tokio::sync::oneshot::channel;
    add_busy_receiver(sim, create_channel, |sender| _ = sender.send(()), |receiver| receiver.try_recv().is_ok());
}

#[relaysim::test]
fn loop_on_a_lock_of_a_dependency_passes(sim: &mut Sim) {
    let create_channel = || tokio::sync::watch::channel(false);
    add_busy_receiver(sim, create_channel, |sender| _ = sender.send(true), |receiver| *receiver.borrow());
}

#[relaysim::test]
fn loop_on_a_channel_of_std_passes(sim: &mut Sim) {
    let create_channel = std::sync::mpsc::channel;
    add_busy_receiver(sim, create_channel, |sender| _ = sender.send(()), |receiver| receiver.try_recv().is_ok());
}

#[relaysim::test]
fn loop_on_a_relaxed_load_of_a_dependency_passes(sim: &mut Sim) {
    use spin_flag::Flag;
    let create_channel = || std::array::repeat(Arc::new(Flag::default())).into();
    add_busy_receiver(sim, create_channel, |flag: Arc<Flag>| flag.set(), |flag: &mut Arc<Flag>| flag.is_set());
}

#[relaysim::test]
fn test_and_set_lock_of_a_dependency_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |flag: &spin_flag::Flag| flag.with_lock(reach_points));
}

#[relaysim::test]
fn loop_on_the_end_of_a_task_passes(sim: &mut Sim) {
    add_callers(sim, || {
        let (sender, mut receiver) = tokio::sync::oneshot::channel::<tokio::task::AbortHandle>();
        let task = tokio::spawn(async move {
            let Ok(own_handle) = receiver.try_recv() else { return };
            tokio::spawn(async move { while !own_handle.is_finished() {} });
            reach_points();
        });
        _ = sender.send(task.abort_handle());
    });
}

#[relaysim::test]
fn loop_on_the_end_of_a_thread_passes(sim: &mut Sim) {
    sim.virtualize_std();
    add_callers(sim, || {
        let (sender, receiver) = std::sync::mpsc::channel::<std::thread::JoinHandle<()>>();
        let runtime = tokio::runtime::Handle::current();
        _ = sender.send(std::thread::spawn(move || {
            let own_handle = receiver.recv().unwrap();
            runtime.spawn(async move { while !own_handle.is_finished() {} });
            reach_points();
        }));
    });
}

#[relaysim::test]
fn loop_on_an_atomic_in_a_client_passes(sim: &mut Sim) {
    sim.add_client("client", async {
        for _ in 0..20 {
            let [state, other] = std::array::repeat(Arc::new(AtomicU64::new(0)));
            let writer = tokio::spawn(async move {
                state.store(1, SeqCst);
                drop(tokio::sync::Mutex::new(()).lock().await);
                state.store(0, SeqCst);
            });
            tokio::try_join!(writer, tokio::spawn(async move { while other.load(SeqCst) == 1 {} }))?;
        }
        io::Result::Ok(())
    });
}

/// A lock of C whose unlocked state has only zero bytes, after `pthread_spin_init` for a spin lock.
#[derive(Default)]
struct NativeLock(UnsafeCell<[u64; 8]>);

unsafe impl Sync for NativeLock {}

impl NativeLock {
    fn hold_lock<T>(&self, lock: unsafe extern "C" fn(*mut T) -> i32, unlock: unsafe extern "C" fn(*mut T) -> i32) {
        assert_eq!(unsafe { lock(self.0.get().cast()) }, 0);
        reach_points();
        assert_eq!(unsafe { unlock(self.0.get().cast()) }, 0);
    }
}

#[relaysim::test]
fn mutex_of_c_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |lock: &NativeLock| lock.hold_lock(libc::pthread_mutex_lock, libc::pthread_mutex_unlock));
}

type SetAttribute = unsafe extern "C" fn(*mut libc::pthread_mutexattr_t, i32) -> i32;

/// A mutex with attributes, and a condition variable.
#[derive(Default)]
struct ConfiguredMutex {
    mutex: NativeLock,
    condition: NativeLock,
    initialization: std::sync::OnceLock<()>,
    is_held: std::sync::atomic::AtomicBool,
}

impl ConfiguredMutex {
    /// Takes the mutex with `lock`, and again at the end of a wait on the condition variable.
    fn hold_lock(&self, values: &[(SetAttribute, i32)], lock: unsafe extern "C" fn(*mut libc::pthread_mutex_t) -> i32) {
        let (mutex, condition) = (self.mutex.0.get().cast(), self.condition.0.get().cast());
        let check_exclusion = || {
            assert!(!self.is_held.swap(true, SeqCst));
            self.is_held.store(false, SeqCst);
        };
        unsafe {
            self.initialization.get_or_init(|| {
                let mut attributes = std::mem::zeroed();
                values.iter().for_each(|&(set_attribute, value)| assert_eq!(set_attribute(&mut attributes, value), 0));
                assert_eq!(libc::pthread_mutex_init(mutex, &attributes), 0);
            });
            assert_eq!(lock(mutex), 0);
            libc::pthread_cond_signal(condition);
            check_exclusion();
            let result = libc::pthread_cond_timedwait(condition, mutex, &create_deadline(MILLISECOND));
            assert!([0, libc::ETIMEDOUT].contains(&result), "result={result}");
            check_exclusion();
            assert_eq!(libc::pthread_mutex_unlock(mutex), 0);
        }
    }
}

fn create_deadline(timeout: std::time::Duration) -> libc::timespec {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap() + timeout;
    libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() }
}

const PRIORITY_INHERITANCE: (SetAttribute, i32) = (libc::pthread_mutexattr_setprotocol, libc::PTHREAD_PRIO_INHERIT);

#[relaysim::test]
fn adaptive_mutex_of_c_passes(sim: &mut Sim) {
    const ADAPTIVE: (SetAttribute, i32) = (libc::pthread_mutexattr_settype, libc::PTHREAD_MUTEX_ADAPTIVE_NP);
    add_spinning_tasks(sim, |mutex: &ConfiguredMutex| mutex.hold_lock(&[ADAPTIVE], libc::pthread_mutex_lock));
}

#[relaysim::test]
fn mutex_with_priority_inheritance_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |mutex: &ConfiguredMutex| {
        mutex.hold_lock(&[PRIORITY_INHERITANCE], libc::pthread_mutex_lock)
    });
}

#[relaysim::test]
fn timed_wait_for_a_robust_mutex_with_priority_inheritance_passes(sim: &mut Sim) {
    unsafe extern "C" fn lock_with_timeouts(mutex: *mut libc::pthread_mutex_t) -> i32 {
        let lock = || unsafe { libc::pthread_mutex_timedlock(mutex, &create_deadline(MILLISECOND)) };
        match unsafe { libc::pthread_mutex_trylock(mutex) } {
            libc::EBUSY => std::iter::repeat_with(lock).find(|&result| result != libc::ETIMEDOUT).unwrap(),
            result => result,
        }
    }
    const ROBUST: (SetAttribute, i32) = (libc::pthread_mutexattr_setrobust, libc::PTHREAD_MUTEX_ROBUST);
    add_spinning_tasks(sim, |mutex: &ConfiguredMutex| {
        mutex.hold_lock(&[PRIORITY_INHERITANCE, ROBUST], lock_with_timeouts)
    });
}

#[relaysim::test]
fn write_lock_of_c_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |lock: &NativeLock| {
        lock.hold_lock(libc::pthread_rwlock_wrlock, libc::pthread_rwlock_unlock)
    });
}

#[relaysim::test]
fn spin_lock_of_c_passes(sim: &mut Sim) {
    add_spinning_tasks(sim, |(lock, initialization): &(NativeLock, std::sync::OnceLock<i32>)| {
        initialization.get_or_init(|| unsafe { libc::pthread_spin_init(lock.0.get().cast(), 0) });
        lock.hold_lock(libc::pthread_spin_lock, libc::pthread_spin_unlock)
    });
}

#[relaysim::test]
fn loop_of_try_lock_of_c_passes(sim: &mut Sim) {
    unsafe extern "C" fn lock_mutex(mutex: *mut libc::pthread_mutex_t) -> i32 {
        while unsafe { libc::pthread_mutex_trylock(mutex) } != 0 {}
        0
    }
    unsafe extern "C" fn lock_for_writing(lock: *mut libc::pthread_rwlock_t) -> i32 {
        while unsafe { libc::pthread_rwlock_trywrlock(lock) } != 0 {}
        0
    }
    add_spinning_tasks(sim, |[mutex, lock]: &[NativeLock; 2]| {
        mutex.hold_lock(lock_mutex, libc::pthread_mutex_unlock);
        lock.hold_lock(lock_for_writing, libc::pthread_rwlock_unlock);
    });
}

#[relaysim::test]
fn callback_of_pthread_once_passes(sim: &mut Sim) {
    extern "C" fn initialize() {
        reach_points();
    }
    add_spinning_tasks(sim, |lock: &NativeLock| {
        assert_eq!(unsafe { libc::pthread_once(lock.0.get().cast(), initialize) }, 0);
    });
}

/// Each iteration looks like that of a spin loop.
#[relaysim::test]
fn loop_over_the_state_of_the_test_passes(sim: &mut Sim) {
    let counter = Arc::new(AtomicU64::new(0));
    add_callers(sim, move || {
        reach_points();
        for _ in 0..100 {
            let value = counter.load(SeqCst);
            assert_eq!(counter.swap(value + 1, SeqCst), value);
        }
    });
}

#[relaysim::test]
fn loop_under_a_lock_of_the_test_passes(sim: &mut Sim) {
    let lock = Arc::new(Mutex::new(()));
    add_callers(sim, move || {
        reach_points();
        let _guard = lock.try_lock().expect("no other thread holds the lock");
        (0..100).for_each(|_| reach_points());
    });
}

#[relaysim::test]
fn large_state_of_the_test_passes(sim: &mut Sim) {
    let counters = Arc::new(Vec::from_iter((0..1 << 20).map(|_| AtomicU64::new(0))));
    add_callers(sim, move || {
        let value = counters[0].load(SeqCst);
        assert_eq!(counters[0].swap(value + 1, SeqCst), value);
    });
}

#[relaysim::test]
fn shared_thread_local_passes(sim: &mut Sim) {
    thread_local!(static CELL: RefCell<()> = const { RefCell::new(()) });
    sim.share_statics("sim::preemption::*");
    add_callers(sim, || CELL.with_borrow_mut(|()| reach_points()));
}

/// The turn of a process ends after a number of polls, at which its main future may be preempted.
#[relaysim::test]
fn borrow_during_a_free_lock_of_tokio_passes(sim: &mut Sim) {
    let cell = Rc::new(RefCell::new(()));
    for (name, cell) in [("server-0", cell.clone()), ("server-1", cell)] {
        sim.add_host(name, move || {
            let cell = cell.clone();
            async move {
                for _ in 0..1000 {
                    tokio::spawn(async {});
                    let borrow = cell.borrow_mut();
                    drop((tokio::sync::Mutex::new(()).lock().await, borrow));
                    tokio::task::yield_now().await;
                }
                io::Result::Ok(())
            }
        });
    }
    add_checking_client(sim, || {});
}

#[relaysim::test]
fn loop_of_try_lock_in_a_client_passes(sim: &mut Sim) {
    sim.add_client("client", async {
        for _ in 0..20 {
            let [lock, other] = std::array::repeat(Arc::new(tokio::sync::Mutex::new(())));
            let holder = tokio::spawn(async move { drop(lock.lock().await) });
            tokio::try_join!(holder, tokio::spawn(async move { while other.try_lock().is_err() {} }))?;
        }
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn lock_of_the_test_during_a_free_lock_of_tokio_passes(sim: &mut Sim) {
    let lock = Arc::new(parking_lot::Mutex::new(()));
    add_callers(sim, move || {
        let _guard = lock.try_lock().expect("no other thread holds the lock");
        let (mutex, mut context) =
            (tokio::sync::Mutex::new(()), std::task::Context::from_waker(std::task::Waker::noop()));
        assert!(std::pin::pin!(mutex.lock()).poll(&mut context).is_ready());
    });
}

#[relaysim::test]
fn tokio_lock_of_the_test_passes(sim: &mut Sim) {
    let lock = Arc::new(tokio::sync::Mutex::new(()));
    add_callers(sim, move || {
        let _guard = lock.try_lock().expect("no other thread holds the lock");
        reach_points();
    });
}

/// A poll that is preempted before its first tokio lock must not continue the lock count of another host's poll.
#[relaysim::test]
fn run_with_points_before_tokio_locks_passes(sim: &mut Sim) {
    for lock_count in [1, 10, 100] {
        sim.add_host(format!("server-{lock_count}"), move || {
            for _ in 0..4 {
                tokio::spawn(async move {
                    for _ in 0..20 {
                        reach_points();
                        for _ in 0..lock_count {
                            drop(tokio::sync::Mutex::new(()).lock().await);
                        }
                        sleep(MILLISECOND).await;
                    }
                });
            }
            pending::<io::Result<()>>()
        });
    }
    add_checking_client(sim, || {});
}

/// Only a replay with `--log` evaluates the arguments, which must neither wait for a lock nor wake its waiters.
#[relaysim::test]
fn run_with_locks_in_log_arguments_fails(sim: &mut Sim) {
    type State = (Mutex<AtomicU64>, parking_lot::RwLock<AtomicU64>, dashmap::DashMap<u8, AtomicU64>);
    for name in ["server-0", "server-1"] {
        sim.add_host(name, || {
            let state = Arc::new(State::default());
            spawn_callers(move || {
                for _ in 0..3 {
                    increment_atomic(&state.0.lock().unwrap());
                    increment_atomic(&state.1.write());
                    increment_atomic(&state.2.entry(0).or_default());
                    log::info!("{:?} {:?} {}", *state.0.lock().unwrap(), *state.1.read(), state.2.len());
                }
            });
            pending::<io::Result<()>>()
        });
    }
    add_checking_client(sim, || panic!("planted bug"));
}
