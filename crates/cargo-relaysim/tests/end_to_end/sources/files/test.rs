use relaysim::{DiskLatency, Fault, FaultProfile, FaultType, Program, Sim, reach_marker, with_host};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::{future::pending, os::fd::AsRawFd, path::Path, time::Duration};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

/// Calls `check` with the file system of the host `server`, after 5 seconds.
fn check_server(sim: &mut Sim, check: fn() -> io::Result<()>) {
    sim.virtualize_std();
    sim.add_client("client", async move {
        sleep(5 * SECOND).await;
        with_host("server", check)
    });
}

#[relaysim::test(files = ["real/transcript"])]
fn operations_equal_those_of_linux(sim: &mut Sim) {
    sim.add_program("server", Program::new("operations"));
    check_server(sim, || {
        let (actual, expected) = (fs::read_to_string("transcript")?, fs::read_to_string("real/transcript")?);
        let differences = actual.lines().zip(expected.lines()).filter(|(actual, expected)| actual != expected);
        assert_eq!(Vec::from_iter(differences.take(20)), []);
        Ok(assert_eq!([actual.lines().count(), expected.lines().count()], [20_001; 2]))
    });
}

#[relaysim::test]
fn restart_keeps_files_and_runs_no_destructor(sim: &mut Sim) {
    sim.write_file("server", "config/start.log", "0");
    sim.add_host("server", || async {
        std::env::set_current_dir("config")?;
        let mut log = BufWriter::new(File::options().append(true).open("start.log")?);
        log.get_ref().try_lock()?;
        log.get_ref().write_all(b"1")?;
        log.write_all(b"buffered")?;
        assert!(!Path::new("/etc/relay/override.toml").exists() && !tokio::fs::try_exists("/proc/stat").await?);
        assert_eq!(tokio::fs::read_to_string("/etc/hostname").await?, "server\n");
        assert!(!with_host("client", || Path::new("/app/config").exists()));
        pending::<io::Result<()>>().await
    });
    sim.schedule_fault(SECOND, Fault::restart("server", SECOND));
    sim.schedule_fault(3 * SECOND, Fault::restart("server", 9 * SECOND));
    check_server(sim, || Ok(assert_eq!(fs::read_to_string("config/start.log")?, "011")));
}

#[relaysim::test]
fn power_loss_keeps_what_was_synced(sim: &mut Sim) {
    ["rewritten", "mapped", "msynced"].into_iter().for_each(|path| sim.write_file("server", path, "old"));
    sim.add_process("server", || {
        for (path, flags) in [("mapped", libc::MS_ASYNC), ("msynced", libc::MS_SYNC)] {
            let mut mapping = std::mem::ManuallyDrop::new(Mapping::new(path)?);
            *mapping.0 = *b"new";
            assert_eq!(unsafe { libc::msync(mapping.0.as_mut_ptr().cast(), 3, flags) }, 0);
        }
        fs::write("synced", "new")?;
        File::open("synced")?.sync_all()?;
        File::open(".")?.sync_all()?;
        fs::write("rewritten", "new").and(fs::write("created", "new"))
    });
    sim.schedule_fault(SECOND, Fault::power_loss("server", 9 * SECOND));
    check_server(sim, || {
        let report_contents = |path| reach_marker(&format!("{path}={}", fs::read_to_string(path).unwrap_or("?".into())));
        Ok(["synced", "rewritten", "created", "mapped", "msynced"].into_iter().for_each(report_contents))
    });
}

