//! Random operations on a few paths. As a real process and as a host, it must give the same transcript.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// No path leaves the working directory, even as the target of a symlink.
const PATHS: [&str; 10] = ["a", "b", "c", "a/a", "a/b", "b/a", "a/b/c", "./c", "a//b", "b/c"];

fn use_file(path: &str, rng: &mut fastrand::Rng) -> io::Result<String> {
    let mut options = File::options();
    options.read(rng.bool()).write(rng.bool()).append(rng.u8(..4) == 0).truncate(rng.u8(..4) == 0);
    let mut file = options.create(rng.bool()).create_new(rng.u8(..8) == 0).open(path)?;
    if file.metadata()?.is_dir() {
        return Ok(format!("{:?} {:?}", file.read(&mut [0]), file.sync_all()));
    }
    let (mut buffer, bytes) = ([9; 8], vec![rng.u8(..); rng.usize(..6000)]);
    let mut apply_operation = |_| match (rng.u8(..9), rng.u64(..9000)) {
        (0, _) => format!("{:?}", file.write(&bytes)),
        (1, offset) => format!("{:?}", file.write_at(&bytes, offset)),
        (2, _) => format!("{:?} {buffer:?}", file.read(&mut buffer)),
        (3, offset) => format!("{:?} {buffer:?}", file.read_at(&mut buffer, offset)),
        (4, length) => format!("{:?}", file.set_len(length)),
        (5, distance) => format!("{:?}", file.try_clone().unwrap().seek(SeekFrom::End(100 - distance as i64))),
        (6, _) => format!("{:?} {:?}", file.lock_shared(), File::open(path).map(|other| other.try_lock())),
        (7, seconds) => {
            file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            format!("{:?}", fs::metadata(path).unwrap().modified())
        }
        _ => format!("{:?} {:?}", file.stream_position(), file.sync_data()),
    };
    Ok((0..6).map(&mut apply_operation).collect())
}

/// Mixes accesses to a mapping of the file's second and third page with calls on the file.
fn use_mapping(path: &str, rng: &mut fastrand::Rng) -> io::Result<String> {
    use libc::{MAP_PRIVATE, MAP_SHARED, PROT_READ, PROT_WRITE};
    const PAGE_SIZE: usize = 4096;
    let file = File::options().read(true).write(rng.u8(..4) > 0).open(path)?;
    let (is_shared, mut is_writable) = (rng.u8(..4) > 0, rng.bool());
    let get_protection = |is_writable| if is_writable { PROT_READ | PROT_WRITE } else { PROT_READ };
    let (size, flags) = (2 * PAGE_SIZE, if is_shared { MAP_SHARED } else { MAP_PRIVATE });
    let mut transcript = format!("{:?}", file.write_at(&[1; PAGE_SIZE], rng.u64(..9000)));
    unsafe {
        let start = libc::mmap(0 as _, size, get_protection(is_writable), flags, file.as_raw_fd(), PAGE_SIZE as _);
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        for _ in 0..12 {
            let length = (file.metadata()?.len() as usize).saturating_sub(PAGE_SIZE).min(size);
            let bytes = std::slice::from_raw_parts_mut(start.cast::<u8>(), length);
            transcript += &format_runs(bytes);
            // Whether a private mapping shows later changes of the file is unspecified.
            match (rng.u8(..8), rng.u64(..13_000)) {
                (0, offset) if is_shared => _ = file.write_at(&vec![rng.u8(..); rng.usize(..6000)], offset),
                (1, length) if is_shared => _ = file.set_len(length),
                (2, _) => is_writable ^= libc::mprotect(start, size, get_protection(!is_writable)) == 0,
                (3, _) => assert_eq!(libc::msync(start, PAGE_SIZE, libc::MS_ASYNC), 0),
                (4, _) => assert_eq!(libc::madvise(start, PAGE_SIZE, libc::MADV_DONTNEED), 0),
                (5 | 6, _) if is_writable => bytes[rng.usize(..=length)..].fill(rng.u8(..)),
                _ => transcript += &format_runs(&fs::read(path)?),
            }
        }
        assert_eq!(libc::munmap(start, size), 0);
    }
    Ok(transcript + &format_runs(&fs::read(path)?))
}

