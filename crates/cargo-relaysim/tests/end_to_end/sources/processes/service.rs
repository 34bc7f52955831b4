//! Ends as its first argument says.

use std::process::{abort, exit};
use std::time::Duration;
use std::{panic, thread};

struct PanicOnDrop;

impl Drop for PanicOnDrop {
    fn drop(&mut self) {
        panic!("in a destructor");
    }
}

async fn panic_with<T>(_value: T) {
    panic!("planted bug");
}

extern "C" fn record_call<const NUMBER: u8>() {
    std::fs::write("calls", std::fs::read_to_string("calls").unwrap_or_default() + &NUMBER.to_string()).unwrap();
}

#[tokio::main]
async fn main() {
    match std::env::args().nth(1).unwrap().as_str() {
        "successful_hook_exit" => (panic::set_hook(Box::new(|_| exit(0))), panic_with(()).await).1,
        "slow_hook_abort" => {
            panic::set_hook(Box::new(|_| {
                thread::sleep(Duration::from_secs(1));
                abort()
            }));
            _ = [tokio::spawn(panic_with(())), tokio::spawn(panic_with(()))];
        }
        "task_double_panic" => _ = tokio::spawn(panic_with(PanicOnDrop)),
        "main_double_panic" => panic_with(PanicOnDrop).await,
        "concurrent_exit" => {
            static EXIT_CODE: tokio::sync::RwLock<i32> = tokio::sync::RwLock::const_new(0);
            _ = [(); 8].map(|()| tokio::spawn(async { exit(*EXIT_CODE.read().await) }));
        }
        "forbidden_calls" => {
            assert!(panic::catch_unwind(|| tokio::task::spawn_local(async {})).is_err());
            assert!(panic::catch_unwind(|| drop(tokio::sync::Mutex::new(()).blocking_lock())).is_err());
            assert!(panic::catch_unwind(|| tokio::runtime::Handle::current().block_on(async {})).is_err());
            tokio::task::block_in_place(|| panic!("planted bug"))
        }
        "exit_handlers" => {
            unsafe { (libc::atexit(record_call::<1>), libc::atexit(record_call::<2>)) };
            match std::env::args().nth(2).unwrap().as_str() {
                "return" => return,
                "exit" => exit(0),
                "_exit" => unsafe { libc::_exit(0) },
                _ => {}
            }
        }
        mode => panic!("unknown mode {mode}"),
    }
    std::future::pending().await
}
