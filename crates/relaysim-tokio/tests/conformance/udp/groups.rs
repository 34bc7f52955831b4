//! Broadcast and multicast. Senders bind to 127.0.0.1, which confines their datagrams to the loopback interface.

use super::get_errno;
use std::net::Ipv4Addr;

test_on_both! {
    async fn broadcast_needs_its_option() {
        let receiver = tokio::net::UdpSocket::bind("127.255.255.255:0").await.unwrap();
        let ((sender, source), destination) = (bind_loopback!(), receiver.local_addr().unwrap());
        assert_eq!(get_errno(sender.send_to(b"a", destination).await), Some(libc::EACCES));
        assert_eq!(get_errno(sender.connect(destination).await), Some(libc::EACCES));
        sender.set_broadcast(true).unwrap();
        sender.send_to(b"bb", destination).await.unwrap();
        assert_eq!(receiver.recv_from(&mut [0; 8]).await.unwrap(), (2, source));
        receiver.send_to(b"c", source).await.unwrap();
        assert_eq!(sender.peek_sender().await.unwrap(), (Ipv4Addr::LOCALHOST, destination.port()).into());
    }

    async fn multicast_arrives_only_during_membership() {
        // Linux delivers while any socket on the machine is a member, so the sender's port makes the group unique.
        let (sender, source) = bind_loopback!();
        let [high_byte, low_byte] = source.port().to_be_bytes();
        let group = Ipv4Addr::new(239, 77, high_byte, low_byte);
        let receiver = tokio::net::UdpSocket::bind((group, 0)).await.unwrap();
        let destination = receiver.local_addr().unwrap();
        let send_and_wait = async |payload: &[u8]| {
            sender.send_to(payload, destination).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        };
        send_and_wait(b"a").await;
        receiver.join_multicast_v4(group, Ipv4Addr::LOCALHOST).unwrap();
        send_and_wait(b"bb").await;
        assert_eq!(receiver.recv_from(&mut [0; 8]).await.unwrap(), (2, source));
        receiver.leave_multicast_v4(group, Ipv4Addr::LOCALHOST).unwrap();
        send_and_wait(b"ccc").await;
        assert!(receiver.try_peek_sender().is_err());
    }

    async fn invalid_membership_gives_the_error_of_linux() {
        let ((socket, _), group, interface) = (bind_loopback!(), Ipv4Addr::new(239, 77, 0, 2), Ipv4Addr::LOCALHOST);
        assert_eq!(get_errno(socket.leave_multicast_v4(group, interface)), Some(libc::EADDRNOTAVAIL));
        assert_eq!(get_errno(socket.join_multicast_v4(interface, interface)), Some(libc::EINVAL));
        socket.join_multicast_v4(group, interface).unwrap();
        assert_eq!(get_errno(socket.join_multicast_v4(group, interface)), Some(libc::EADDRINUSE));

        let group = "ff12::77".parse().unwrap();
        assert_eq!(get_errno(socket.join_multicast_v6(&group, 1)), Some(libc::ENOPROTOOPT));
        let socket = tokio::net::UdpSocket::bind("[::1]:0").await.unwrap();
        assert_eq!(get_errno(socket.join_multicast_v6(&group, 1 << 30)), Some(libc::ENODEV));
        socket.join_multicast_v6(&group, 1).unwrap();
        socket.leave_multicast_v6(&group, 1).unwrap();
        assert_eq!(get_errno(socket.leave_multicast_v6(&group, 1)), Some(libc::EADDRNOTAVAIL));
    }
}
