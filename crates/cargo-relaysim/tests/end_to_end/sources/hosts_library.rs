//! A server with process-wide state, as a production binary has it.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

static NEXT_ID: AtomicU32 = AtomicU32::new(1);
pub static SESSIONS: LazyLock<Mutex<HashMap<u32, String>>> = LazyLock::new(Mutex::default);
thread_local!(static REQUEST_COUNT: Cell<u32> = const { Cell::new(100) });

/// Panics if another process changes its statics.
pub async fn run_stateful_server() -> std::io::Result<()> {
    for expected_id in 1.. {
        assert_eq!(NEXT_ID.fetch_add(1, Relaxed), expected_id, "NEXT_ID is shared");
        assert_eq!(SESSIONS.lock().unwrap().insert(expected_id, "session".into()), None);
        assert_eq!(REQUEST_COUNT.replace(100 + expected_id), 99 + expected_id);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// Initializes logging and TLS, and reports a random epoch.
#[tokio::main]
pub async fn run_server(report_epoch: impl FnOnce(u64)) -> std::io::Result<()> {
    tokio::time::sleep(Duration::from_millis(10)).await;
    tracing_subscriber::fmt::init();
    rustls::crypto::ring::default_provider().install_default().expect("a provider is already installed");
    rustls::ClientConfig::builder();
    let epoch = rand::random();
    report_epoch(epoch);
    let epochs = hashbrown::HashSet::<u64>::from([epoch]);
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        while let Some(epoch) = receiver.blocking_recv() {
            assert!(epochs.contains(&epoch));
            tracing::info_span!("worker").in_scope(|| tracing::info!(epoch, "received"));
        }
    });
    loop {
        sender.send(epoch).await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!(sender.capacity(), 1);
    }
}
