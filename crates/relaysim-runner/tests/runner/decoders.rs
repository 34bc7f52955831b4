//! For any input, each decoder returns an error or a value that round-trips. None panics.

use crate::bundle::{STREAM_OFFSET, prepend_valid_header};
use crate::compatibility::get_sample_path;
use crate::sample::{create_log_line, create_summary};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use relaysim_format::protocol::{CapturedEvent, Frame};
use relaysim_format::shared_libraries::{append_libraries, read_libraries};
use relaysim_format::*;
use relaysim_runner::{describe_divergence, render_failure};
use std::fs;
use std::io::Cursor;

/// An offset, the number of bytes to remove there, and the bytes to insert.
type Edit = (Index, usize, Vec<u8>);

/// Half of the edits replace one byte with a digit, which often leaves lengths and syntax valid.
fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let digit_edit = (any::<Index>(), Just(1), vec(b'0'..=b'9', 1));
    vec(prop_oneof![digit_edit, (any::<Index>(), 0..12_usize, vec(any::<u8>(), 0..3))], 1..3)
}

fn apply_edits(mut bytes: Vec<u8>, edits: Vec<Edit>) -> Vec<u8> {
    for (index, removed_length, insertion) in edits {
        let offset = index.index(bytes.len());
        bytes.splice(offset..bytes.len().min(offset + removed_length), insertion);
    }
    bytes
}

fn encode_frames(frames: &[Frame<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frames.iter().for_each(|frame| frame.write_to(&mut bytes).unwrap());
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(1_000) })]

    #[test]
    fn schedule_round_trips_or_has_an_error_within_the_file(edits in generate_edits()) {
        let bytes = apply_edits(fs::read(get_sample_path("toml")).unwrap(), edits);
        let text = String::from_utf8_lossy(&bytes);
        match parse_schedule(&text) {
            Ok(schedule) => prop_assert_eq!(parse_schedule(&format_schedule(&schedule)), Ok(schedule)),
            Err(error) => {
                let line = text.split('\n').nth(error.line - 1).unwrap();
                prop_assert!(error.column <= line.chars().count() + 1);
            }
        }
    }

    #[test]
    fn accepted_bundle_round_trips_and_renders(edits in generate_edits()) {
        let frames = zstd::decode_all(&fs::read(get_sample_path("bundle")).unwrap()[STREAM_OFFSET..]).unwrap();
        let compressed = zstd::bulk::compress(&apply_edits(frames, edits), 1).unwrap();
        if let Ok(bundle) = Bundle::decode(&prepend_valid_header(&compressed)) {
            prop_assert!(render_failure(&bundle.spec, &bundle.summary, None).starts_with("FAIL"));
            prop_assert!(describe_divergence(&bundle.summary, &create_summary()).is_some());
            prop_assert_eq!(Bundle::decode(&bundle.encode().unwrap()).unwrap(), bundle);
        }
    }

    #[test]
    fn accepted_frames_round_trip(edits in generate_edits()) {
        let stream = encode_frames(&[
            Frame::Log(create_log_line("text")),
            Frame::Event(CapturedEvent { index: 1, record: TraceRecord([2, 3, 4, 5]), attachment: b"payload" }),
            Frame::Checkpoint(Checkpoint { event_count: 128, time_ns: 1, hash: TraceHash(2) }),
            Frame::MissingLayers(vec!["seccomp".into()]),
            Frame::LogStatement("src/relay.rs:1".into()),
            Frame::Profile(b"profile"),
            Frame::Summary(create_summary().into()),
        ]);
        let (mut input, mut buffer) = (Cursor::new(apply_edits(stream, edits)), Vec::new());
        while let Ok(frame) = Frame::read_from(&mut input, &mut buffer) {
            let (encoded, mut second_buffer) = (encode_frames(std::slice::from_ref(&frame)), Vec::new());
            prop_assert_eq!(Frame::read_from(&mut encoded.as_slice(), &mut second_buffer).unwrap(), frame);
        }
    }

    #[test]
    fn accepted_record_round_trips(words: [u64; 4]) {
        let event = TraceRecord(words).decode();
        prop_assert_eq!(event.and_then(|event| event.encode().decode()), event);
    }

    #[test]
    fn segment_round_trips_or_is_too_short(payload in vec(any::<u8>(), 0..72)) {
        match SegmentHeader::decode(&payload) {
            Some((header, data)) => prop_assert_eq!(&[&header.encode()[..], data].concat(), &payload),
            None => prop_assert!(payload.len() < SegmentHeader::LENGTH),
        }
    }

    #[test]
    fn accepted_libraries_fit_in_their_build(edits in generate_edits()) {
        let mut build = b"executable".to_vec();
        append_libraries(&mut build, &[("loader".into(), vec![1; 100]), ("libc.so.6".into(), vec![2; 100])]);
        let build = apply_edits(build, edits);
        if let Ok(libraries) = read_libraries(&mut Cursor::new(&build)) {
            prop_assert!(libraries.iter().map(|(_, contents)| contents.len()).sum::<usize>() <= build.len());
        }
    }
}
