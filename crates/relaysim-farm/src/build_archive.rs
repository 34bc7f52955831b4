//! The form in which a farm transfers and stores a build: a Zstandard stream.

use relaysim_campaign::CampaignError;
use relaysim_format::BuildId;
use std::fs::{File, Permissions};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub(crate) const MAX_COMPRESSED_BUILD_BYTES: usize = 1 << 30;
const MAX_BUILD_BYTES: u64 = 4 << 30;
const SPARSE_CHUNK_BYTES: usize = 64 << 10;

/// What a download has of a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum BuildForm {
    Whole,
    /// The stream of its [run image](relaysim_runner::write_run_image), after the build's ID and the image's digest.
    RunImage,
}

pub(crate) fn compress_build(path: &Path) -> Result<Vec<u8>, CampaignError> {
    let result = File::open(path).and_then(|file| zstd::encode_all(file, zstd::DEFAULT_COMPRESSION_LEVEL));
    let compressed = result.map_err(|source| CampaignError::File { path: path.into(), source })?;
    if compressed.len() > MAX_COMPRESSED_BUILD_BYTES {
        let message = format!("{} exceeds {MAX_COMPRESSED_BUILD_BYTES} bytes after compression", path.display());
        return Err(CampaignError::InvalidInput(message));
    }
    Ok(compressed)
}

/// Checks that `compressed` contains the build `expected`, and that this has at most [`MAX_BUILD_BYTES`].
pub(crate) fn verify_compressed_build(compressed: impl Read, expected: BuildId) -> Result<(), CampaignError> {
    let result = zstd::Decoder::new(compressed).and_then(|decoder| {
        let mut contents = decoder.take(MAX_BUILD_BYTES + 1);
        Ok((BuildId::from_reader(&mut contents)?, contents.limit()))
    });
    Err(CampaignError::InvalidInput(match result {
        Ok((_, 0)) => format!("the build exceeds {MAX_BUILD_BYTES} bytes"),
        Ok((actual, _)) if actual == expected => return Ok(()),
        Ok((actual, _)) => format!("the build's digest is {actual}, expected {expected}"),
        Err(error) => format!("the build is not a Zstandard stream: {error}"),
    }))
}

/// Returns the [`BuildForm::RunImage`] of the verified stream `compressed`.
pub(crate) fn compress_run_image(compressed: &[u8], id: BuildId) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    let mut output = HashingWriter(blake3::Hasher::new(), &mut encoder);
    relaysim_runner::write_run_image(zstd::Decoder::with_buffer(compressed)?, &mut output)?;
    let digest = output.0.finalize();
    Ok([&id.0[..], digest.as_bytes(), &encoder.finish()?].concat())
}

struct HashingWriter<W>(blake3::Hasher, W);

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        self.1.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

/// Leaves holes for the zeros, which are most of a run image.
fn copy_sparsely(mut input: impl Read, mut output: &File) -> io::Result<()> {
    let (mut chunk, zeros) = (Vec::new(), vec![0; SPARSE_CHUNK_BYTES]);
    while input.by_ref().take(SPARSE_CHUNK_BYTES as u64).read_to_end(&mut chunk)? > 0 {
        if chunk == zeros { output.seek_relative(SPARSE_CHUNK_BYTES as i64) } else { output.write_all(&chunk) }?;
        chunk.clear();
    }
    output.set_len(output.stream_position()?)
}

/// Atomically replaces `path` with the build `id`, or with its image. Returns the digest of that file.
/// A damaged stream fills neither memory nor the disk.
pub(crate) fn extract_build(
    mut compressed: File,
    id: BuildId,
    form: BuildForm,
    path: &Path,
) -> Result<BuildId, CampaignError> {
    let convert_error = |source| CampaignError::File { path: path.into(), source };
    compressed.rewind().map_err(convert_error)?;
    let mut digests = [id.0; 2];
    if form == BuildForm::RunImage && (compressed.read_exact(digests.as_flattened_mut()).is_err() || digests[0] != id.0)
    {
        return Err(CampaignError::InvalidInput(format!("the download is no run image of build {id}")));
    }
    let (expected, start) = (BuildId(digests[1]), compressed.stream_position().map_err(convert_error)?);
    verify_compressed_build(&compressed, expected)?;
    compressed.seek(io::SeekFrom::Start(start)).map_err(convert_error)?;
    // Another process that shares the directory can execute `path` as soon as it is replaced.
    let output =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempfile_in(path.with_file_name(""));
    let output = output.map_err(convert_error)?;
    zstd::Decoder::new(compressed).and_then(|input| copy_sparsely(input, output.as_file())).map_err(convert_error)?;
    output.into_temp_path().persist(path).map_err(|error| convert_error(error.error))?;
    relaysim_runner::verify_build(path, expected)?;
    Ok(expected)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn image_of_another_build_or_with_another_byte_is_refused() {
        let (directory, contents) = (tempfile::tempdir().unwrap(), b"contents");
        let (id, path) = (BuildId::compute(contents), directory.path().join("build"));
        let image = compress_run_image(&zstd::encode_all(&contents[..], 1).unwrap(), id).unwrap();
        for damaged_index in [Some(0), Some(32), Some(image.len() - 1), None] {
            let (mut image, mut file) = (image.clone(), tempfile::tempfile().unwrap());
            damaged_index.into_iter().for_each(|index| image[index] ^= 1);
            file.write_all(&image).unwrap();
            let result = extract_build(file, id, BuildForm::RunImage, &path);
            assert_eq!([result.is_ok(), path.exists()], [damaged_index.is_none(); 2], "{damaged_index:?}");
        }
    }

    #[test]
    fn build_stays_executable_while_it_is_replaced() {
        let (directory, contents) = (tempfile::tempdir().unwrap(), vec![0; 4 << 20]);
        let (path, compressed) = (directory.path().join("build"), tempfile::tempfile().unwrap());
        zstd::stream::copy_encode(&*contents, &compressed, 1).unwrap();
        let id = BuildId::compute(&contents);
        let replace_build = || _ = extract_build(compressed.try_clone().unwrap(), id, BuildForm::Whole, &path).unwrap();
        replace_build();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (0..10).for_each(|_| replace_build()));
            while !writer.is_finished() {
                assert_ne!(path.metadata().unwrap().permissions().mode() & 0o100, 0);
            }
        });
    }
}
