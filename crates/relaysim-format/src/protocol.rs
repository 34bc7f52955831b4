//! The protocol between the runner and a run's process.
//!
//! Each direction starts with [`PREAMBLE`] and continues with frames: a tag byte, a 32-bit payload length and the
//! payload. Integers are little-endian. Standard input carries one request. Standard output carries log lines, events
//! and checkpoints, and ends with the summary. Only these two streams are used, so an emulator or a container can wrap
//! the process.

pub use crate::filter::CapturedEvent;
use crate::json::{decode_json, encode_json};
use crate::{
    Checkpoint, RunRequest, RunSummary, ShardAssignment, ShardMessage, ShardProfile, SnapshotState, TraceRecord,
};
use serde::{Deserialize, Serialize};
use std::io::{self, BufRead, Read, Write};

/// Makes a build print its test names as a JSON array.
pub const LIST_ARGUMENT: &str = "--relaysim-list";
/// Makes a build execute the request on its standard input.
pub const RUN_ARGUMENT: &str = "--relaysim-run";
/// As [`RUN_ARGUMENT`], for a request that can pause. Standard input and output are one Unix socket, which stays open.
/// A build without snapshots would wait for its end, but it rejects this argument.
pub const PAUSABLE_RUN_ARGUMENT: &str = "--relaysim-run-pausable";
/// Makes a build write the preamble, and then execute each request on its standard input in a fork that writes none.
/// A request must follow the summary of the previous one. An older build rejects this argument.
pub const FORK_SERVER_ARGUMENT: &str = "--relaysim-fork-server";
/// A test that every build contains, that is never listed, and that always panics.
pub const CANARY_TEST_NAME: &str = "relaysim-canary";
/// The message of the `hang` with which a run answers `SIGURG`. Such a summary is never a verdict.
pub const INTERRUPTION_MESSAGE: &str = "the run was interrupted by SIGURG";
/// The first line in each direction. It ends with the protocol version.
pub const PREAMBLE: &str = "relaysim-protocol 1\n";
/// The largest payload of a frame.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

const PREAMBLE_PREFIX: &str = "relaysim-protocol ";
const MAX_BYTES_BEFORE_PREAMBLE: u64 = 1 << 20;
const PASS_SUMMARY_PREFIX: &[u8] = br#"{"result":"passed","#;
const RECORD_BYTES: usize = size_of::<TraceRecord>();

#[derive(Clone, Copy, Debug, PartialEq, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum Tag {
    Request = 1,
    Log = 2,
    Event = 3,
    Checkpoint = 4,
    Summary = 5,
    BundleHeader = 6,
    MissingLayers = 7,
    LogStatement = 8,
    Profile = 16,
    /// A build without branches would ignore the field in a `Request`, but it rejects this tag.
    BranchRequest = 17,
    /// As `BranchRequest`, for a build without shards.
    ShardedRequest = 18,
    ShardMessage = 19,
    Breakpoint = 20,
    ShardAssignment = 22,
    ShardProfile = 23,
    Snapshot = 24,
    Tasks = 25,
    TlsSecret = 26,
}

/// A line that the code under test wrote to standard output or standard error.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// Virtual time of the write.
    pub time_ns: u64,
    /// The number of events before the write.
    pub event_count: u64,
    /// The name of the host. It is empty for the set-up function.
    pub host: String,
    /// The line, without its terminator.
    pub text: String,
}

