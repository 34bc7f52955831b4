//! A campaign that one command resumes while another follows it.

use super::fixture::{Farm, REFERENCE_OPTIONS, assert_reference_verdicts, wait_until};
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