fn use_range_locks(path: &str, rng: &mut fastrand::Rng) -> io::Result<String> {
    let files =
        [File::options().read(true).write(true).open(path)?, File::options().read(rng.bool()).write(true).open(path)?];
    let apply_command = |_| {
        let mut lock =
            libc::flock { l_type: rng.i16(0..3), l_whence: 0, l_start: rng.i64(0..9), l_len: rng.i64(-2..5), l_pid: 0 };
        // Only recent kernels accept a query with `F_UNLCK`.
        let command =
            if lock.l_type != libc::F_UNLCK as i16 && rng.bool() { libc::F_OFD_GETLK } else { libc::F_OFD_SETLK };
        let result = unsafe { libc::fcntl(files[rng.usize(..2)].as_raw_fd(), command, &raw mut lock) };
        // Which of several conflicting locks is reported is unspecified.
        if result == 0 { lock.l_pid.to_string() } else { io::Error::last_os_error().to_string() }
    };
    Ok((0..20).map(apply_command).collect())
}

/// Removes or replaces a file while it is open.
fn use_removed_file([path, other_path]: [&str; 2], rng: &mut fastrand::Rng) -> io::Result<String> {
    let mut file = File::options().write(true).open(path)?;
    // The simulator would report the events of the file under the name of another link.
    if file.metadata()?.nlink() == 1 {
        [|path, _| fs::remove_file(path), fs::rename, |path, other_path| fs::rename(other_path, path)][rng.usize(..3)](
            path, other_path,
        )?;
    }
    file.write_all(b"late").and(file.set_len(2)).map(|()| String::new())
}

fn change_watch(inotify: &File, path: &str, rng: &mut fastrand::Rng) -> io::Result<String> {
    use libc::*;
    let flags = [IN_ONESHOT, IN_ONLYDIR, IN_DONT_FOLLOW, IN_EXCL_UNLINK, IN_MASK_ADD, IN_MASK_CREATE];
    let events = if rng.bool() { IN_ALL_EVENTS } else { rng.u32(..) & IN_ALL_EVENTS };
    let mask = flags.into_iter().filter(|_| rng.u8(..6) == 0).sum::<u32>() | events;
    let mask = mask | u32::from(rng.u8(..8) == 0) << rng.u32(12..32);
    let result = match rng.u8(..8) {
        0 => unsafe { inotify_rm_watch(inotify.as_raw_fd(), rng.i32(2..6)) },
        _ => unsafe { inotify_add_watch(inotify.as_raw_fd(), std::ffi::CString::new(path)?.as_ptr(), mask) },
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(format!("{mask:x} {result}")) }
}

/// Returns the watch descriptor, the mask, the cookie's offset from the first one, and the padded name of each event.
fn read_events(mut inotify: &File) -> Vec<(u32, String, u32, String)> {
    let (mut buffer, mut events, mut first_cookie) = ([0; 4096], Vec::new(), None);
    while let Ok(length) = inotify.read(&mut buffer) {
        let mut bytes = &buffer[..length];
        while let Some(header) = bytes.split_off(..16) {
            let [descriptor, mask, cookie, length] = [0, 1, 2, 3].map(|index| u32::from_ne_bytes(header.as_chunks().0[index]));
            let cookie = if cookie == 0 { 0 } else { 1 + cookie - *first_cookie.get_or_insert(cookie) };
            let name = String::from_utf8_lossy(bytes.split_off(..length as usize).unwrap()).replace('\0', "_");
            events.push((descriptor, format!("{mask:x}"), cookie, name));
        }
    }
    events
}

/// Overflows a queue, and reads it with buffers that are too small for all events and for one.
fn exceed_queue_limit() -> io::Result<String> {
    let mut inotify = unsafe { File::from_raw_fd(libc::inotify_init1(libc::IN_NONBLOCK)) };
    let mut files = [File::create("first")?, File::create("second")?];
    assert_eq!(unsafe { libc::inotify_add_watch(inotify.as_raw_fd(), c".".as_ptr(), libc::IN_MODIFY) }, 1);
    (0..17_000).try_for_each(|index| files[index % 2].write_all(b"x"))?;
    let mut queued_length = 0;
    assert_eq!(unsafe { libc::ioctl(inotify.as_raw_fd(), libc::FIONREAD, &raw mut queued_length) }, 0);
    let results = [inotify.read(&mut [0; 31]), inotify.read(&mut [0; 95]), inotify.write(b"x")];
    let events = read_events(&inotify);
    Ok(format!("{queued_length} {results:?} {} {:?}\n", events.len(), events.last()))
}

fn format_runs(bytes: &[u8]) -> String {
    format!("{:?}", Vec::from_iter(bytes.chunk_by(u8::eq).map(|run| (run[0], run.len()))))
}

