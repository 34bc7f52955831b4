//! Races between file operations, what a power loss leaves, and the limit on descriptors.

use crate::{SECOND, add_awaited_server, add_checking_client, add_server};
use relaysim::{Fault, Sim, with_host};
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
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

#[relaysim::test]
fn many_reads_at_one_instant_are_no_livelock(sim: &mut Sim) {
    sim.set_livelock_poll_limit(1000);
    add_awaited_server(sim, || block_on(async {
        for _ in 0..2000 {
            tokio::fs::metadata(".").await.unwrap();
        }
    }));
}

#[relaysim::test]
fn error_with_an_unflushed_write_before_a_restart_fails(sim: &mut Sim) {
    sim.add_host("server", || async {
        write_without_flush().await.unwrap();
        relaysim::reach_marker("return");
        Err(format_args!("planted bug"))
    });
    sim.schedule_fault_after(relaysim::Trigger::marker("return"), 0 * SECOND, Fault::restart("server", 9 * SECOND));
    add_checking_client(sim, || ());
}

fn open_state() -> fs::File {
    fs::File::options().read(true).write(true).open("state").unwrap()
}

fn map_state(flags: i32) -> &'static mut u8 {
    unsafe { &mut *libc::mmap(0 as _, 1, libc::PROT_READ | libc::PROT_WRITE, flags, open_state().as_raw_fd(), 0).cast() }
}

/// Calls `modify` while `state` has 6000 synced zeros, and passes that file to `is_valid` after a power loss.
fn lose_power_after(sim: &mut Sim, modify: fn(), is_valid: fn(&[u8]) -> bool) {
    sim.write_file("server", "state", [0; 6000]);
    add_server(sim, move || (modify(), std::thread::sleep(2 * SECOND)).1);
    sim.schedule_fault(SECOND, Fault::power_loss("server", SECOND));
    add_checking_client(sim, move || assert!(is_valid(&with_host("server", || fs::read("state")).unwrap()), "planted bug"));
}

fn set_bytes(offsets: [u64; 2]) {
    offsets.into_iter().for_each(|offset| open_state().write_all_at(&[1], offset).unwrap());
}

fn rename_without_sync() {
    fs::write("new", [1]).and(fs::File::open("new").unwrap().sync_all()).and(fs::rename("new", "state")).unwrap();
}

#[relaysim::test]
fn unsynced_store_to_a_live_mapping_fails_by_seed(sim: &mut Sim) {
    lose_power_after(sim, || *map_state(libc::MAP_SHARED) = 1, |bytes| bytes[0] == 1);
}

#[relaysim::test]
fn commit_flag_before_a_sync_of_the_last_block_fails_by_seed(sim: &mut Sim) {
    lose_power_after(sim, || set_bytes([5000, 0]), |bytes| bytes[0] <= bytes[5000]);
}

#[relaysim::test]
fn two_writes_to_one_block_as_one_update_fails_by_seed(sim: &mut Sim) {
    lose_power_after(sim, || set_bytes([0, 1]), |bytes| bytes[0] == bytes[1]);
}

#[relaysim::test]
fn writes_to_one_block_keep_their_order(sim: &mut Sim) {
    lose_power_after(sim, || set_bytes([0, 1]), |bytes| bytes[0] >= bytes[1]);
}

#[relaysim::test]
fn unsynced_rename_before_many_changes_fails_by_seed(sim: &mut Sim) {
    let modify = || {
        rename_without_sync();
        (0..2100).try_for_each(|_| fs::create_dir("/tmp/job").and(fs::remove_dir("/tmp/job"))).unwrap();
    };
    lose_power_after(sim, modify, |bytes| bytes[0] == 1);
}

fn sync_path(path: &str) {
    fs::File::open(path).unwrap().sync_all().unwrap();
}

#[relaysim::test]
fn sync_of_another_directory_fails_by_seed(sim: &mut Sim) {
    let modify = || {
        rename_without_sync();
        for directory in ["/tmp", "logs"] {
            fs::create_dir_all(directory).and(fs::write(format!("{directory}/other"), "")).unwrap();
            sync_path(directory);
        }
    };
    lose_power_after(sim, modify, |bytes| bytes[0] == 1);
}

