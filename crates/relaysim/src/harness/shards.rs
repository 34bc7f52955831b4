//! Runs the shards as forked processes. The original process merges their frames into the output of one run.

use super::{capture, log, output};
use relaysim_core::{ShardMerger, ShardRole, ShardRuntime, SharedMemory};
use relaysim_format::protocol::{self, CapturedEvent, Frame};
use relaysim_format::{EventKind, ShardAssignment, ShardCount, ShardMessage, ShardPhase, ShardProfile, TraceRecord};
use relaysim_guard::{self as guard, ForkedProcess, ShardProcesses};
use std::collections::VecDeque;
use std::sync::Mutex;

const READ_BUFFER_SIZE: usize = 256 << 10;

static PROCESSES: Mutex<Option<ShardProcesses>> = Mutex::new(None);

pub(super) struct ForkingRuntime;

impl ShardRuntime for ForkingRuntime {
    fn start_shards(&self, count: ShardCount) -> ShardRole {
        log::flush_partial_lines();
        output::flush_frames();
        match guard::fork_shards(count.get()) {
            ForkedProcess::Shard(index, memory) => {
                capture::enter_shard();
                // SAFETY: the guard has mapped the range for all shards.
                #[expect(unsafe_code)]
                ShardRole::Shard(index, unsafe { SharedMemory::new(memory.start as *mut u8, memory.len()) })
            }
            ForkedProcess::Supervisor(processes) => {
                *PROCESSES.lock().expect("a run starts its shards once") = Some(processes);
                ShardRole::Supervisor
            }
        }
    }

    fn predicts_end(&self) -> bool {
        capture::predicts_end()
    }

    fn spin_until(&self, is_ready: &dyn Fn() -> bool) {
        guard::spin_until(is_ready);
    }

    fn sleep_on_word(&self, address: *const u32, value: u32) {
        guard::sleep_on_word(address, value);
    }

    fn wake_sleeper(&self, address: *const u32) {
        guard::wake_sleeper(address);
    }

    fn set_phase(&self, phase: ShardPhase) {
        guard::set_shard_phase(phase);
        if phase == ShardPhase::Exchanging {
            guard::prefault_heap();
        }
    }

    fn send_message(&self, message: ShardMessage) {
        output::write_frame(&Frame::ShardMessage(Box::new(message)));
        output::flush_frames();
    }

    fn supervise_shards(&self, merger: &mut ShardMerger) {
        guard::finish_run();
        let mut processes = PROCESSES.lock().expect("no call has panicked").take().expect("the shards have started");
        let mut streams = Vec::from_iter((0..merger.get_shard_count()).map(|_| ShardStream::default()));
        let (mut buffer, mut lost_shard) = (vec![0; READ_BUFFER_SIZE], None);
        // The exit of a shard with a large heap takes a while, so the summaries do not wait for the end of its pipe.
        while streams.iter().any(|stream| !stream.is_complete) {
            processes.read_output(&mut buffer, |shard, bytes| {
                streams[shard].decode_frames(merger, shard, bytes);
                lost_shard = lost_shard.or((bytes.is_empty() && !streams[shard].is_complete).then_some(shard));
            });
            if let Some(shard) = lost_shard {
                processes.abandon_attempt(shard);
            }
            write_merged_frames(merger, &mut streams);
        }
        merger.find_end();
        for (shard, stream) in streams.iter_mut().enumerate() {
            stream.discard_late_frames(merger, shard);
        }
        write_merged_frames(merger, &mut streams);
        processes.end_processes();
    }

    fn propose_assignment(&self, assignment: ShardAssignment) {
        output::write_frame(&Frame::ShardAssignment(assignment));
    }

    fn report_profile(&self, mut profile: ShardProfile) {
        for (shard, statistics) in profile.shards.iter_mut().enumerate() {
            statistics.sampled_phase_ns = guard::read_shard_phases(shard as u8);
        }
        output::write_frame(&Frame::ShardProfile(profile));
    }
}

