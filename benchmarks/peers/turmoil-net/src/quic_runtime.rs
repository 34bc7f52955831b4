//! quinn's runtime traits over turmoil-net's in-memory sockets and tokio's paused clock.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncTimer, AsyncUdpSocket, Endpoint, EndpointConfig, Runtime, ServerConfig, UdpPoller};
use tokio::time::{Sleep, sleep_until};

use crate::backend::{UdpSocket, spawn};

/// quinn's own limit on the datagrams of one `Transmit`.
const MAX_SEGMENT_COUNT: usize = 10;

pub async fn bind_quic_endpoint(port: u16, server_config: Option<ServerConfig>) -> Endpoint {
    let socket = Arc::new(QuicSocket(UdpSocket::bind(bench_scenario::get_wildcard_address(port)).await.unwrap()));
    Endpoint::new_with_abstract_socket(EndpointConfig::default(), server_config, socket, Arc::new(HostRuntime)).unwrap()
}

/// Spawns on the current host.
#[derive(Debug)]
struct HostRuntime;

impl Runtime for HostRuntime {
    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        Box::pin(Timer { sleep: sleep_until(deadline.into()) })
    }

    fn spawn(&self, future: Pin<Box<dyn Future<Output = ()> + Send>>) {
        spawn(future);
    }

    fn wrap_udp_socket(&self, _: std::net::UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Err(io::Error::other("simulated addresses must not reach an operating system socket"))
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }
}

pin_project_lite::pin_project! {
    #[derive(Debug)]
    struct Timer {
        #[pin]
        sleep: Sleep,
    }
}

impl AsyncTimer for Timer {
    fn reset(self: Pin<&mut Self>, deadline: Instant) {
        self.project().sleep.reset(deadline.into());
    }

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.project().sleep.poll(context)
    }
}

#[derive(Debug)]
struct QuicSocket(UdpSocket);

impl AsyncUdpSocket for QuicSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        let mut datagrams = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
        datagrams.try_for_each(|datagram| self.0.try_send_to(datagram, transmit.destination).map(drop))
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        // The socket keeps the waker after the future is dropped.
        let (length, source) = ready!(pin!(self.0.recv_from(&mut buffers[0])).poll(context))?;
        metadata[0] = RecvMeta { addr: source, len: length, stride: length, ecn: None, dst_ip: None };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        MAX_SEGMENT_COUNT
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