fn apply_operation(index: u8, [path, other_path]: [&str; 2], rng: &mut fastrand::Rng) -> io::Result<String> {
    let describe_file = |metadata: fs::Metadata| {
        let sizes = (!metadata.is_dir()).then(|| (metadata.len(), metadata.nlink()));
        format!("{:o} {sizes:?}", metadata.mode() & !0o77)
    };
    match index {
        0 => fs::create_dir(path)?,
        1 => fs::create_dir_all(path)?,
        2 => fs::remove_dir(path)?,
        // What a partial removal leaves would depend on the order of the entries.
        3 => restore_permissions(path.as_ref()).and_then(|()| fs::remove_dir_all(path))?,
        4 => fs::remove_file(path)?,
        5 => fs::rename(path, other_path)?,
        6 => fs::hard_link(path, other_path)?,
        7 => symlink(path, other_path)?,
        8 => fs::write(path, other_path)?,
        9 => fs::set_permissions(path, fs::Permissions::from_mode(rng.u32(..12).min(7) << 6))?,
        10 => return fs::copy(path, other_path).map(|length| length.to_string()),
        11 => return fs::metadata(path).map(describe_file),
        12 => return fs::symlink_metadata(format!("{path}{}", ["", "/", "/.."][rng.usize(..3)])).map(describe_file),
        13 => return Ok(format!("{:?} {}", fs::read_link(path), Path::new(path).exists())),
        14 => return Ok(format!("{:?}", fs::canonicalize(path)?.strip_prefix(std::env::current_dir()?))),
        15 => return Ok(format_runs(&fs::read(path)?)),
        16 => {
            let entries = fs::read_dir(path)?.flatten();
            let entries = entries.map(|entry| (entry.file_name(), entry.file_type().unwrap().is_dir()));
            return Ok(format!("{:?}", std::collections::BTreeSet::from_iter(entries)));
        }
        17 | 18 => return use_mapping(path, rng),
        19 => return use_range_locks(path, rng),
        20 => {
            let (path, mode) = (std::ffi::CString::new(path)?, rng.i32(0..8));
            return Ok(unsafe { libc::access(path.as_ptr(), mode) }.to_string());
        }
        21 => _ = unsafe { libc::umask(if rng.u8(..4) == 0 { 0o222 } else { 0o022 }) },
        22 => return use_removed_file([path, other_path], rng),
        23 => lchown(path, Some(unsafe { libc::geteuid() }).filter(|_| rng.bool()), None)?,
        _ => return use_file(path, rng),
    }
    Ok(String::new())
}

/// Permits the removal of everything below `path`.
fn restore_permissions(path: &Path) -> io::Result<()> {
    if path.symlink_metadata()?.is_dir() {
        fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
        fs::read_dir(path)?.try_for_each(|entry| restore_permissions(&entry?.path()))?;
    }
    Ok(())
}

/// Without its capabilities, root is subject to permissions too.
fn drop_capabilities() {
    const CAPABILITY_VERSION_3: u32 = 0x2008_0522;
    let (header, empty_sets) = ([CAPABILITY_VERSION_3, 0], [0u32; 6]);
    assert_eq!(unsafe { libc::syscall(libc::SYS_capset, &header, &empty_sets) }, 0);
}

fn main() -> io::Result<()> {
    if unsafe { libc::geteuid() } == 0 {
        drop_capabilities();
    }
    let mut transcript = String::new();
    for round in 0..200 {
        let (mut rng, directory) = (fastrand::Rng::with_seed(round), round.to_string());
        unsafe { libc::umask(0o022) };
        fs::create_dir(&directory).and_then(|()| std::env::set_current_dir(&directory))?;
        let inotify = unsafe { File::from_raw_fd(libc::inotify_init1(libc::IN_NONBLOCK)) };
        assert_eq!(unsafe { libc::inotify_add_watch(inotify.as_raw_fd(), c".".as_ptr(), libc::IN_ALL_EVENTS) }, 1);
        for _ in 0..100 {
            let (index, paths) = (rng.u8(..36), [(); 2].map(|()| PATHS[rng.usize(..PATHS.len())]));
            let result = match index {
                28.. => change_watch(&inotify, paths[0], &mut rng),
                _ => apply_operation(index, paths, &mut rng),
            };
            // A recursive removal follows the order of the entries, and only Linux copies with `copy_file_range`.
            let events = Some(read_events(&inotify)).filter(|_| ![3, 10].contains(&index));
            transcript += &format!("{round} {index} {paths:?} {result:?} {events:?}\n");
        }
        std::env::set_current_dir("..").and_then(|()| restore_permissions(directory.as_ref()))?;
    }
    unsafe { libc::umask(0o022) };
    transcript += &exceed_queue_limit()?;
    fs::write("transcript", transcript)
}