/// A shared mapping that exceeds both its file and the memory limit. Its destructor overwrites the file.
struct Mapping(&'static mut [u8; 3]);

impl Mapping {
    fn new(path: &str) -> io::Result<Self> {
        let (file, protection) = (File::options().read(true).write(true).open(path)?, libc::PROT_READ | libc::PROT_WRITE);
        Ok(Self(unsafe { &mut *libc::mmap(0 as _, 1 << 30, protection, libc::MAP_SHARED, file.as_raw_fd(), 0).cast() }))
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        *self.0 = *b"end";
        assert_eq!(unsafe { libc::munmap(self.0.as_mut_ptr().cast(), 1 << 30) }, 0);
    }
}

#[relaysim::test(memory_limit_mib = 32)]
fn restart_keeps_stores_to_a_mapping(sim: &mut Sim) {
    let maps_twice = sim.get_parameter("maps_twice").unwrap_or(false);
    sim.write_file("server", "mapped", [0; 3]);
    sim.add_host("server", move || async move {
        let (mapping, _other_mapping) = (Mapping::new("mapped")?, maps_twice.then(|| Mapping::new("mapped")));
        mapping.0[0] += 1;
        pending::<io::Result<()>>().await
    });
    sim.schedule_fault(SECOND, Fault::restart("server", SECOND));
    check_server(sim, || Ok(assert_eq!(fs::read("mapped")?, [2, 0, 0])));
}

#[relaysim::test(memory_limit_mib = 32)]
fn large_log_does_not_fail(sim: &mut Sim) {
    let reads_log = sim.get_parameter("reads_log").unwrap_or(false);
    sim.add_process("server", move || {
        fs::write("state", vec![1; 1 << 20])?;
        let (mut log, line) = (File::create("/var/log/relay.log")?, vec![b'x'; 1 << 20]);
        (0..400).try_for_each(|_| log.write_all(&line))?;
        assert_eq!(log.metadata()?.len(), 400 << 20);
        if reads_log { io::Read::read_exact(&mut File::open("/var/log/relay.log")?, &mut [0]) } else { Ok(()) }
    });
    check_server(sim, || Ok(assert!(fs::read("state")? == vec![1; 1 << 20])));
}

#[relaysim::test]
fn c_streams_and_raw_calls_use_the_same_files(sim: &mut Sim) {
    sim.add_process("server", || unsafe {
        let stream = libc::fopen(c"/tmp/count".as_ptr(), c"we+".as_ptr());
        libc::fprintf(stream, c"count %d".as_ptr(), 7);
        assert_eq!([libc::fflush(stream), libc::fsync(libc::fileno(stream)), libc::fseek(stream, -1, libc::SEEK_END)], [0; 3]);
        assert_eq!([libc::fgetc(stream), libc::fclose(stream)], [b'7'.into(), 0]);
        assert!(libc::fopen(c"/proc/absent".as_ptr(), c"r".as_ptr()).is_null());
        let mut template = *b"/tmp/XXXXXX\0";
        assert!(libc::mkstemp(template.as_mut_ptr().cast()) > 0 && libc::remove(template.as_ptr().cast()) == 0);

        for number in [libc::SYS_openat2, libc::SYS_io_uring_setup] {
            assert_eq!((libc::syscall(number, 0, 0), io::Error::last_os_error().raw_os_error()), (-1, Some(libc::ENOSYS)));
        }
        tempfile::tempfile()?.write_all(b"anonymous")?;
        let mut file = tempfile::NamedTempFile::new()?;
        io::copy(&mut File::open("/tmp/count")?, &mut file)?;
        file.persist_noclobber("copy")?;
        let listener = std::os::unix::net::UnixListener::bind("/var/run/admin.sock")?;
        std::os::unix::net::UnixStream::connect("/run/admin.sock").and(listener.accept()).map(drop)
    });
    check_server(sim, || Ok(assert_eq!((fs::read("copy")?, fs::read_dir("/tmp")?.count()), ("count 7".into(), 1))));
}

#[relaysim::test]
fn resolver_files_lead_to_the_simulated_names(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_host("server", pending::<io::Result<()>>);
    sim.set_dns_record("api.test", ["10.9.8.7".parse().unwrap()]);
    sim.add_client("client", async {
        assert!(fs::read_to_string("/etc/hosts")?.ends_with("10.0.0.2 client\n10.0.0.1 server\n"));
        let socket = std::net::UdpSocket::bind("0.0.0.0:0")?;
        socket.connect((fs::read_to_string("/etc/resolv.conf")?.trim_start_matches("nameserver").trim(), 53))?;
        let send_query = |question: &[u8]| {
            let mut buffer = [0; 512];
            socket.send(&[b"id\x01\0\0\x01\0\0\0\0\0\0", question, b"\0\x01"].concat())?;
            socket.recv(&mut buffer).map(|length| buffer[..length].to_vec())
        };
        let response = send_query(b"\x03API\x04test\0\0\x01")?;
        assert!(response.starts_with(b"id\x81\x80\0\x01\0\x01") && response.ends_with(&[4, 10, 9, 8, 7]));
        assert!(send_query(b"\x06server\0\0\x1c")?.starts_with(b"id\x81\x80\0\x01\0\0"));
        assert!(send_query(b"\x06absent\0\0\x01")?.starts_with(b"id\x81\x83"));
        io::Result::Ok(())
    });
}

fn get_errno<T>(result: io::Result<T>) -> Option<i32> {
    result.err()?.raw_os_error()
}

#[relaysim::test]
fn disk_stall_blocks_only_the_caller(sim: &mut Sim) {
    sim.virtualize_std();
    sim.write_file("client", "input", "data");
    sim.schedule_fault(SECOND, Fault::disk_stall("client", 2 * SECOND));
    sim.schedule_fault(2 * SECOND, Fault::disk_stall("client", 2 * SECOND));
    let run_client = || {
        let (start_time, runtime) = (Instant::now(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let get_seconds = move || start_time.elapsed().as_secs();
        let mut log = File::create("log")?;
        std::thread::sleep(SECOND);
        let writer = std::thread::spawn(move || log.write_all(b"line").map(|()| get_seconds()));
        runtime.block_on(async {
            let reader = tokio::spawn(async move { tokio::fs::read("input").await.map(|_| get_seconds()) });
            sleep(SECOND).await;
            fs::write("/dev/shm/state", "memory")?;
            assert_eq!((fs::metadata("log")?.len(), get_seconds()), (0, 2));
            assert_eq!([reader.await??, writer.join().unwrap()?], [4, 4]);
            io::Result::Ok(())
        })
    };
    sim.add_client("client", async move { std::thread::spawn(run_client).join().unwrap() });
}

#[relaysim::test]
fn disk_stall_delays_an_exit_but_not_a_kill(sim: &mut Sim) {
    sim.add_host("server", || async {
        let mut log = File::options().append(true).create(true).open("log").map(tokio::fs::File::from_std)?;
        sleep(SECOND).await;
        // tokio returns before its blocking pool has written.
        tokio::io::AsyncWriteExt::write_all(&mut log, b"1").await
    });
    sim.schedule_fault(SECOND / 2, Fault::disk_stall("server", 3 * SECOND));
    sim.schedule_fault(3 * SECOND / 2, Fault::restart("server", SECOND / 2));
    check_server(sim, || Ok(assert_eq!(fs::read_to_string("log")?, "1")));
}

#[relaysim::test]
fn disk_latency_applies_once_per_call(sim: &mut Sim) {
    sim.virtualize_std();
    let [write_time, sync_time] = [SECOND / 10_000, SECOND / 50];
    sim.set_disk_latency("*", DiskLatency::new().write(write_time..=write_time).sync(sync_time..=sync_time));
    sim.add_client("client", async {
        let (start_time, mut log) = (Instant::now(), File::create("log")?);
        for _ in 1..100 {
            assert_eq!(log.write_vectored(&[io::IoSlice::new(b"ab"); 3])?, 6);
        }
        assert_eq!(start_time.elapsed(), SECOND / 100);
        log.sync_data()?;
        assert_eq!((fs::read("log")?.len(), start_time.elapsed()), (594, 3 * SECOND / 100));
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn full_disk_fails_only_allocations(sim: &mut Sim) {
    sim.virtualize_std();
    sim.schedule_fault(SECOND, Fault::disk_full("client", SECOND));
    sim.add_client("client", async {
        let mut log = File::create("log")?;
        log.write_all(&[1; 4000]).and(fs::write("old", "data"))?;
        sleep(SECOND).await;
        assert_eq!(log.write_vectored(&[io::IoSlice::new(&[2; 60]); 3])?, 96);
        let errors = [log.write_all(b"x"), fs::write("new", ""), fs::create_dir("directory")].map(get_errno);
        assert_eq!((errors, get_errno(fs::create_dir("/tmp"))), ([Some(libc::ENOSPC); 3], Some(libc::EEXIST)));
        std::os::unix::fs::FileExt::write_all_at(&log, b"header", 0).and(log.sync_all()).and(fs::remove_file("old"))?;
        let mut totals = unsafe { std::mem::zeroed::<libc::statfs>() };
        assert_eq!((unsafe { libc::fstatfs(log.as_raw_fd(), &mut totals) }, totals.f_bavail), (0, 0));
        sleep(SECOND).await;
        log.write_all(b"x")
    });
}

#[relaysim::test]
fn retry_of_a_failed_sync_stores_nothing(sim: &mut Sim) {
    sim.write_file("server", "state", "old");
    sim.add_host("server", || async {
        let mut file = File::options().write(true).open("state")?;
        file.write_all(b"new")?;
        sleep(SECOND).await;
        let errors = [file.write_all(b"x"), fs::read("state").map(drop), file.sync_all()].map(get_errno);
        assert_eq!(errors, [Some(libc::EIO); 3]);
        sleep(SECOND).await;
        file.sync_all()?;
        Ok::<_, io::Error>(assert_eq!(fs::read("state")?, b"new"))
    });
    sim.schedule_fault(SECOND, Fault::disk_error("server", 1.0, SECOND));
    sim.schedule_fault(3 * SECOND, Fault::power_loss("server", 9 * SECOND));
    check_server(sim, || Ok(assert_eq!(fs::read("state")?, b"old")));
}

/// With `is_strict`, a profile draws the faults, and a write that fails or takes a second fails the run.
#[relaysim::test]
fn recorder_under_disk_faults(sim: &mut Sim) {
    let is_strict = sim.get_parameter("is_strict").unwrap_or(false);
    sim.virtualize_std();
    sim.set_disk_latency("*", DiskLatency::new().sync(Duration::ZERO..=SECOND / 100));
    for name in ["recorder-0", "recorder-1"] {
        sim.add_client(name, async move {
            let mut recording = File::create("recording")?;
            for _ in 0..100 {
                sleep(SECOND / 5).await;
                let (start_time, result) = (Instant::now(), recording.write_all(&[0; 1200]).and(recording.sync_data()));
                assert!(!is_strict || result.is_ok() && start_time.elapsed() < SECOND);
            }
            io::Result::Ok(())
        });
    }
    if is_strict {
        let fault_types = [FaultType::DiskStall, FaultType::DiskFull, FaultType::DiskError];
        return sim.generate_faults(FaultProfile::new("*").window(SECOND..=20 * SECOND).only(fault_types));
    }
    sim.schedule_fault(SECOND, Fault::disk_error("*", 0.5, 4 * SECOND));
    sim.schedule_fault(2 * SECOND, Fault::disk_stall("recorder-1", SECOND));
    sim.schedule_fault(4 * SECOND, Fault::disk_full("recorder-0", 4 * SECOND));
}

/// A certificate rotation as Kubernetes makes it. One instance wakes a task, and another a blocked thread.
#[relaysim::test]
fn inotify_reports_a_rotation_by_another_host(sim: &mut Sim) {
    fn watch_directory(flags: i32) -> File {
        let inotify = unsafe { <File as std::os::fd::FromRawFd>::from_raw_fd(libc::inotify_init1(flags)) };
        assert_eq!(unsafe { libc::inotify_add_watch(inotify.as_raw_fd(), c"tls".as_ptr(), libc::IN_MOVED_TO) }, 1);
        inotify
    }
    sim.write_file("server", "tls/v1/certificate", "1");
    sim.add_host("server", || async {
        let (inotify, mut buffer) = (tokio::io::unix::AsyncFd::new(watch_directory(libc::IN_NONBLOCK))?, [0; 64]);
        let thread = tokio::task::spawn_blocking(|| io::Read::read(&mut watch_directory(0), &mut [0; 64]));
        let read_events = |mut file: &File| io::Read::read(&mut file, &mut buffer);
        assert_eq!([inotify.async_io(tokio::io::Interest::READABLE, read_events).await?, thread.await??], [32; 2]);
        assert_eq!(&buffer[16..23], b"..data\0");
        fs::copy("tls/..data/certificate", "loaded")?;
        pending::<io::Result<()>>().await
    });
    sim.schedule_fault(SECOND, Fault::restart("server", SECOND));
    sim.add_client("operator", async {
        // The first rotation finds no process.
        for (delay, directory) in [(3 * SECOND / 2, "v1"), (SECOND, "v2")] {
            sleep(delay).await;
            with_host("server", || {
                fs::create_dir_all("tls/v2").and(fs::write("tls/v2/certificate", "2"))?;
                std::os::unix::fs::symlink(directory, "tls/..new").and(fs::rename("tls/..new", "tls/..data"))
            })?;
        }
        io::Result::Ok(())
    });
    check_server(sim, || Ok(assert_eq!(fs::read_to_string("loaded")?, "2")));
}