/// A message from a run's process.
#[derive(Clone, Debug, PartialEq)]
pub enum Frame<'a> {
    /// Output of the code under test.
    Log(LogLine),
    /// An event that the request's capture selects.
    Event(CapturedEvent<'a>),
    /// The hash of a trace prefix, if the request asked for checkpoints.
    Checkpoint(Checkpoint),
    /// The kernel-level escape detection that the machine or emulator refused. Absent if all layers are enabled.
    MissingLayers(Vec<String>),
    /// The `file:line` of a log statement, before it first evaluates its arguments.
    LogStatement(String),
    /// The next chunk of an instrumented build's raw LLVM profile.
    Profile(&'a [u8]),
    /// Replaces the summary of a run that has paused. Its process then forks for each socket that it receives.
    Snapshot(SnapshotState),
    /// The next chunk of the list that [`Capture::task_list_time_ns`](crate::Capture::task_list_time_ns) requests.
    /// An empty chunk precedes the first checkpoint, because an older build ignores that field.
    Tasks(Vec<ListedTask>),
    /// A secret that [`Capture::tls_secrets`](crate::Capture::tls_secrets) requests.
    TlsSecret(TlsSecret),
    /// Only from a shard to its supervisor, which writes the output of the run.
    ShardMessage(Box<ShardMessage>),
    /// The ID of the process that waits at [`Capture::shard_breakpoint`](crate::Capture::shard_breakpoint).
    Breakpoint(u32),
    /// What a run with [`RunSpec::is_probe`](crate::RunSpec::is_probe) proposes.
    ShardAssignment(ShardAssignment),
    /// Where the time of a run with several shards went.
    ShardProfile(ShardProfile),
    /// The last frame. Without it the attempt failed.
    Summary(Box<RunSummary>),
}

/// A secret that rustls has derived. The first three fields are those of a line in an `SSLKEYLOGFILE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TlsSecret {
    /// Such as `CLIENT_TRAFFIC_SECRET_0`.
    pub label: String,
    /// Identifies the connection.
    pub client_random: Vec<u8>,
    /// The secret itself.
    pub value: Vec<u8>,
    /// The virtual time of its derivation.
    pub time_ns: u64,
    /// Whether the run protects packets with stand-ins, which no other program can decrypt.
    pub uses_fast_crypto: bool,
}

/// A task that is alive at the requested time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedTask {
    /// Its origin and waits.
    #[serde(flatten)]
    pub task: crate::TaskDescription,
    /// Absent if it has never been polled.
    pub last_poll: Option<EventPosition>,
}

/// The position of an event in a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPosition {
    /// The event's index.
    pub index: u64,
    /// Its virtual time.
    pub time_ns: u64,
}

impl<'a> Frame<'a> {
    /// Encodes the frame.
    pub fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        match self {
            Self::Log(line) => write_json(output, Tag::Log, line),
            Self::Event(event) => write_payload(
                output,
                Tag::Event,
                &[&event.index.to_le_bytes(), event.record.0.map(u64::to_le_bytes).as_flattened(), event.attachment],
            ),
            Self::Checkpoint(checkpoint) => write_json(output, Tag::Checkpoint, checkpoint),
            Self::MissingLayers(names) => write_json(output, Tag::MissingLayers, names),
            Self::LogStatement(location) => write_json(output, Tag::LogStatement, location),
            Self::Profile(chunk) => write_payload(output, Tag::Profile, &[chunk]),
            Self::Snapshot(state) => write_json(output, Tag::Snapshot, state),
            Self::Tasks(tasks) => write_json(output, Tag::Tasks, tasks),
            Self::TlsSecret(secret) => write_json(output, Tag::TlsSecret, secret),
            Self::ShardMessage(message) => {
                write_json_with_bytes(output, Tag::ShardMessage, message, &message.tick_blocks)
            }
            Self::Breakpoint(process_id) => write_json(output, Tag::Breakpoint, process_id),
            Self::ShardAssignment(assignment) => write_json(output, Tag::ShardAssignment, assignment),
            Self::ShardProfile(profile) => write_json(output, Tag::ShardProfile, profile),
            Self::Summary(summary) => write_summary(output, summary),
        }
    }

    /// Decodes the next frame, whose payload is stored in `buffer`.
    pub fn read_from(input: &mut impl Read, buffer: &'a mut Vec<u8>) -> io::Result<Self> {
        Self::decode_payload(read_payload(input, buffer)?, buffer)
    }

    /// Like [`Self::read_from`], but returns `None` for the summary of a pass, and leaves that to [`decode_summary`].
    pub fn read_unless_pass(input: &mut impl Read, buffer: &'a mut Vec<u8>) -> io::Result<Option<Self>> {
        match read_payload(input, buffer)? {
            Tag::Summary if split_json(buffer)?.0.starts_with(PASS_SUMMARY_PREFIX) => Ok(None),
            tag => Self::decode_payload(tag, buffer).map(Some),
        }
    }

    fn decode_payload(tag: Tag, mut payload: &'a [u8]) -> io::Result<Self> {
        Ok(match tag {
            Tag::Log => Self::Log(decode_json(payload)?),
            Tag::Event => {
                let index = u64::from_le_bytes(read_array(&mut payload)?);
                let record = decode_record(&read_array(&mut payload)?);
                Self::Event(CapturedEvent { index, record, attachment: payload })
            }
            Tag::Checkpoint => Self::Checkpoint(decode_json(payload)?),
            Tag::MissingLayers => Self::MissingLayers(decode_json(payload)?),
            Tag::LogStatement => Self::LogStatement(decode_json(payload)?),
            Tag::Profile => Self::Profile(payload),
            Tag::Snapshot => Self::Snapshot(decode_json(payload)?),
            Tag::Tasks => Self::Tasks(decode_json(payload)?),
            Tag::TlsSecret => Self::TlsSecret(decode_json(payload)?),
            Tag::ShardMessage => {
                let (json, tick_blocks) = split_json(payload)?;
                Self::ShardMessage(Box::new(ShardMessage { tick_blocks: tick_blocks.to_vec(), ..decode_json(json)? }))
            }
            Tag::Breakpoint => Self::Breakpoint(decode_json(payload)?),
            Tag::ShardAssignment => Self::ShardAssignment(decode_json(payload)?),
            Tag::ShardProfile => Self::ShardProfile(decode_json(payload)?),
            Tag::Summary => Self::Summary(Box::new(decode_summary(payload)?)),
            Tag::Request | Tag::BranchRequest | Tag::ShardedRequest | Tag::BundleHeader => {
                return Err(create_data_error(format!("unexpected {tag:?} frame")));
            }
        })
    }
}

