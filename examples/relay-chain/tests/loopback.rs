//! Runs the executables as separate processes on real loopback sockets.

use relay_chain::media::{SessionId, generate_payload};
use std::collections::HashSet;
use std::io::{self, BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// Only bounds a failing test; a passing one takes a few seconds.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(300);

/// A child process that is killed on drop.
struct Process {
    child: Child,
    /// Standard output and standard error.
    lines: mpsc::Receiver<String>,
    deadline: Instant,
}

impl Process {
    fn spawn(executable: &str, arguments: &[&str]) -> Self {
        let (reader, writer) = io::pipe().unwrap();
        let child = Command::new(executable)
            .args(arguments)
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .spawn()
            .unwrap();
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            BufReader::new(reader).lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { child, lines, deadline: Instant::now() + PROCESS_TIMEOUT }
    }

    fn read_line(&self) -> String {
        let timeout = self.deadline.checked_duration_since(Instant::now()).expect("PROCESS_TIMEOUT elapsed");
        self.lines.recv_timeout(timeout).expect("the process printed no further line")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Starts a relay or a server, and returns it with its bound address.
fn start_listener(executable: &str, address: &str) -> (Process, String) {
    let process = Process::spawn(executable, &["--listen", address]);
    let line = process.read_line();
    assert!(line.parse::<SocketAddr>().is_ok(), "{executable} printed {line:?}, expected its address");
    (process, line)
}

/// Checks a line of the client's output, and adds its sequence number to `sequences`. Ignores a log line.
fn check_line(line: &str, sequences: &mut HashSet<u64>) {
    if let Some((sequence, payload)) = line.split_once(' ')
        && let Ok(sequence) = sequence.parse()
    {
        assert_eq!(payload, format!("{:x}", generate_payload(SessionId(42), sequence, 200)));
        assert!(sequences.insert(sequence), "frame {sequence} was delivered twice");
    }
}

fn receive_frames(client: &Process, frame_count: usize, sequences: &mut HashSet<u64>) {
    let expected_count = sequences.len() + frame_count;
    while sequences.len() < expected_count {
        check_line(&client.read_line(), sequences);
    }
}

#[test]
fn session_crosses_three_relays_and_survives_a_restart() {
    let relay_executable = env!("CARGO_BIN_EXE_relay");
    let (_server, server_address) = start_listener(env!("CARGO_BIN_EXE_server"), "127.0.0.1:0");
    let (_origin, origin_address) = start_listener(relay_executable, "127.0.0.1:0");
    // The address belongs to this process, and the port is below the ephemeral range, so it stays free in the restart.
    let ip_address = std::net::Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let (regional, regional_address) = start_listener(relay_executable, &format!("{ip_address}:17000"));
    let (_edge, edge_address) = start_listener(relay_executable, "127.0.0.1:0");
    let mut arguments = vec!["--session-id", "42", "--server", &server_address];
    for address in [&edge_address, &regional_address, &origin_address] {
        arguments.extend(["--relay", address]);
    }
    let client = Process::spawn(env!("CARGO_BIN_EXE_client"), &arguments);
    let mut sequences = HashSet::new();
    receive_frames(&client, 25, &mut sequences);

    drop(regional);
    let _regional = start_listener(relay_executable, &regional_address);
    loop {
        let line = client.read_line();
        if line.contains("reconnect started") {
            break;
        }
        check_line(&line, &mut sequences);
    }
    receive_frames(&client, 50, &mut sequences);
}