#[relaysim::test]
fn sync_of_a_new_directory_keeps_a_file_that_was_moved_there(sim: &mut Sim) {
    let modify = || {
        fs::create_dir_all("spool/new").and(fs::write("/tmp/message", [1])).unwrap();
        sync_path("/tmp/message");
        fs::rename("/tmp/message", "spool/new/message").unwrap();
        sync_path("spool/new");
    };
    lose_power_after(sim, modify, |_| with_host("server", || fs::read("spool/new/message")).unwrap() == [1]);
}

#[relaysim::test]
fn unsynced_rename_before_a_large_write_fails_by_seed(sim: &mut Sim) {
    let modify = || {
        rename_without_sync();
        let bytes = vec![0; 1 << 20];
        (0..330).try_for_each(|index| fs::write(format!("/tmp/{index}"), &bytes)).unwrap();
    };
    lose_power_after(sim, modify, |bytes| bytes[0] == 1);
}

#[relaysim::test]
fn version_between_two_truncations_fails_by_seed(sim: &mut Sim) {
    lose_power_after(sim, || fs::write("state", [1]).and(fs::write("state", [2])).unwrap(), |bytes| bytes != [1]);
}

#[relaysim::test]
fn private_mapping_has_the_stores_of_a_shared_one(sim: &mut Sim) {
    sim.write_file("server", "state", [0]);
    add_awaited_server(sim, || {
        *map_state(libc::MAP_SHARED) = 9;
        assert_eq!(*map_state(libc::MAP_PRIVATE), 9);
    });
}

#[relaysim::test]
fn files_and_sockets_share_the_descriptor_limit(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let bind_socket = || std::net::UdpSocket::bind("127.0.0.1:0");
        let (socket, file) = (bind_socket().unwrap(), fs::File::create("first").unwrap());
        for error in [fs::File::create("second").err(), file.try_clone().err(), bind_socket().err()] {
            assert_eq!(error.and_then(|error| error.raw_os_error()), Some(libc::EMFILE));
        }
        assert!(!fs::exists("second").unwrap());
        drop((socket, file));
        (bind_socket().unwrap(), fs::File::create("second").unwrap());
    });
    sim.set_descriptor_limit("server", 2);
}

#[relaysim::test]
fn write_keeps_the_creation_time(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let (expected, file) = (std::time::SystemTime::now(), fs::File::create("log").unwrap());
        (std::thread::sleep(SECOND), fs::write("log", "line").unwrap());
        for metadata in [file.metadata().unwrap(), fs::metadata("log").unwrap()] {
            assert!(metadata.created().unwrap() == expected && metadata.modified().unwrap() > expected);
        }
    });
}

#[relaysim::test]
fn preempted_poll_cannot_sync_after_a_power_loss(sim: &mut Sim) {
    sim.write_file("server", "state", "");
    sim.add_host("server", || async {
        tokio::spawn(async {
            fs::write("state", "record").unwrap();
            tokio::spawn(async { relaysim::reach_marker("crash point") });
            let take_locks = async { for _ in 0..100 { drop(tokio::sync::Mutex::new(()).lock().await) } };
            tokio::join!(take_locks, async { (sync_path("state"), fs::write("commit", "").unwrap()) })
        });
        std::future::pending::<Result<(), ()>>().await
    });
    sim.schedule_fault_after(relaysim::Trigger::marker("crash point"), 0 * SECOND, Fault::power_loss("server", 9 * SECOND));
    add_checking_client(sim, || with_host("server", || assert!(!fs::exists("commit").unwrap() || fs::read("state").unwrap() == b"record")));
}

#[relaysim::test]
fn descriptor_of_a_file_depends_on_no_other_host(sim: &mut Sim) {
    let open_file = || fs::File::create("file").unwrap().as_raw_fd();
    sim.virtualize_std();
    sim.add_client("other", async move {
        tokio::time::sleep(SECOND).await;
        Ok::<_, ()>((0..5).for_each(|_| _ = open_file()))
    });
    sim.add_client("client", async move {
        let [first, second] = [open_file(), open_file()];
        tokio::time::sleep(2 * SECOND).await;
        Ok::<_, ()>(assert_eq!(open_file() - second, second - first))
    });
}