/// Returns whether `bytes` starts with a whole frame.
pub fn has_complete_frame(bytes: &[u8]) -> bool {
    (bytes.split_first_chunk::<5>())
        .is_some_and(|(&[_, length @ ..], payload)| payload.len() >= u32::from_le_bytes(length) as usize)
}

/// Parses the output of [`LIST_ARGUMENT`], in which a wrapper command or a constructor can have printed other lines.
pub fn parse_test_names(output: &[u8]) -> io::Result<Vec<String>> {
    let names = output.rsplit(|&byte| byte == b'\n').find_map(|line| decode_json(line).ok());
    names.ok_or_else(|| create_data_error("the process printed no list of tests".into()))
}

/// Consumes the preamble, and any text that a wrapper command or a constructor printed before it.
pub fn read_preamble(input: &mut impl BufRead) -> io::Result<()> {
    for line in input.take(MAX_BYTES_BEFORE_PREAMBLE).split(b'\n') {
        let line = line?;
        let line = String::from_utf8_lossy(&line);
        if let Some(offset) = line.find(PREAMBLE_PREFIX) {
            let (actual, expected) = (&line[offset..], PREAMBLE.trim_end());
            if actual == expected {
                return Ok(());
            }
            return Err(create_data_error(format!(
                "expected {expected:?}, received {actual:?}; use the same version of the relaysim crate and CLI"
            )));
        }
    }
    Err(io::Error::new(io::ErrorKind::UnexpectedEof, "no relaysim protocol preamble"))
}

/// Writes the whole standard input of a run.
pub fn write_request(output: &mut impl Write, request: &RunRequest) -> io::Result<()> {
    output.write_all(PREAMBLE.as_bytes())?;
    let tag = match request.spec.branch {
        _ if !request.spec.shard_count.is_one() => Tag::ShardedRequest,
        Some(_) => Tag::BranchRequest,
        None => Tag::Request,
    };
    write_json(output, tag, request)
}

/// Reads the output of [`write_request`].
pub fn read_request(input: &mut impl BufRead) -> io::Result<RunRequest> {
    read_preamble(input)?;
    let mut payload = Vec::new();
    match read_payload(input, &mut payload)? {
        Tag::Request | Tag::BranchRequest | Tag::ShardedRequest => decode_json(&payload),
        tag => Err(create_data_error(format!("expected a Request frame, found {tag:?}"))),
    }
}

