use crate::sample::create_bundle;
use relaysim_format::MAX_BUNDLE_BYTES;
use relaysim_runner::*;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, symlink};

#[test]
fn a_bundle_finds_its_build_after_the_output_directory_moves() {
    let directory = tempfile::tempdir().unwrap();
    let [source, original, moved] = ["executable", "a/b/output", "moved"].map(|name| directory.path().join(name));
    fs::write(&source, "build").unwrap();
    archive_build(&source, &original).unwrap();
    write_durably(&original.join("failures/1.bundle"), &create_bundle().encode().unwrap()).unwrap();
    fs::rename(&original, &moved).unwrap();

    let bundle_path = moved.join("failures/1.bundle");
    let build_id = read_bundle(&bundle_path).unwrap().build_id;
    let build_path = find_build(&bundle_path, build_id).unwrap();
    for new_bundle_path in ["small.bundle", "new/directory/small.bundle"] {
        assert_eq!(find_build(&moved.join(new_bundle_path), build_id).unwrap(), build_path);
    }
    fs::set_permissions(&build_path, fs::Permissions::from_mode(0o644)).unwrap();
    verify_build(&build_path, build_id).unwrap();
    assert_eq!(fs::metadata(&build_path).unwrap().permissions().mode() & 0o777, 0o744);

    fs::write(&build_path, "buil").unwrap();
    assert!(matches!(verify_build(&build_path, build_id), Err(StorageError::BuildMismatch { .. })));
    archive_build(&source, &moved).unwrap();
    verify_build(&build_path, build_id).unwrap();
    fs::remove_file(&build_path).unwrap();
    assert!(matches!(find_build(&bundle_path, build_id), Err(StorageError::MissingBuild { .. })));
}

#[test]
fn a_write_replaces_neither_a_symlink_nor_a_pipe() {
    let directory = tempfile::tempdir().unwrap();
    let [file, file_link, pipe_link] = ["file", "file-link", "pipe-link"].map(|name| directory.path().join(name));
    let (reader, writer) = std::io::pipe().unwrap();
    fs::write(&file, "old").unwrap();
    symlink(&file, &file_link).unwrap();
    symlink(format!("/proc/self/fd/{}", writer.as_raw_fd()), &pipe_link).unwrap();
    for link in [file_link, pipe_link] {
        write_durably(&link, b"new").unwrap();
        assert!(link.is_symlink());
    }
    drop(writer);
    assert_eq!([fs::read_to_string(file).unwrap(), std::io::read_to_string(reader).unwrap()], ["new", "new"]);
}

#[test]
fn a_write_creates_the_target_of_a_dangling_symlink_and_refuses_a_loop() {
    let directory = tempfile::tempdir().unwrap();
    let [dangling_link, loop_link] = ["dangling-link", "loop-link"].map(|name| directory.path().join(name));
    symlink("reports/latest", &dangling_link).unwrap();
    symlink("loop-link", &loop_link).unwrap();
    write_durably(&dangling_link, b"new").unwrap();
    assert!(dangling_link.is_symlink());
    assert_eq!(fs::read(directory.path().join("reports/latest")).unwrap(), b"new");
    assert!(write_durably(&loop_link, b"new").is_err() && loop_link.is_symlink());
}

#[test]
fn oversized_files_are_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(MAX_BUNDLE_BYTES as u64 + 1).unwrap();
    assert!(matches!(read_bundle(file.path()), Err(StorageError::TooLarge { .. })));
    assert!(matches!(read_schedule(file.path()), Err(StorageError::TooLarge { .. })));
}

#[test]
fn a_schedule_error_starts_with_the_path_and_position() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "[[fault]]\n  at = 3\n").unwrap();
    let message = read_schedule(file.path()).unwrap_err().to_string();
    assert!(message.starts_with(&format!("{}:2:3: invalid `at`", file.path().display())), "{message}");
}

#[test]
fn a_schedule_error_cannot_control_the_terminal() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, r#""\u001b[2J" = 1"#).unwrap();
    let message = read_schedule(file.path()).unwrap_err().to_string();
    assert!(message.contains(r"unknown field `\u{1b}[2J`"), "{message:?}");
}

#[test]
#[ignore = "needs strace"]
fn strace_shows_a_sync_of_the_file_before_its_rename_and_of_each_directory_after_it() {
    const PATH_VARIABLE: &str = "DURABLE_FILE_PATH";
    if let Some(path) = std::env::var_os(PATH_VARIABLE) {
        return write_durably(path.as_ref(), b"contents").unwrap();
    }
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap().display().to_string();
    let mut command = std::process::Command::new("strace");
    command.args(["-fy", "--trace=fsync,/^rename"]).arg(std::env::current_exe().unwrap());
    command
        .args(["--ignored", "--exact", std::thread::current().name().unwrap()])
        .env(PATH_VARIABLE, format!("{root}/a/b/file"));
    let trace = String::from_utf8(command.output().unwrap().stderr).unwrap();
    let calls =
        Vec::from_iter(trace.lines().filter(|line| line.contains(&root)).map(|line| line.replace(&root, "ROOT")));
    let expected_calls = [
        ("fsync", "ROOT/a/b/.tmp"),
        ("rename", "ROOT/a/b/file"),
        ("fsync", "ROOT/a/b>"),
        ("fsync", "ROOT/a>"),
        ("fsync", "ROOT>"),
    ];
    assert_eq!(calls.len(), expected_calls.len(), "{trace}");
    for (call, (name, path)) in calls.iter().zip(expected_calls) {
        assert!(call.contains(name) && call.contains(path), "{trace}");
    }
}

#[test]
fn build_is_kept_while_another_command_has_it_or_if_it_was_archived_without_a_claim() {
    let directory = tempfile::tempdir().unwrap();
    let (source, output_directory) = (directory.path().join("executable"), directory.path().join("output"));
    let mut paths = Vec::new();
    for index in 0..8 {
        fs::write(&source, [index]).unwrap();
        let archive = || archive_build(&source, &output_directory).unwrap();
        (index == 0).then(archive);
        let claim = claim_build(&source, &output_directory).unwrap();
        (index == 1).then(archive);
        let _concurrent_claim = (index == 2).then(|| claim_build(&source, &output_directory).unwrap());
        paths.push(claim.build_path.clone());
        release_builds(&output_directory, &[claim]).unwrap();
    }
    assert_eq!(paths.iter().filter(|path| path.exists()).count(), 6);
    assert!(paths[..3].iter().all(|path| path.exists()));
}
