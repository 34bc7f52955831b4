//! Correct code recovers from faults within the bounds that the manual gives.

use super::*;
use relaysim_core::net::{Socket, TcpOption};
use relaysim_model::Signal;
use std::os::fd::AsRawFd;

fn list_fault_kinds(duration: Duration) -> [Fault; 22] {
    [
        Fault::restart("edge", duration),
        Fault::stop("edge", duration),
        Fault::signal("edge", Signal::Sigterm),
        Fault::power_loss("edge", duration),
        Fault::pause("edge", duration),
        Fault::suspend("edge", duration),
        Fault::clock_forward("edge", secs(3600), duration),
        Fault::clock_backward("edge", secs(3600), duration),
        Fault::clock_drift("edge", 50_000, duration),
        Fault::loss("edge", 0.9, duration),
        Fault::delay("edge", ms(700), duration),
        Fault::isolate("edge", duration),
        Fault::partition("edge", "server", duration),
        Fault::hold("edge", "server", duration),
        Fault::nat_rebind("edge", duration),
        Fault::dns_failure("edge", duration),
        Fault::dns_delay("edge", ms(700), duration),
        Fault::link("edge", "server", create_link().bandwidth(2000, 1000), duration),
        Fault::bandwidth("edge", 2000, 1000, duration),
        Fault::change_address("edge", duration),
        Fault::send_error("edge", duration),
        Fault::reset_connections("edge"),
    ]
}

#[test]
fn host_works_after_each_overlap_of_two_kinds() {
    // The second fault is inside the first, outlasts it, or coincides with it.
    for (start, duration) in [(ms(1500), secs(1)), (secs(2), secs(2)), (secs(1), secs(2))] {
        let pairs =
            list_fault_kinds(secs(2)).map(|first| list_fault_kinds(duration).map(|second| (first.clone(), second)));
        for ((first, second), seed) in pairs.into_iter().flatten().zip(0..) {
            let results = Rc::new(RefCell::new(Vec::new()));
            let summary = run_seed(seed, |sim| {
                add_reflector(sim, "server");
                sim.add_nat("edge", Nat::new(NatType::Symmetric));
                let [host_results, client_results] = [results.clone(), results.clone()];
                sim.add_host("edge", move || query_forever(host_results.clone()));
                sim.schedule_fault(secs(1), first.clone());
                sim.schedule_fault(start, second.clone());
                sim.add_client("client", async move {
                    sleep(ms(5500)).await;
                    client_results.take();
                    sleep(secs(1)).await;
                    OK
                });
            });
            let results = results.take();
            assert_eq!(summary.result, RunResult::Passed, "{first:?} {second:?}");
            assert!(results.len() >= 2 && !results.contains(&false), "{first:?} {second:?}: {results:?}");
        }
    }
}

/// Records whether each round of a lookup, a UDP request and a TCP request succeeds.
async fn query_forever(results: Rc<RefCell<Vec<bool>>>) -> io::Result<()> {
    loop {
        let round = async {
            query_address("server:7000").await?;
            query_tcp(&mut TcpStream::connect("server:7000").await?).await
        };
        let is_success = matches!(timeout(ms(500), round).await, Ok(Ok(_)));
        results.borrow_mut().push(is_success);
        sleep(ms(200)).await;
    }
}

/// Each request must end within 8 D. A `user_timeout_ms` of 0 disables `TCP_USER_TIMEOUT`.
fn set_up_requests(sim: &mut Sim, attempt_timeout: Duration, user_timeout_ms: u32) {
    sim.set_timeout(secs(1000));
    sim.add_host("server", run_echo_server);
    sim.generate_faults(FaultProfile::new("*").window(secs(0)..=secs(500)));
    let address = SocketAddr::new(sim.get_host_address("server"), 7000);
    let send_request = async move |connection: Option<TcpStream>| {
        let socket = tokio::net::TcpSocket::new_v4()?;
        if let Some(Socket::Tcp(socket)) = Socket::find(socket.as_raw_fd()) {
            socket.set_option(TcpOption::UserTimeoutMilliseconds, user_timeout_ms)?;
        }
        let mut stream = if let Some(stream) = connection { stream } else { socket.connect(address).await? };
        // Only a write reveals a peer that has lost power.
        loop {
            stream.write_u8(1).await?;
            if let Ok(length) = timeout(secs(1), stream.read(&mut [0; 1000])).await {
                return if length? > 0 { Ok(stream) } else { Err(io::Error::from(ErrorKind::UnexpectedEof)) };
            }
        }
    };
    sim.add_client("client", async move {
        let (end, mut connection) = (Instant::now() + secs(500), None);
        let mut deadline = Instant::now() + secs(80);
        while Instant::now() < end {
            connection = timeout(attempt_timeout, send_request(connection)).await.ok().and_then(Result::ok);
            if Instant::now() > deadline {
                return Err(io::Error::other("a request exceeded 8 D"));
            }
            sleep(ms(500)).await;
            if connection.is_some() {
                deadline = Instant::now() + secs(80);
            }
        }
        OK
    });
}

#[test]
fn request_over_tcp_meets_the_bound_only_with_a_timeout() {
    let run_requests = |seed, attempt_timeout, user_timeout_ms| {
        run_seed(seed, |sim| set_up_requests(sim, attempt_timeout, user_timeout_ms)).result
    };
    let slow_seed =
        (0..1000).find(|&seed| format!("{:?}", run_requests(seed, Duration::MAX, 0)).contains("exceeded 8 D"));
    // The longer timeouts are just below 2 D.
    for seed in (0..100).chain([slow_seed.expect("TCP's backoff never exceeded the bound")]) {
        for (attempt_timeout, user_timeout_ms) in
            [(secs(2), 0), (secs(19), 0), (Duration::MAX, 5000), (Duration::MAX, 19_000)]
        {
            let result = run_requests(seed, attempt_timeout, user_timeout_ms);
            assert_eq!(result, RunResult::Passed, "seed {seed}, {attempt_timeout:?}, {user_timeout_ms} ms");
        }
    }
}
