//! Split streams.

use super::*;

test_on_both! {
    async fn borrowed_halves_share_the_stream() {
        let (mut client, mut server) = connect_pair!();
        let ((_, writer), (reader, _)) = (client.split(), server.split());
        assert_eq!(writer.local_addr().unwrap(), reader.peer_addr().unwrap());
        writer.writable().await.unwrap();
        assert_eq!(writer.try_write(b"abc").unwrap(), 3);
        reader.readable().await.unwrap();
        assert_eq!(reader.try_read(&mut [0; 8]).unwrap(), 3);
        writer.as_ref().set_nodelay(true).unwrap();
        assert!(client.nodelay().unwrap());
    }

    async fn dropping_the_owned_writer_half_closes() {
        let (client, mut server) = connect_pair!();
        let (mut reader, _) = client.into_split();
        assert_eq!(read_all(&mut server).await, b"");
        server.write_u8(1).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 1);
    }

    async fn dropping_the_owned_reader_closes_nothing() {
        let (client, mut server) = connect_pair!();
        let (_, mut writer) = client.into_split();
        assert_blocks!(server.peek(&mut [0]));
        writer.write_u8(1).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);
    }

    async fn forgotten_writer_stays_open_until_the_reader_is_dropped() {
        let (client, mut server) = connect_pair!();
        let (reader, writer) = client.into_split();
        writer.forget();
        assert_blocks!(server.peek(&mut [0]));
        drop(reader);
        assert_eq!(read_all(&mut server).await, b"");
    }

    async fn only_matching_halves_reunite() {
        let (client, server) = connect_pair!();
        let ((client_reader, client_writer), (server_reader, server_writer)) = (client.into_split(), server.into_split());
        let tokio::net::tcp::ReuniteError(client_reader, server_writer) = client_reader.reunite(server_writer).unwrap_err();
        let mut client = client_reader.reunite(client_writer).unwrap();
        client.write_u8(5).await.unwrap();
        assert_eq!(server_writer.reunite(server_reader).unwrap().read_u8().await.unwrap(), 5);
    }

    async fn halves_and_futures_can_move_between_tasks() {
        let (listener, address) = listen_on_loopback!();
        let server = tokio::spawn(async move {
            let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
            reader.ready(Interest::READABLE).await.unwrap();
            reader.peek(&mut [0]).await.unwrap();
            tokio::io::copy(&mut reader, &mut writer).await.unwrap()
        });
        let mut client = tokio::spawn(tokio::net::TcpStream::connect(address.to_string())).await.unwrap().unwrap();
        client.write_u16(1).await.unwrap();
        client.shutdown().await.unwrap();
        assert_eq!(server.await.unwrap(), 2);
    }
}
