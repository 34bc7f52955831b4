//! What a build needs in order to start on this machine: its own loader and libraries, or an emulator.

use crate::program_directory::ProgramDirectory;
use relaysim_format::shared_libraries::{LOADER_NAME, read_libraries};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// The length of an ELF header up to and including `e_machine`.
const ELF_PREFIX_LENGTH: u64 = 20;

#[derive(Debug, Default)]
pub(crate) struct Launcher {
    /// The build's architecture, if this machine cannot execute it directly.
    pub foreign_architecture: Option<&'static str>,
    library_directory: Option<ProgramDirectory>,
    /// The objects whose own search paths would precede that directory, separated by colons. The executable's name is empty.
    object_paths: OsString,
}

impl Launcher {
    pub(crate) fn inspect_build(path: &Path) -> io::Result<Self> {
        // The attempt to start the build reports a file that cannot be opened.
        let Ok(mut file) = File::open(path) else { return Ok(Self::default()) };
        let mut header = Vec::new();
        (&file).take(ELF_PREFIX_LENGTH).read_to_end(&mut header)?;
        let architecture = match header[..] {
            [0x7f, b'E', b'L', b'F', .., 62, 0] => Some("x86_64"),
            [0x7f, b'E', b'L', b'F', .., 183, 0] => Some("aarch64"),
            _ => None,
        };
        let foreign_architecture =
            architecture.filter(|&name| name != std::env::consts::ARCH || !cfg!(target_os = "linux"));

        let libraries = read_libraries(&mut file)?;
        if libraries.is_empty() {
            return Ok(Self { foreign_architecture, ..Self::default() });
        }
        let mut directory = ProgramDirectory::new("relaysim-libraries-")?;
        let mut object_paths = OsString::new();
        for (name, contents) in libraries {
            object_paths.push(":");
            object_paths.push(directory.add_file(name, contents.as_slice())?);
        }
        Ok(Self { foreign_architecture, library_directory: Some(directory), object_paths })
    }

    /// Returns the words that precede the path of a dynamically linked build.
    pub(crate) fn list_loader_words(&self) -> Vec<OsString> {
        let Some(directory) = self.library_directory.as_ref().map(ProgramDirectory::path) else { return Vec::new() };
        let options =
            ["--inhibit-cache".into(), "--inhibit-rpath".into(), self.object_paths.clone(), "--library-path".into()];
        [directory.join(LOADER_NAME).into()].into_iter().chain(options).chain([directory.into()]).collect()
    }
}
