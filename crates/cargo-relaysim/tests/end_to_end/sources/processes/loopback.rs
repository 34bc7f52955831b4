//! Linux delivers a loopback packet inside the system call. Under load it can defer that, so these run only here.

use crate::add_awaited_server;
use relaysim::Sim;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;

#[relaysim::test]
fn connection_can_be_accepted_when_connect_returns(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.set_nonblocking(true).and(listener.local_addr()).unwrap();
        let _stream = thread::spawn(move || TcpStream::connect(address)).join().unwrap().unwrap();
        listener.accept().unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    });
}

#[relaysim::test]
fn non_blocking_read_finds_what_its_thread_has_sent_over_loopback(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let (listener, socket) = (TcpListener::bind("127.0.0.1:7000").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (mut stream, mut peer) = (TcpStream::connect("127.0.0.1:7000").unwrap(), listener.accept().unwrap().0);
        stream.set_nonblocking(true).and(socket.set_nonblocking(true)).unwrap();
        socket.send_to(b"x", socket.local_addr().unwrap()).unwrap();
        assert_eq!([(); 2].map(|()| socket.recv(&mut [0]).ok()), [Some(1), None]);
        peer.write_all(b"x").unwrap();
        assert_eq!([(); 2].map(|()| stream.read(&mut [0]).ok()), [Some(1), None]);
        drop(peer);
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    });
}

#[relaysim::test]
fn new_socket_is_writable_after_a_lookup(sim: &mut Sim) {
    add_awaited_server(sim, || {
        for mut builder in [tokio::runtime::Builder::new_current_thread(), tokio::runtime::Builder::new_multi_thread()] {
            let send = async {
                let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await?;
                socket.connect("localhost:7000").await.and(socket.try_send(b"x"))
            };
            builder.enable_all().build().unwrap().block_on(send).unwrap();
        }
    });
}
