//! The application on each client host. It checks that payloads are intact, that none crosses sessions, that none is
//! delivered twice, and that every session recovers once faults stop.

use super::RECOVERY_CHECK_DURATION;
use super::parameters::Parameters;
use super::topology::ScheduledSession;
use bytes::Buf;
use relay_chain::client::{Client, SessionConfig};
use relay_chain::media::{Frame, SessionId, generate_payload};
use std::error::Error;
use std::net::Ipv4Addr;
use std::pin::pin;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub async fn check_sessions(mut sessions: Vec<ScheduledSession>, parameters: Parameters) -> Result<(), Box<dyn Error>> {
    let run_start = Instant::now();
    let mut client = Client::bind((Ipv4Addr::UNSPECIFIED, 0).into()).await?;
    let mut checkers = JoinSet::new();
    sessions.sort_by_key(|session| session.start_time);
    for ScheduledSession { start_time, config } in sessions {
        sleep_until(run_start + start_time).await;
        let frames = client.open_session(config.clone());
        let checker = SessionChecker { config, frame_size: parameters.frame_size, frames, is_delivered: Vec::new() };
        checkers.spawn(checker.check_session(run_start + parameters.duration));
    }
    while let Some(result) = checkers.join_next().await {
        result?;
    }
    Ok(())
}

struct SessionChecker {
    config: SessionConfig,
    frame_size: usize,
    frames: mpsc::Receiver<Frame>,
    /// Indexed by sequence number.
    is_delivered: Vec<bool>,
}

impl SessionChecker {
    async fn check_session(mut self, run_end: Instant) {
        self.check_frames_until(run_end - RECOVERY_CHECK_DURATION).await;
        let frame_count = self.check_frames_until(run_end).await;
        if !self.config.reconnect && self.frames.is_closed() {
            return;
        }
        // Link loss continues after the last fault, so the threshold allows for one more reconnect.
        let min_frame_count = RECOVERY_CHECK_DURATION.as_secs() * u64::from(self.config.frame_rate.get()) / 2;
        assert!(
            frame_count >= min_frame_count,
            "session {} did not recover: {frame_count} frames in the last {RECOVERY_CHECK_DURATION:?}, \
             expected at least {min_frame_count}",
            self.config.session_id,
        );
    }

    /// Checks each frame until `deadline` or the end of the session, and returns their number.
    async fn check_frames_until(&mut self, deadline: Instant) -> u64 {
        let mut deadline_timer = pin!(sleep_until(deadline));
        let mut frame_count = 0;
        loop {
            tokio::select! {
                frame = self.frames.recv() => match frame {
                    Some(frame) => self.check_frame(frame),
                    None => return frame_count,
                },
                () = &mut deadline_timer => return frame_count,
            }
            frame_count += 1;
        }
    }

    fn check_frame(&mut self, Frame { sequence, payload }: Frame) {
        let session_id = self.config.session_id;
        assert_eq!(payload.len(), self.frame_size, "session {session_id} received frame {sequence} with a wrong size");
        let source_id = SessionId(payload.as_ref().get_u64());
        let is_intact = payload == generate_payload(source_id, sequence, self.frame_size);
        assert!(is_intact, "session {session_id} received frame {sequence} with a corrupt payload");
        assert!(source_id == session_id, "session {session_id} received frame {sequence} of session {source_id}");

        let index = sequence as usize;
        if index >= self.is_delivered.len() {
            self.is_delivered.resize(index + 1, false);
        }
        assert!(!self.is_delivered[index], "session {session_id} received frame {sequence} twice");
        self.is_delivered[index] = true;
    }
}
