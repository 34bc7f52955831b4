use crate::sample::{create_bundle, create_summary};
use proptest::prelude::*;
use relaysim_format::{Bundle, BundleError, MAX_BUNDLE_BYTES};

const SAMPLE: &[u8] = include_bytes!("samples/version-1.bundle");
const CHECKSUM_OFFSET: usize = 12;
pub const STREAM_OFFSET: usize = 44;

pub fn prepend_valid_header(compressed: &[u8]) -> Vec<u8> {
    [&SAMPLE[..CHECKSUM_OFFSET], blake3::hash(compressed).as_bytes(), compressed].concat()
}

#[test]
fn version_1_sample_opens() {
    assert_eq!(Bundle::decode(SAMPLE).unwrap(), create_bundle());
}

#[test]
fn both_outcomes_of_a_divergence_are_preserved() {
    let mut divergent_summary = create_summary();
    divergent_summary.trace.final_records.pop();
    let bundle = Bundle { divergent_summary: Some(divergent_summary), ..create_bundle() };
    assert_eq!(Bundle::decode(&bundle.encode().unwrap()).unwrap(), bundle);
}

#[test]
fn every_truncation_and_every_modified_byte_is_refused() {
    for offset in 0..SAMPLE.len() {
        let truncated = Bundle::decode(&SAMPLE[..offset]);
        assert!(matches!(truncated, Err(BundleError::WrongMagic | BundleError::ChecksumMismatch)), "{offset}");
        let mut modified = SAMPLE.to_vec();
        modified[offset] ^= 0x10;
        let error = Bundle::decode(&modified).unwrap_err();
        let is_expected = matches!(
            (offset, &error),
            (..8, BundleError::WrongMagic)
                | (8..CHECKSUM_OFFSET, BundleError::UnsupportedVersion(_))
                | (CHECKSUM_OFFSET.., BundleError::ChecksumMismatch)
        );
        assert!(is_expected, "offset {offset}: {error}");
    }
}

#[test]
fn decompression_stops_at_the_size_limit() {
    let compressed = zstd::bulk::compress(&vec![0; MAX_BUNDLE_BYTES], 1).unwrap().repeat(1_000);
    assert!(matches!(Bundle::decode(&prepend_valid_header(&compressed)), Err(BundleError::TooLarge)));
}

#[test]
fn json_that_would_exhaust_memory_is_refused_before_parsing() {
    for element in ["\"a\",", "[0],", "[[[[", "{\"\":"] {
        let compressed = zstd::bulk::compress(element.repeat(MAX_BUNDLE_BYTES / 8).as_bytes(), 1).unwrap();
        assert!(matches!(Bundle::decode(&prepend_valid_header(&compressed)), Err(BundleError::TooManyValues)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn modified_frames_are_malformed_or_round_trip(index: prop::sample::Index, byte: u8) {
        let mut frames = zstd::decode_all(&SAMPLE[STREAM_OFFSET..]).unwrap();
        *index.get_mut(&mut frames) = byte;
        match Bundle::decode(&prepend_valid_header(&zstd::bulk::compress(&frames, 1).unwrap())) {
            Ok(bundle) => prop_assert_eq!(Bundle::decode(&bundle.encode().unwrap()).unwrap(), bundle),
            Err(error) => prop_assert!(matches!(error, BundleError::Malformed(_))),
        }
    }
}