/// Writes a summary frame: the JSON's length, the JSON without the final records, and those records as raw bytes.
pub fn write_summary(output: &mut impl Write, summary: &RunSummary) -> io::Result<()> {
    let mut summary = summary.clone();
    let records = std::mem::take(&mut summary.trace.final_records);
    let records: Vec<_> = records.into_iter().map(|record| record.0.map(u64::to_le_bytes)).collect();
    write_json_with_bytes(output, Tag::Summary, &summary, records.as_flattened().as_flattened())
}

fn write_json_with_bytes(output: &mut impl Write, tag: Tag, value: &impl Serialize, bytes: &[u8]) -> io::Result<()> {
    let json = encode_json(value)?;
    write_payload(output, tag, &[&(json.len() as u32).to_le_bytes(), &json, bytes])
}

/// Returns the JSON and the bytes of [`write_json_with_bytes`].
fn split_json(mut payload: &[u8]) -> io::Result<(&[u8], &[u8])> {
    let json_length = u32::from_le_bytes(read_array(&mut payload)?) as usize;
    let create_error = || create_data_error(format!("invalid JSON length {json_length} in a frame"));
    payload.split_at_checked(json_length).ok_or_else(create_error)
}

/// Decodes the `payload` of a summary frame.
pub fn decode_summary(payload: &[u8]) -> io::Result<RunSummary> {
    let (json, bytes) = split_json(payload)?;
    let (records, []) = bytes.as_chunks() else {
        return Err(create_data_error(format!("invalid JSON length {} in a summary frame", json.len())));
    };
    let mut summary: RunSummary = decode_json(json)?;
    summary.trace.final_records = records.iter().map(decode_record).collect();
    Ok(summary)
}

fn decode_record(bytes: &[u8; RECORD_BYTES]) -> TraceRecord {
    let (words, _) = bytes.as_chunks();
    TraceRecord(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
}

pub(crate) fn write_json(output: &mut impl Write, tag: Tag, value: &impl Serialize) -> io::Result<()> {
    write_payload(output, tag, &[&encode_json(value)?])
}

fn write_payload(output: &mut impl Write, tag: Tag, parts: &[&[u8]]) -> io::Result<()> {
    let length = check_length(parts.iter().map(|part| part.len()).sum())?;
    output.write_all(&[tag as u8])?;
    output.write_all(&(length as u32).to_le_bytes())?;
    parts.iter().try_for_each(|part| output.write_all(part))
}

#[cfg(feature = "storage")]
pub(crate) fn read_expected_payload(input: &mut impl Read, expected: Tag) -> io::Result<Vec<u8>> {
    let mut payload = Vec::new();
    match read_payload(input, &mut payload)? {
        tag if tag == expected => Ok(payload),
        tag => Err(create_data_error(format!("expected a {expected:?} frame, found {tag:?}"))),
    }
}

fn read_payload(input: &mut impl Read, payload: &mut Vec<u8>) -> io::Result<Tag> {
    let [tag, length @ ..] = read_array::<5>(input)?;
    let tag = Tag::from_repr(tag).ok_or_else(|| create_data_error(format!("unknown frame tag {tag}")))?;
    payload.resize(check_length(u32::from_le_bytes(length) as usize)?, 0);
    input.read_exact(payload)?;
    Ok(tag)
}

fn check_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        return Err(create_data_error(format!("a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}")));
    }
    Ok(length)
}

pub(crate) fn read_array<const LENGTH: usize>(input: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn create_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_summary_of_a_pass_stays_encoded() {
        let error = RunSummary::from_usage_error("passed".into());
        let pass = RunSummary { result: crate::RunResult::Passed, ..error.clone() };
        let (mut output, mut buffer) = (Vec::new(), Vec::new());
        [&error, &pass].into_iter().for_each(|summary| write_summary(&mut output, summary).unwrap());
        let input = &mut &output[..];
        assert_eq!(Frame::read_unless_pass(input, &mut buffer).unwrap(), Some(Frame::Summary(error.into())));
        assert_eq!(Frame::read_unless_pass(input, &mut buffer).unwrap(), None);
        assert_eq!(decode_summary(&buffer).unwrap(), pass);
    }
}
