use crate::scenario::*;
use relaysim_core::net::UdpSocket;
use relaysim_core::{Link, Sim};
use relaysim_model::{DropReason, FailureKind, Fault};
use std::cell::RefCell;
use std::future::pending;
use std::io;
use std::rc::Rc;

/// Adds host 0, which is down from 50 ms to 60 ms, behind 100 ms links. `main` receives the incarnation number.
fn add_restarting_server<F: Future<Output = io::Result<()>> + 'static>(
    sim: &mut Sim,
    main: impl Fn(u32) -> F + 'static,
) {
    let mut incarnations = 1..;
    sim.add_host("server", move || main(incarnations.next().unwrap()));
    sim.set_link("*", "*", Link::new().latency(ms(100)..=ms(100)));
    sim.schedule_fault(ms(50), Fault::restart("server", ms(10)));
}

fn add_idle_client(sim: &mut Sim) {
    sim.add_client("client", async {
        sleep(ms(500)).await;
        OK
    });
}

#[test]
fn only_packets_sent_after_the_death_reach_the_new_incarnation() {
    let received = Rc::new(RefCell::new(Vec::new()));
    let log = received.clone();
    let summary = run_seed(0, |sim| {
        add_restarting_server(sim, move |_| {
            let log = log.clone();
            async move {
                let socket = bind_socket();
                loop {
                    let payload = receive_datagram(&socket).await?;
                    log.borrow_mut().extend(payload);
                }
            }
        });
        sim.add_client("client", async {
            let socket = bind_socket();
            for (payload, delay) in [(b"a", 54), (b"b", 10), (b"c", 200)] {
                socket.try_send(payload, Some(get_address(0)))?;
                sleep(ms(delay)).await;
            }
            OK
        });
    });
    assert_passed(&summary);
    assert_eq!(received.take(), b"bc");
    assert_eq!(count_drops(&summary, DropReason::StaleIncarnation), 1);
}

#[test]
fn icmp_error_reaches_only_the_incarnation_that_provoked_it() {
    let run_with_sender = |sender| {
        run_seed(0, |sim| {
            add_restarting_server(sim, move |incarnation| async move {
                let socket = bind_socket();
                socket.connect(get_address(1))?;
                if incarnation == sender {
                    socket.try_send(b"", None)?;
                }
                receive_datagram(&socket).await.map(drop)
            });
            add_idle_client(sim);
        })
    };
    assert_passed(&run_with_sender(1));
    assert!(get_failure(&run_with_sender(2)).message.contains("ConnectionRefused"));
}

#[test]
fn drop_code_of_a_killed_process_has_no_effect() {
    struct SendOnDrop(UdpSocket);
    impl Drop for SendOnDrop {
        fn drop(&mut self) {
            drop(self.0.try_send(b"close", Some(get_address(1))));
            relaysim_core::task::spawn(async { panic!("spawned by a dead process") });
            panic!("drop");
        }
    }
    let summary = run_seed(0, |sim| {
        add_restarting_server(sim, |_| async {
            let _guard = SendOnDrop(bind_socket());
            pending().await
        });
        add_idle_client(sim);
    });
    assert_passed(&summary);
    assert_eq!((summary.counters.delivery_count, summary.counters.drop_count), (0, 0));
}

#[test]
fn leaked_socket_cannot_free_the_port_or_be_used() {
    let leaked = Rc::new(RefCell::new(Vec::new()));
    let summary = run_seed(0, |sim| {
        add_restarting_server(sim, move |incarnation| {
            let (mut leaked, socket) = (leaked.borrow_mut(), bind_socket());
            if incarnation == 1 {
                leaked.extend([UdpSocket::bind(([0, 0, 0, 0], 0).into()).unwrap(), socket]);
            } else {
                leaked.pop();
                assert_eq!(UdpSocket::bind(get_address(0)).unwrap_err().kind(), io::ErrorKind::AddrInUse);
                drop(leaked[0].try_send(b"", Some(get_address(1))));
            }
            pending()
        });
        add_idle_client(sim);
    });
    assert_eq!(get_failure(&summary).kind, FailureKind::StaleHandle);
}
