//! Reads, writes, readiness and backpressure.

use super::*;
use futures_util::{SinkExt, StreamExt};
use std::io::{IoSlice, IoSliceMut};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

test_on_both! {
    async fn stream_stays_readable_until_a_read_finds_it_empty() {
        let (mut client, mut server) = connect_pair!();
        for step in ["accept", "try_read", "full read", "short read"] {
            if step != "accept" {
                client.write_all(b"ab").await.unwrap();
                server.readable().await.unwrap();
            }
            match step {
                "try_read" => assert_eq!(server.try_read(&mut [0; 3]).unwrap(), 2),
                "full read" => assert_eq!(server.read(&mut [0; 2]).await.unwrap(), 2),
                "short read" => assert_eq!(server.read(&mut [0; 3]).await.unwrap(), 2),
                _ => {}
            }
            if step != "short read" {
                tokio::time::timeout(Duration::from_secs(60), server.readable()).await.expect(step).unwrap();
                assert_eq!(server.try_read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
            }
            assert_blocks!(server.readable());
        }
    }

    async fn short_buffer_leaves_the_remainder() {
        let (mut client, mut server) = connect_pair!();
        client.write_all(b"abcde").await.unwrap();
        let mut buffer = [0; 3];
        assert_eq!((server.read(&mut buffer).await.unwrap(), &buffer), (3, b"abc"));
        assert_eq!((server.read(&mut buffer).await.unwrap(), &buffer), (2, b"dec"));
    }

    async fn one_read_merges_several_writes() {
        let (mut client, mut server) = connect_pair!();
        for part in [b"ab", b"cd", b"ef"] {
            client.write_all(part).await.unwrap();
        }
        let mut buffer = [0; 8];
        while server.peek(&mut buffer).await.unwrap() < 6 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!((server.read(&mut buffer).await.unwrap(), &buffer), (6, b"abcdef\0\0"));
    }

    async fn empty_write_sends_nothing() {
        let (mut client, server) = connect_pair!();
        assert_eq!(client.write(b"").await.unwrap(), 0);
        assert_blocks!(server.peek(&mut [0]));
    }

    async fn empty_read_consumes_nothing() {
        let (mut client, mut server) = connect_pair!();
        client.write_u8(9).await.unwrap();
        assert_eq!((server.read(&mut []).await.unwrap(), server.read_u8().await.unwrap()), (0, 9));
    }

    async fn peek_does_not_consume() {
        let (mut client, mut server) = connect_pair!();
        client.write_all(b"ab").await.unwrap();
        let mut array = [0; 4];
        let mut buffer = tokio::io::ReadBuf::new(&mut array);
        for _ in 0..2 {
            assert_eq!(std::future::poll_fn(|cx| server.poll_peek(cx, &mut buffer)).await.unwrap(), 2);
        }
        assert_eq!(buffer.filled(), b"abab");
        assert_eq!(server.read(&mut array).await.unwrap(), 2);
    }

    async fn idle_stream_is_writable_but_not_readable() {
        let (client, _server) = connect_pair!();
        assert_eq!(client.ready(Interest::READABLE | Interest::WRITABLE).await.unwrap(), tokio::io::Ready::WRITABLE);
        assert_eq!(client.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    }

    async fn vectored_io_crosses_buffer_boundaries() {
        let (mut client, server) = connect_pair!();
        assert!(tokio::io::AsyncWrite::is_write_vectored(&client));
        let parts = ["ab", "", "cde"].map(|part| IoSlice::new(part.as_bytes()));
        assert_eq!(client.write_vectored(&parts).await.unwrap(), 5);
        server.readable().await.unwrap();
        let (mut first, mut second) = ([0; 3], [0; 3]);
        let buffers = &mut [IoSliceMut::new(&mut first), IoSliceMut::new(&mut []), IoSliceMut::new(&mut second)];
        assert_eq!((server.try_read_vectored(buffers).unwrap(), &first, &second), (5, b"abc", b"de\0"));
    }

    async fn try_read_buf_fills_the_spare_capacity() {
        let (mut client, server) = connect_pair!();
        client.write_all(b"abcde").await.unwrap();
        server.readable().await.unwrap();
        let mut buffer = Vec::with_capacity(3);
        assert_eq!((server.try_read_buf(&mut buffer).unwrap(), &buffer[..]), (3, &b"abc"[..]));
    }

    async fn try_io_and_async_io_follow_readiness() {
        let (receiver, mut sender) = connect_pair!();
        assert_eq!(receiver.try_io(Interest::READABLE, || Ok(())).unwrap_err().kind(), ErrorKind::WouldBlock);
        sender.write_all(b"ab").await.unwrap();
        assert_eq!(receiver.async_io(Interest::READABLE, || receiver.try_read(&mut [0])).await.unwrap(), 1);
        assert_eq!(receiver.try_io(Interest::READABLE, || Ok(7)).unwrap(), 7);
    }

    async fn stalled_reader_blocks_the_writer_until_it_reads() {
        let (mut client, mut server) = connect_pair!();
        let mut writer = tokio::spawn(async move { client.write_all(&vec![1; 16 << 20]).await.unwrap() });
        assert_blocks!(&mut writer);
        assert_eq!(tokio::io::copy(&mut server, &mut tokio::io::sink()).await.unwrap(), 16 << 20);
        writer.await.unwrap();
    }

    async fn try_write_is_partial_and_then_would_block() {
        let (client, mut server) = connect_pair!(set_send_buffer_size(8192), set_recv_buffer_size(8192));
        client.writable().await.unwrap();
        let data = vec![0; 1 << 20];
        let written_length: usize = std::iter::from_fn(|| client.try_write(&data).ok()).sum();
        assert!((8192..100_000).contains(&written_length), "{written_length}");
        assert_eq!(client.try_write(&data).unwrap_err().kind(), ErrorKind::WouldBlock);
        assert!(client.writable().now_or_never().is_none());
        server.read_exact(&mut vec![0; written_length]).await.unwrap();
        client.writable().await.unwrap();
    }

    async fn write_that_exactly_fills_the_buffer_blocks_the_next() {
        let (mut client, _server) = connect_pair!(set_send_buffer_size(8192), set_recv_buffer_size(8192));
        assert_blocks!(async { while client.write(&[0; 4096]).await.is_ok() {} });
    }

    async fn peers_that_only_write_block_each_other() {
        let (mut client, mut server) = connect_pair!(set_send_buffer_size(8192), set_recv_buffer_size(8192));
        let data = vec![0; 1 << 20];
        assert_blocks!(futures_util::future::select(Box::pin(client.write_all(&data)), Box::pin(server.write_all(&data))));
    }

    async fn large_echo_is_intact() {
        let ((mut client, mut server), data) = (connect_pair!(), create_pattern(3 << 20));
        tokio::spawn(async move {
            let (mut reader, mut writer) = server.split();
            tokio::io::copy(&mut reader, &mut writer).await.unwrap();
        });
        let (mut reader, mut writer) = client.split();
        let send = async { writer.write_all(&data).await.and(writer.shutdown().await).unwrap() };
        assert!(tokio::join!(read_all(&mut reader), send).0 == data);
    }

    async fn copy_bidirectional_forwards_half_closes() {
        let ((mut client, mut front), (mut back, mut server)) = (connect_pair!(), connect_pair!());
        let proxy = tokio::spawn(async move { tokio::io::copy_bidirectional(&mut front, &mut back).await.unwrap() });
        client.write_all(b"request").await.unwrap();
        client.shutdown().await.unwrap();
        assert_eq!(read_all(&mut server).await, b"request");
        server.write_all(b"reply").await.unwrap();
        drop(server);
        assert_eq!((read_all(&mut client).await, proxy.await.unwrap()), (b"reply".to_vec(), (7, 5)));
    }

    async fn framed_messages_keep_their_boundaries() {
        let (client, server) = connect_pair!();
        let [mut sender, mut receiver] = [client, server].map(|stream| Framed::new(stream, LengthDelimitedCodec::new()));
        for length in [0, 1, 1500, 200_000] {
            let (sent, received) = tokio::join!(sender.send(bytes::Bytes::from(create_pattern(length))), receiver.next());
            assert!(sent.and(received.unwrap()).unwrap() == create_pattern(length));
        }
    }

    async fn stream_that_moves_to_another_task_wakes_that_task() {
        let (mut client, mut server) = connect_pair!();
        assert!(server.read_u8().now_or_never().is_none());
        let mut reader = tokio::spawn(async move {
            futures_util::stream::FuturesUnordered::from_iter([server.read_u8()]).next().await.unwrap().unwrap()
        });
        assert_blocks!(&mut reader);
        client.write_u8(3).await.unwrap();
        assert_eq!(reader.await.unwrap(), 3);
    }

    async fn ready_reads_yield_to_other_tasks() {
        let (mut client, mut server) = connect_pair!();
        client.write_all(&[0; 1000]).await.unwrap();
        server.readable().await.unwrap();
        let ready_count = std::iter::from_fn(|| server.read_u8().now_or_never()).count();
        assert!((100..=128).contains(&ready_count), "{ready_count}");
    }
}
