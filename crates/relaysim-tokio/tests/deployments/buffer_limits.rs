//! Receive buffers and backlogs overflow unless the process drains them.

use super::*;

/// 1,000 datagrams arrive while the receiver sleeps. The default buffer holds 109.
fn set_up_receive_overflow(sim: &mut Sim, has_cancelled_receive: bool) {
    sim.add_client("sender", async {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        sleep(ms(1_000)).await;
        for _ in 0..1000 {
            socket.send_to(&[0; 1200], "receiver:7000").await?;
        }
        io::Result::Ok(())
    });
    sim.add_client("receiver", async move {
        let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0; 1500]);
        if has_cancelled_receive {
            timeout(ms(10), socket.recv(&mut buffer)).await.expect_err("no datagram has been sent");
        }
        sleep(ms(2_000)).await;
        let mut datagram_count = 0;
        while timeout(ms(10), socket.recv(&mut buffer)).await.is_ok() {
            datagram_count += 1;
        }
        assert!(datagram_count <= 109, "a socket without a reader buffered {datagram_count} datagrams of 1,200 bytes");
        io::Result::Ok(())
    });
}

#[test]
fn cancelled_receive_does_not_lift_the_buffer_size() {
    assert_passes_on_default_link(|sim| set_up_receive_overflow(sim, false));
    assert_passes_on_default_link(|sim| set_up_receive_overflow(sim, true));
}

/// 100 handshakes end while the server sleeps. Its accept queue holds 5.
fn set_up_backlog_overflow(sim: &mut Sim, has_cancelled_accept: bool) {
    sim.add_host("client", || async {
        sleep(ms(1_000)).await;
        let _streams = Vec::from_iter((0..100).map(|_| tokio::spawn(TcpStream::connect("server:7000"))));
        std::future::pending::<io::Result<()>>().await
    });
    sim.add_client("server", async move {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind(([0; 4], 7000).into())?;
        let listener = socket.listen(4)?;
        if has_cancelled_accept {
            timeout(ms(10), listener.accept()).await.expect_err("no client has connected");
        }
        sleep(ms(1_500)).await;
        let mut connection_count = 0;
        while timeout(ms(10), listener.accept()).await.is_ok() {
            connection_count += 1;
        }
        assert!(
            connection_count <= 5,
            "a listener with a backlog of 4 and no acceptor queued {connection_count} connections"
        );
        io::Result::Ok(())
    });
}

#[test]
fn cancelled_accept_does_not_lift_the_backlog() {
    assert_passes_on_default_link(|sim| set_up_backlog_overflow(sim, false));
    assert_passes_on_default_link(|sim| set_up_backlog_overflow(sim, true));
}

/// Receives until no datagram arrives for 100 ms. Returns the index in each.
async fn receive_indices(socket: &UdpSocket) -> Vec<u16> {
    let (mut buffer, mut indices) = ([0; 2], Vec::new());
    while timeout(ms(100), socket.recv(&mut buffer)).await.is_ok() {
        indices.push(u16::from_le_bytes(buffer));
    }
    indices
}

fn send_burst(socket: &UdpSocket, indices: std::ops::Range<u16>) {
    indices.for_each(|index| _ = socket.try_send(&index.to_le_bytes().repeat(600)).unwrap());
}

#[test]
fn waiting_reader_makes_room_only_for_as_many_datagrams_as_it_reads() {
    for (read_count, expected_end) in [(1, 110), (500, 609), (1000, 1000)] {
        assert_seeds_pass(|sim| {
            sim.add_client("sender", async {
                connect_udp("receiver:7000").await.map(|socket| send_burst(&socket, 0..1000))
            });
            sim.add_client("receiver", async move {
                let socket = UdpSocket::bind("0.0.0.0:7000").await?;
                for _ in 0..read_count {
                    socket.recv(&mut [0]).await?;
                }
                sleep(ms(1)).await;
                assert_eq!(receive_indices(&socket).await, Vec::from_iter(read_count..expected_end));
                OK
            });
        });
    }
}

#[test]
fn loopback_burst_of_one_poll_overflows_a_waiting_reader() {
    for (burst_length, expected_count) in [(1000, 109), (100, 1000)] {
        assert_seeds_pass(|sim| {
            sim.add_client("client", async move {
                let receiver = UdpSocket::bind("127.0.0.1:7000").await?;
                let (reader, sender) = (
                    tokio::spawn(async move { receive_indices(&receiver).await }),
                    connect_udp("127.0.0.1:7000").await?,
                );
                sleep(ms(1)).await;
                for start in (0..1000).step_by(burst_length.into()) {
                    send_burst(&sender, start..start + burst_length);
                    tokio::task::yield_now().await;
                }
                assert_eq!(reader.await?, Vec::from_iter(0..expected_count));
                OK
            });
        });
    }
}

