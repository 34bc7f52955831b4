//! What the kernel does to connections when its process or its host stops.

use super::*;
use relaysim_core::net::FilterAction;
use relaysim_model::{FailureKind, RunResult};

#[test]
fn killed_process_drains_written_data_and_sends_fin() {
    assert_seeds_pass(|sim| {
        let written_length = Rc::new(Cell::new(0));
        let expected_length = written_length.clone();
        add_server(sim, move |mut stream: TcpStream| {
            let written_length = written_length.clone();
            async move {
                loop {
                    let length = stream.write(&[7; 10_000]).await.unwrap();
                    written_length.update(|total| total + length);
                }
            }
        });
        sim.schedule_fault(ms(1000), Fault::restart("server", ms(100)));
        add_infallible_client(sim, "client", async move {
            let mut stream = connect_to_server().await;
            sleep(ms(3000)).await;
            assert!(expected_length.get() > 200_000, "the send buffer is empty");
            assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), expected_length.get());
            assert_eq!(connect_to_server().await.read_u8().await.unwrap(), 7);
        });
    });
}

#[test]
fn killed_process_with_unread_data_resets_and_then_refuses() {
    run_with_fault(Fault::restart("server", ms(1000)), hold_stream, async || {
        let (start, mut stream) = (Instant::now(), connect_to_server().await);
        stream.write_u8(1).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert_elapsed_ms(start, 1010..1011);
        assert_eq!(TcpStream::connect(SERVER_ADDRESS).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn restart_without_reuseaddr_finds_the_port_in_use() {
    let summary = relaysim_core::run(Default::default(), |sim| {
        sim.add_host("server", async || -> io::Result<()> {
            let socket = TcpSocket::new_v4()?;
            socket.bind(SERVER_ADDRESS)?;
            let _connection = socket.listen(1)?.accept().await?;
            pending().await
        });
        sim.schedule_fault(ms(1000), Fault::restart("server", ms(100)));
        add_infallible_client(sim, "client", async { hold_stream(connect_to_server().await).await });
    });
    assert!(matches!(&summary.result, RunResult::Failed(failure) if failure.message.contains("AddrInUse")));
}

#[test]
fn drop_code_of_a_killed_process_sends_nothing() {
    struct WriteOnDrop(TcpStream);
    impl Drop for WriteOnDrop {
        fn drop(&mut self) {
            self.0.try_write(b"dropped").unwrap();
        }
    }
    async fn serve_stream(stream: TcpStream) {
        let _guard = WriteOnDrop(stream);
        pending().await
    }
    run_with_fault(Fault::restart("server", ms(100)), serve_stream, async || {
        assert_eq!(connect_to_server().await.read(&mut [0; 8]).await.unwrap(), 0);
    });
}

#[test]
fn stream_of_a_dead_incarnation_can_be_dropped_but_not_used() {
    for uses_stream in [false, true] {
        let summary = relaysim_core::run(Default::default(), |sim| {
            let saved_writer = Rc::new(Cell::new(None));
            add_server(sim, move |stream: TcpStream| {
                let (reader, writer) = stream.into_split();
                if let Some(stale_writer) = saved_writer.replace(Some(writer)).filter(|_| uses_stream) {
                    drop(stale_writer.try_write(b"stale"));
                }
                async move { assert_eq!(reader.as_ref().try_write(&[1]).unwrap(), 1) }
            });
            sim.schedule_fault(ms(1000), Fault::restart("server", ms(100)));
            add_infallible_client(sim, "client", async {
                for _ in 0..2 {
                    assert_eq!(connect_to_server().await.read_u8().await.unwrap(), 1);
                    sleep(ms(2000)).await;
                }
            });
        });
        match summary.result {
            RunResult::Failed(failure) if uses_stream => assert_eq!(failure.kind, FailureKind::StaleHandle),
            result => assert_eq!((result, uses_stream), (RunResult::Passed, false)),
        }
    }
}

#[test]
fn segment_of_an_old_connection_never_enters_a_new_one() {
    for delay_ms in (90..200).step_by(10) {
        assert_seeds_pass(|sim| {
            add_server(sim, echo_stream);
            sim.add_packet_filter("client", "server", move |packet| {
                if packet.payload == b"old" { FilterAction::Delay(ms(delay_ms)) } else { FilterAction::Pass }
            });
            add_infallible_client(sim, "client", async {
                let connect_from_fixed_port = async || {
                    let socket = TcpSocket::new_v4().unwrap();
                    socket.bind(([0, 0, 0, 0], 5000).into()).unwrap();
                    socket.set_zero_linger().unwrap();
                    socket.connect(SERVER_ADDRESS).await.unwrap()
                };
                connect_from_fixed_port().await.write_all(b"old").await.unwrap();
                sleep(ms(100)).await;
                let (mut stream, mut reply) = (connect_from_fixed_port().await, String::new());
                sleep(ms(300)).await;
                stream.write_all(b"new").await.unwrap();
                stream.shutdown().await.unwrap();
                stream.read_to_string(&mut reply).await.unwrap();
                assert_eq!(reply, "new");
            });
        });
    }
}

#[test]
fn power_loss_is_silent_until_a_segment_reaches_the_rebooted_host() {
    run_with_fault(Fault::power_loss("server", ms(5000)), echo_stream, async || {
        let mut stream = connect_to_server().await;
        timeout(ms(60_000), stream.read_u8()).await.unwrap_err();
        stream.write_u8(1).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn connect_to_a_host_without_power_times_out() {
    run_with_fault(Fault::power_loss("server", ms(200_000)), echo_stream, async || {
        sleep(ms(2000)).await;
        assert_eq!(TcpStream::connect(SERVER_ADDRESS).await.unwrap_err().kind(), ErrorKind::TimedOut);
    });
}

#[test]
fn kernel_of_a_paused_process_accepts_and_acknowledges() {
    run_with_fault(Fault::pause("server", ms(2_000_000)), echo_stream, async || {
        let start = Instant::now();
        sleep(ms(2000)).await;
        let mut stream = connect_to_server().await;
        stream.write_u8(1).await.unwrap();
        // Without an acknowledgment, the connection would time out after about 940 s.
        assert_eq!(stream.read_u8().await.unwrap(), 1);
        assert_elapsed_ms(start, 2_001_010..2_001_012);
    });
}

#[test]
fn suspension_stops_retransmission_timers() {
    async fn write_before_suspension(mut stream: TcpStream) {
        sleep(ms(965)).await;
        stream.write_u8(1).await.unwrap();
        sleep(ms(1000)).await;
        stream.write_u8(2).await.unwrap();
    }
    run_with_fault(Fault::suspend("server", ms(2_000_000)), write_before_suspension, async || {
        assert_eq!(connect_to_server().await.read_u16().await.unwrap(), 0x0102);
    });
}