/// A frame that waits until its tick is merged.
enum HeldFrame {
    Event { index: u64, record: TraceRecord, attachment: Vec<u8> },
    Other { time_ns: u64, frame: Frame<'static> },
}

impl HeldFrame {
    /// Returns `u64::MAX` if the tick is not known yet.
    fn find_tick(&self, merger: &ShardMerger, shard: usize) -> u64 {
        match *self {
            // An import can define an address while the clock is at an earlier tick.
            Self::Event { index, record, .. }
                if record.decode().is_some_and(|event| matches!(event.kind, EventKind::AddressDefined { .. })) =>
            {
                merger.find_event_tick(shard, index).unwrap_or(u64::MAX)
            }
            Self::Event { record, .. } => merger.convert_to_tick(record.get_time_ns()),
            Self::Other { time_ns, .. } => merger.convert_to_tick(time_ns),
        }
    }

    fn write_translated(self, merger: &mut ShardMerger, shard: usize, tick: u64) {
        match self {
            Self::Event { index, record, attachment } => capture::process_event(CapturedEvent {
                index: index + merger.count_foreign_events(shard, tick),
                record: merger.translate_record(shard, record),
                attachment: &attachment,
            }),
            Self::Other { mut frame, .. } => {
                if let Frame::Log(line) = &mut frame {
                    line.event_count += merger.count_foreign_events(shard, tick);
                } else if let Frame::Tasks(tasks) = &mut frame {
                    for poll in tasks.iter_mut().filter_map(|task| task.last_poll.as_mut()) {
                        poll.index = merger.translate_index(shard, poll.index);
                    }
                }
                output::write_frame(&frame);
            }
        }
    }
}

#[derive(Default)]
struct ShardStream {
    /// The start of an incomplete frame.
    bytes: Vec<u8>,
    frames: VecDeque<HeldFrame>,
    /// Whether the merger has the shard's last message and summary.
    is_complete: bool,
}

impl ShardStream {
    fn decode_frames(&mut self, merger: &mut ShardMerger, shard: usize, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        let (mut remaining, mut payload) = (&self.bytes[..], Vec::new());
        while protocol::has_complete_frame(remaining) {
            let (time_ns, frame) =
                match Frame::read_from(&mut remaining, &mut payload).expect("a shard wrote the frame") {
                    Frame::Event(CapturedEvent { index, record, attachment }) => {
                        self.frames.push_back(HeldFrame::Event { index, record, attachment: attachment.to_vec() });
                        continue;
                    }
                    Frame::ShardMessage(message) => {
                        merger.add_message(shard, *message);
                        continue;
                    }
                    Frame::Summary(summary) => {
                        self.is_complete = merger.add_summary(shard, *summary);
                        continue;
                    }
                    frame @ Frame::Breakpoint(_) => {
                        output::write_frame(&frame);
                        output::flush_frames();
                        continue;
                    }
                    Frame::Log(line) => (line.time_ns, Frame::Log(line)),
                    Frame::TlsSecret(secret) => (secret.time_ns, Frame::TlsSecret(secret)),
                    Frame::Tasks(tasks) => (capture::get_task_list_time_ns(), Frame::Tasks(tasks)),
                    Frame::LogStatement(location) => (0, Frame::LogStatement(location)),
                    _ => continue,
                };
            self.frames.push_back(HeldFrame::Other { time_ns, frame });
        }
        self.bytes.drain(..self.bytes.len() - remaining.len());
    }

    /// Call it at the end of the run, which also lists its tasks if the requested time is later.
    fn discard_late_frames(&mut self, merger: &ShardMerger, shard: usize) {
        self.frames.retain_mut(|frame| {
            if let HeldFrame::Other { time_ns, frame: Frame::Tasks(_) } = frame {
                *time_ns = 0;
                return true;
            }
            frame.find_tick(merger, shard) < merger.get_unmerged_tick(shard)
        });
    }
}

/// Writes the frames of the merged ticks in the order of (tick, shard), and then their checkpoints.
fn write_merged_frames(merger: &mut ShardMerger, streams: &mut [ShardStream]) {
    let find_next = |merger: &ShardMerger, streams: &[ShardStream]| {
        let heads = streams
            .iter()
            .zip(0..)
            .filter_map(|(stream, shard)| Some((stream.frames.front()?.find_tick(merger, shard), shard)));
        heads.filter(|&(tick, shard)| tick < merger.get_unmerged_tick(shard) || tick == 0 && merger.has_ended()).min()
    };
    while let Some((tick, shard)) = find_next(merger, streams) {
        while let Some(frame) = streams[shard].frames.pop_front_if(|frame| frame.find_tick(merger, shard) == tick) {
            frame.write_translated(merger, shard, tick);
        }
    }
    merger.take_checkpoints().for_each(capture::write_merged_checkpoint);
}