#[test]
fn loopback_loses_nothing_if_the_sending_poll_also_reads() {
    assert_seeds_pass(|sim| {
        sim.add_client("client", async {
            let (receiver, sender) = (UdpSocket::bind("127.0.0.1:7000").await?, connect_udp("127.0.0.1:7000").await?);
            let mut received_count = 0;
            for index in 0..1000 {
                send_burst(&sender, index..index + 1);
                received_count += usize::from(receiver.try_recv(&mut [0]).is_ok());
            }
            assert_eq!(received_count + receive_indices(&receiver).await.len(), 1000);
            OK
        });
    });
}

/// Each of `sender_count` hosts sends `count` datagrams at once, to a reader that must get `expected_count` in all.
fn set_up_bursts(sim: &mut Sim, sender_count: usize, (count, length): (usize, usize), expected_count: usize) {
    for index in 0..sender_count {
        sim.add_client(format!("sender-{index}"), async move {
            let (socket, payload) = (connect_udp("receiver:7000").await?, vec![0; length]);
            (0..count).try_for_each(|_| socket.try_send(&payload).map(drop))
        });
    }
    sim.add_client("receiver", async move {
        let (socket, mut received_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
        while timeout(secs(1), socket.recv(&mut [0])).await.is_ok() {
            received_count += 1;
        }
        assert_eq!(received_count, expected_count);
        OK
    });
}

#[test]
fn burst_from_another_host_can_overflow_a_busy_reader() {
    assert_passes_on_default_link(|sim| set_up_bursts(sim, 1, (5000, 1200), 109 + 2048));
}

#[test]
fn busy_reader_loses_nothing_of_many_senders_or_a_paced_link() {
    assert_passes_on_default_link(|sim| set_up_bursts(sim, 50, (100, 1200), 5000));
    assert_seeds_pass(|sim| {
        set_up_bursts(sim, 1, (5000, 1200), 5000);
        sim.set_link("*", "*", create_link().bandwidth(10_000_000_000, 8 << 20));
    });
}

#[test]
fn hold_delivers_any_number_of_packets_and_bytes() {
    for burst @ (count, _) in [(1200, 60_000), (5000, 100)] {
        assert_seeds_pass(|sim| {
            set_up_bursts(sim, 1, burst, count);
            sim.schedule_fault(ms(0), Fault::hold("sender-0", "receiver", ms(100)));
        });
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG unlimited-read-rate:")]
fn burst_of_ten_buffers_can_overflow_a_busy_reader() {
    let has_loss = |seed| run_seed(seed, |sim| set_up_bursts(sim, 1, (1090, 1200), 1090)).result != RunResult::Passed;
    assert!(SEEDS.into_iter().any(has_loss), "KNOWN BUG unlimited-read-rate: every seed received all datagrams");
}

#[test]
fn host_limits_the_requested_buffer_sizes() {
    assert_seeds_pass(|sim| {
        for (name, expected_sizes) in
            [("small", [425_984, 200_000]), ("default", [8 << 20; 2]), ("large", [32 << 20; 2])]
        {
            sim.add_client(name, async move {
                use relaysim_core::net::SocketOption::{ReceiveBufferSize, SendBufferSize};
                let (tcp_socket, udp_socket) =
                    (tokio::net::TcpSocket::new_v4()?, relaysim_core::net::UdpSocket::new(false)?);
                tcp_socket.set_recv_buffer_size(16 << 20).and(tcp_socket.set_send_buffer_size(16 << 20))?;
                udp_socket
                    .set_option(ReceiveBufferSize, 16 << 20)
                    .and(udp_socket.set_option(SendBufferSize, 16 << 20))?;
                assert_eq!([tcp_socket.recv_buffer_size()?, tcp_socket.send_buffer_size()?], expected_sizes);
                assert_eq!(
                    [udp_socket.get_option(ReceiveBufferSize)?, udp_socket.get_option(SendBufferSize)?],
                    expected_sizes
                );
                OK
            });
        }
        sim.set_socket_buffer_limits("small", 212_992, 100_000);
        sim.set_socket_buffer_limits("large", u32::MAX, 64 << 20);
    });
}
