//! A campaign that one command resumes while another follows it.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, assert_reference_verdicts, wait_until};
use rustix::process::Signal;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Delays requests for a campaign's status.
#[derive(Default)]
struct StatusBarrier {
    is_reached: AtomicBool,
    is_released: AtomicBool,
}

impl StatusBarrier {
    fn forward_requests(&self, client: TcpStream, mut coordinator: TcpStream) -> io::Result<()> {
        let status_request = regex::bytes::Regex::new(r"GET /api/campaigns/\d+ ").unwrap();
        let mut client = BufReader::new(client);
        while let bytes @ [_, ..] = client.fill_buf()? {
            if status_request.is_match(bytes) {
                self.is_reached.store(true, Ordering::Relaxed);
                wait_until(|| self.is_released.load(Ordering::Relaxed));
            }
            let byte_count = coordinator.write(bytes)?;
            client.consume(byte_count);
        }
        Ok(())
    }
}

/// Returns the proxy's address.
fn start_proxy(coordinator_address: String, barrier: Arc<StatusBarrier>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let (coordinator, barrier) = (TcpStream::connect(&coordinator_address).unwrap(), barrier.clone());
            let [mut reader, mut writer] = [&coordinator, &client].map(|stream| stream.try_clone().unwrap());
            std::thread::spawn(move || io::copy(&mut reader, &mut writer));
            std::thread::spawn(move || barrier.forward_requests(client, coordinator));
        }
    });
    address
}

#[test]
fn client_reports_verdicts_that_are_committed_between_its_last_page_and_the_status() {
    let mut farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let (coordinator_address, barrier) = (farm.addresses[0].clone(), Arc::<StatusBarrier>::default());
    farm.addresses[0] = start_proxy(coordinator_address.clone(), barrier.clone());
    let delayed_client = farm.start_campaign(&REFERENCE_OPTIONS);
    farm.addresses[0] = coordinator_address;

    wait_until(|| !farm.list_campaigns().is_empty());
    farm.run_relaysim(&["farm", "cancel", &farm.list_campaigns()[0]["id"].to_string()]).assert_exit_code(0);
    wait_until(|| barrier.is_reached.load(Ordering::Relaxed));
    let _worker = farm.start_worker("a", "");
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));

    barrier.is_released.store(true, Ordering::Relaxed);
    assert_reference_verdicts(delayed_client.wait_for_exit());
}

#[test]
fn suspended_local_command_does_not_block_its_output_directory() {
    let farm = Farm::new(0);
    let start_campaign = |options: &[&str]| {
        let mut command = farm.create_command(&["run", "--message-format=json", "--jobs=2"]);
        Process::spawn(command.args(options).arg("--executable").arg(&farm.executable_path))
    };
    let client = start_campaign(&["--seeds=0..100000000"]);
    for _ in 0..20 {
        let output_length = client.read_output()[0].len();
        wait_until(|| client.read_output()[0].len() > output_length);
        client.send_signal(Signal::TSTP);
        wait_until(|| client.is_stopped());
        start_campaign(&["--seeds=0", "--parameter=mode=pass"]).wait_for_exit().assert_exit_code(0);
        client.send_signal(Signal::CONT);
    }
}

#[test]
fn command_names_its_wait_for_a_stopped_writer() {
    let farm = Farm::new(0);
    let start_campaign = |options: &[&str]| {
        let mut command = farm.create_command(&["run", "--message-format=json", "--jobs=2"]);
        Process::spawn(command.args(options).arg("--executable").arg(&farm.executable_path))
    };
    let writer = start_campaign(&["--seeds=0..100000000"]);
    writer.wait_for_text("trace_hash");
    wait_until(|| {
        writer.send_signal(Signal::STOP);
        wait_until(|| writer.is_stopped());
        let client = start_campaign(&["--seeds=0", "--parameter=mode=pass"]);
        let has_text = |text| client.read_output()[1].contains(text);
        wait_until(|| has_text("waiting for another process") || has_text("1 passed"));
        writer.send_signal(Signal::CONT);
        has_text("waiting for another process")
    });
}

#[test]
fn repetition_runs_a_canary_with_a_damaged_bundle_again() {
    let farm = Farm::new(1);
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    farm.run_campaign(&["--seeds=7"]).assert_passed(1);
    let key = farm.list_campaigns()[0]["canary_bundle_key"].as_str().unwrap().to_owned();
    std::fs::write(farm.get_path(".relaysim-farm/store").join(key), "damaged").unwrap();
    assert_eq!(farm.run_campaign(&["--seeds=7"]).assert_exit_code(0).parse_verdicts()[0]["resumed"], true);
}

#[test]
fn client_does_not_report_a_campaign_that_was_resumed_with_a_lower_verification_rate() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let client = farm.start_campaign(&["--seeds=7", "--verify=all"]);
    client.wait_for_text("Running");
    client.send_signal(Signal::STOP);
    farm.run_relaysim(&["farm", "cancel", &farm.list_campaigns()[0]["id"].to_string()]).assert_exit_code(0);
    let _worker = farm.start_worker("a", "");
    farm.run_campaign(&["--seeds=7", "--verify=0%"]).assert_passed(1);
    client.send_signal(Signal::CONT);
    client.wait_for_exit().assert_exit_code(4).assert_contains("with a lower --verify");
}
