//! The machine that the code under test sees. It has one CPU.

use crate::run;
use std::ffi::c_char;

pub const PROCESS_ID: usize = 1000;
pub const PARENT_PROCESS_ID: usize = 1;
/// Also the group ID.
pub const USER_ID: usize = 1000;

/// Returns the result of `uname`, with the current simulated host's name.
pub fn describe_system() -> libc::utsname {
    // SAFETY: `utsname` consists of character arrays.
    let mut system: libc::utsname = unsafe { std::mem::zeroed() };
    system.sysname = encode_field("Linux");
    system.nodename = encode_field("relaysim");
    system.release = encode_field("6.1.0");
    system.version = encode_field("relaysim");
    system.machine = encode_field(std::env::consts::ARCH);
    if let Some(hooks) = run::get_active_hooks() {
        (hooks.with_host_name)(&mut |name| system.nodename = encode_field(name));
    }
    system
}

/// Returns `text` as a C string, truncated to Linux's limit of 64 bytes.
fn encode_field(text: &str) -> [c_char; 65] {
    let mut field = [0; 65];
    field[..64].iter_mut().zip(text.bytes()).for_each(|(character, byte)| *character = byte as c_char);
    field
}
