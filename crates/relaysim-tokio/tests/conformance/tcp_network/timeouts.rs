//! Retransmission limits, keepalive and the states that end by a timer.

use super::*;
use relaysim_core::net::{ReceiveMode, TcpOption};
use std::future::poll_fn;

fn create_long_partition() -> Fault {
    Fault::partition("client", "server", Duration::from_secs(90_000))
}

/// Connects through the core, because tokio has no methods for these options.
async fn connect_with_options(options: &[(TcpOption, u32)]) -> relaysim_core::net::TcpSocket {
    let socket = relaysim_core::net::TcpSocket::new(false).unwrap();
    options.iter().for_each(|&(option, value)| socket.set_option(option, value).unwrap());
    socket.start_connect(SERVER_ADDRESS).unwrap();
    poll_fn(|cx| socket.poll_connect(cx)).await.unwrap();
    socket
}

async fn wait_for_error(socket: &relaysim_core::net::TcpSocket) -> ErrorKind {
    poll_fn(|cx| socket.poll_read(cx, ReceiveMode::Consume, 1, |_| {})).await.unwrap_err().kind()
}

#[test]
fn unanswered_connect_times_out_after_131_seconds() {
    run_with_fault(create_long_partition(), echo_stream, async || {
        sleep(ms(2000)).await;
        for address in ["10.0.0.1:7000", "10.9.9.9:7000"] {
            let start = Instant::now();
            assert_eq!(TcpStream::connect(address).await.unwrap_err().raw_os_error(), Some(libc::ETIMEDOUT));
            assert_elapsed_ms(start, 131_000..131_001);
        }
    });
}

#[test]
fn unacknowledged_data_times_out_after_15_retransmissions() {
    run_with_fault(create_long_partition(), echo_stream, async || {
        let mut stream = connect_to_server().await;
        sleep(ms(2000)).await;
        let start = Instant::now();
        stream.write_u8(1).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);
        assert_elapsed_ms(start, 924_600..1_044_600);
        assert_eq!(stream.write_u8(1).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
    });
}

#[test]
fn idle_connection_is_silent_and_survives_a_long_partition() {
    run_with_fault(create_long_partition(), echo_stream, async || {
        let mut stream = connect_to_server().await;
        timeout(Duration::from_secs(91_000), stream.read_u8()).await.unwrap_err();
        stream.write_u8(1).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 1);
    });
}

#[test]
fn default_keepalive_detects_a_partition_after_7875_seconds() {
    run_with_fault(create_long_partition(), echo_stream, async || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_keepalive(true).unwrap();
        let (mut stream, start) = (socket.connect(SERVER_ADDRESS).await.unwrap(), Instant::now());
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);
        assert_elapsed_ms(start, 7_875_000..7_875_001);
    });
}

#[test]
fn keepalive_fails_only_if_every_probe_is_lost() {
    use TcpOption::*;
    let options = [(KeepAlive, 1), (KeepAliveIdleSeconds, 5), (KeepAliveIntervalSeconds, 2), (KeepAliveProbeCount, 3)];
    for (duration_ms, expected_error, expected_ms) in [(7000, None, 60_001), (9000, Some(ErrorKind::TimedOut), 11_000)]
    {
        run_with_fault(Fault::isolate("server", ms(duration_ms)), echo_stream, || async move {
            let (socket, start) = (connect_with_options(&options).await, Instant::now());
            assert_eq!(timeout(ms(60_000), wait_for_error(&socket)).await.ok(), expected_error);
            assert_elapsed_ms(start, expected_ms..expected_ms + 1);
        });
    }
}

#[test]
fn user_timeout_limits_the_wait_for_an_acknowledgment() {
    run_with_fault(create_long_partition(), echo_stream, async || {
        let socket = connect_with_options(&[(TcpOption::UserTimeoutMilliseconds, 3000)]).await;
        sleep(ms(10_000)).await;
        let start = Instant::now();
        socket.try_write(&[io::IoSlice::new(b"data")]).unwrap();
        assert_eq!(wait_for_error(&socket).await, ErrorKind::TimedOut);
        assert_elapsed_ms(start, 3000..3500);
    });
}

#[test]
fn zero_window_never_times_out_while_probes_are_answered() {
    assert_seeds_pass(|sim| {
        add_server(sim, hold_stream);
        sim.schedule_fault(Duration::from_secs(10_000), create_long_partition());
        add_infallible_client(sim, "client", async {
            let (mut stream, start) = (connect_to_server().await, Instant::now());
            assert_eq!(stream.write_all(&vec![0; 4 << 20]).await.unwrap_err().kind(), ErrorKind::TimedOut);
            assert_elapsed_ms(start, 11_800_000..11_920_000);
        });
    });
}

#[test]
fn time_wait_lasts_60_seconds() {
    assert_seeds_pass(|sim| {
        add_server(sim, echo_stream);
        add_infallible_client(sim, "client", async {
            let address = connect_to_server().await.local_addr().unwrap();
            sleep(ms(59_900)).await;
            assert_eq!(TcpSocket::new_v4().unwrap().bind(address).unwrap_err().kind(), ErrorKind::AddrInUse);
            sleep(ms(200)).await;
            TcpSocket::new_v4().unwrap().bind(address).unwrap();
        });
    });
}

#[test]
fn ephemeral_ports_run_out_per_destination() {
    let summary = relaysim_core::run(Default::default(), |sim| {
        add_infallible_client(sim, "client", async {
            let connect = |port| {
                let socket = relaysim_core::net::TcpSocket::new(false)?;
                socket.start_connect(([10, 9, 9, 9], port).into()).map(|()| socket)
            };
            let mut sockets: Vec<_> = (32_768..61_000).map(|_| connect(1).unwrap()).collect();
            assert_eq!(connect(1).unwrap_err().kind(), ErrorKind::AddrNotAvailable);
            connect(2).unwrap();
            sockets.pop();
            connect(1).unwrap();
        });
    });
    assert_eq!(summary.result, relaysim_model::RunResult::Passed);
}

#[test]
fn idle_connection_has_no_timer_that_hides_a_deadlock() {
    let failure = crate::run_until_failure(async {
        let listener = TcpListener::bind("127.0.0.1:7000").await.unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.write_u8(1).await.unwrap();
        stream.read_u8().await.unwrap();
    });
    assert_eq!(failure.kind, relaysim_model::FailureKind::Deadlock);
}
