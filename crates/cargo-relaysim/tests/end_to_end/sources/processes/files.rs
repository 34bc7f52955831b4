//! Races between file operations.

use crate::{add_awaited_server, add_checking_client};
use relaysim::{Sim, with_host};
use std::fs;
use tokio::io::AsyncWriteExt;

fn block_on<F: Future>(future: F) -> F::Output {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

async fn write_without_flush() -> std::io::Result<()> {
    tokio::fs::File::create("state").await?.write_all(b"data").await
}

#[relaysim::test]
fn increment_without_a_lock_fails_by_seed(sim: &mut Sim) {
    sim.write_file("server", "counter", [0]);
    let increment_counter = async || {
        let count = tokio::fs::read("counter").await?.first().copied().unwrap_or(0);
        tokio::fs::write("counter", [count + 1]).await
    };
    let increment_later = move || async move {
        tokio::fs::metadata("counter").await.and(tokio::fs::metadata(".").await)?;
        increment_counter().await
    };
    add_awaited_server(sim, move || {
        _ = block_on(async { tokio::join!(tokio::spawn(increment_counter()), tokio::spawn(increment_later())) });
        assert!(fs::read("counter").unwrap() == [2], "planted bug");
    });
}

#[relaysim::test]
fn read_after_an_unflushed_write_fails(sim: &mut Sim) {
    add_awaited_server(sim, || {
        block_on(async {
            write_without_flush().await.unwrap();
            assert!(fs::read("state").unwrap() == b"data", "planted bug");
        })
    });
}

#[relaysim::test]
fn host_completes_an_unflushed_write_before_its_exit(sim: &mut Sim) {
    sim.add_host("server", write_without_flush);
    add_checking_client(sim, || assert_eq!(with_host("server", || fs::read("state").unwrap()), b"data"));
}
