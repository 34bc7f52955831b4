//! The parts of tokio that reach the core through `overlay/`. These tests use only the API of tokio 1.38.

use std::time::Duration;

const DELAY: Duration = Duration::from_millis(5);

test_in_shadow_build! {
    async fn send_timeout_expires_or_sends() {
        use tokio::sync::mpsc::{channel, error::SendTimeoutError};
        let (sender, mut receiver) = channel(1);
        sender.send_timeout(1, Duration::ZERO).await.unwrap();
        let start = tokio::time::Instant::now();
        assert_eq!(sender.send_timeout(2, DELAY).await, Err(SendTimeoutError::Timeout(2)));
        assert!(start.elapsed() > DELAY);
        assert_eq!(tokio::join!(sender.send_timeout(3, Duration::MAX), receiver.recv()), (Ok(()), Some(1)));
        assert_eq!(receiver.try_recv(), Ok(3));
    }

    async fn closed_channel_yields_after_128_operations_unless_unconstrained() {
        let (_, mut receiver) = tokio::sync::mpsc::channel::<()>(1);
        let mut count_ready_polls = async || {
            std::future::poll_fn(|cx| (0..1_000).take_while(|_| receiver.poll_recv(cx).is_ready()).count().into()).await
        };
        assert_eq!(tokio::task::unconstrained(count_ready_polls()).await, 1_000_usize);
        assert_eq!(count_ready_polls().await, 128);
    }

    async fn channel_keeps_the_order_and_drops_unread_messages() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let (token, mut sent_count, mut received_count) = (std::sync::Arc::new(()), 0, 0);
        for (send_count, receive_count) in [(1, 1), (3, 1), (2, 4), (1, 0), (100, 101), (5, 2)] {
            for _ in 0..send_count {
                sender.send((sent_count, token.clone())).unwrap();
                sent_count += 1;
            }
            for _ in 0..receive_count {
                assert_eq!(receiver.try_recv().unwrap().0, received_count);
                received_count += 1;
            }
            assert_eq!(receiver.len(), sent_count - received_count);
        }
        drop(receiver);
        assert_eq!(std::sync::Arc::strong_count(&token), 1);
    }

    async fn pending_operation_is_not_charged() {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut cx = std::task::Context::from_waker(std::task::Waker::noop());
        assert!((0..1_000).all(|_| receiver.poll_recv(&mut cx).is_pending()));
        sender.send(()).unwrap();
        assert!(receiver.poll_recv(&mut cx).is_ready());
    }

    async fn channels_and_timers_share_one_budget() {
        let (_, mut receiver) = tokio::sync::mpsc::channel::<()>(1);
        let deadline = tokio::time::Instant::now() - Duration::from_secs(3_600);
        for _ in 0..1_000 {
            assert_eq!(tokio::time::timeout_at(deadline, receiver.recv()).await, Ok(None));
        }
        for _ in 0..1_000 {
            tokio::select! {
                biased;
                () = tokio::time::sleep_until(deadline) => {}
                _ = receiver.recv() => panic!("the second branch won although the first was ready"),
            }
        }
    }

    async fn blocking_calls_that_need_not_wait_succeed() {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let task = tokio::task::spawn_blocking(move || {
            (0..1_000).all(|index| sender.blocking_send(index).is_ok() && receiver.blocking_recv() == Some(index))
        });
        assert!(task.await.unwrap());
    }
}
