//! The files that every host starts with.

use super::{Errno, InodeKind, Tree};
use std::ffi::c_int;

/// These exceed the kernel's limit on descriptors, so they never name a real file.
pub const RANDOM_DESCRIPTOR: c_int = c_int::MAX;
pub const NULL_DESCRIPTOR: c_int = c_int::MAX - 1;

const WORKING_DIRECTORY: &str = "/app";
const DIRECTORIES: &str = "/dev/shm /home /opt /run/lock /srv /tmp /var/cache /var/lib /var/log /var/tmp";
const DEVICES: [(&str, c_int); 5] = [
    ("/dev/null", NULL_DESCRIPTOR),
    ("/dev/random", RANDOM_DESCRIPTOR),
    ("/dev/stderr", libc::STDERR_FILENO),
    ("/dev/stdout", libc::STDOUT_FILENO),
    ("/dev/urandom", RANDOM_DESCRIPTOR),
];
const ROOTS_PATH: &str = "/etc/ssl/certs/ca-certificates.crt";
const ZONE_PATH: &str = "/usr/share/zoneinfo/Etc/UTC";
const SYMLINKS: [(&str, &str); 5] = [
    ("/etc/localtime", ZONE_PATH),
    ("/usr/lib/ssl/cert.pem", ROOTS_PATH),
    ("/usr/lib/ssl/certs", "/etc/ssl/certs"),
    ("/usr/share/zoneinfo/UTC", ZONE_PATH),
    ("/var/run", "/run"),
];
const FILES: [(&str, &[u8]); 8] = [
    ("/etc/group", b"root:x:0:\napp:x:1000:\n"),
    ("/etc/nsswitch.conf", b"passwd: files\ngroup: files\nhosts: files dns\n"),
    ("/etc/os-release", b"NAME=Linux\nID=linux\nPRETTY_NAME=Linux\n"),
    ("/etc/passwd", b"root:x:0:0::/root:/bin/sh\napp:x:1000:1000::/app:/bin/sh\n"),
    ("/etc/resolv.conf", b"nameserver 127.0.0.53\n"),
    ("/etc/timezone", b"Etc/UTC\n"),
    // TLS clients refuse an empty list. This root can sign only for `.invalid`, and its key was never stored.
    (ROOTS_PATH, include_bytes!("placeholder_root.crt")),
    (ZONE_PATH, &encode_utc_zone()),
];

/// Path prefixes that libraries search without their user's knowledge.
const SYSTEM_PREFIXES: &str = "/.dockerenv /app/program /boot/ \
    /data/data/com.termux/ /dev/ /etc/certs /etc/config/system /etc/openssl \
    /etc/pki/ /etc/security/ /etc/ssl/ca-bundle.pem /etc/ssl/cacert.pem /etc/ssl/cert.pem /etc/ssl/certs/ \
    /etc/ssl/openssl.cnf /etc/zoneinfo /lib/ /opt/etc/ssl /proc/ /run/systemd/ /rustc/ /share/zoneinfo /sys/ /usr/lib/ \
    /usr/local/openssl /usr/local/share/certs /usr/local/ssl /usr/share/lib/ /usr/share/locale /usr/share/ssl \
    /usr/share/zoneinfo/ /usr/ssl /var/ssl";

pub fn is_system_path(path: &[u8]) -> bool {
    SYSTEM_PREFIXES.split(' ').any(|prefix| path.starts_with(prefix.as_bytes()))
}

/// Returns a TZif file of version 1 (RFC 8536) with one time type and no transitions.
const fn encode_utc_zone() -> [u8; 54] {
    let mut bytes = [0; _];
    [bytes[0], bytes[1], bytes[2], bytes[3]] = *b"TZif";
    // `typecnt` and `charcnt`.
    (bytes[39], bytes[43]) = (1, 4);
    [bytes[50], bytes[51], bytes[52]] = *b"UTC";
    bytes
}

/// Returns the initial file system of the host `host_name`.
pub fn create_system_tree(host_name: &str, hosts_file: &'static str) -> Result<Tree, Errno> {
    let mut tree = Tree::new();
    let directories = DIRECTORIES.split(' ').chain([WORKING_DIRECTORY]);
    let directories = directories.map(|path| (path, InodeKind::Directory(Default::default())));
    let devices = DEVICES.map(|(path, descriptor)| (path, InodeKind::Device(descriptor)));
    // The executable is absent, so a backtrace has no symbols on any machine.
    let symlinks = SYMLINKS.into_iter().chain([("/proc/self/exe", "/app/program")]);
    let symlinks = symlinks.map(|(path, target)| (path, InodeKind::Symlink(target.into())));
    for (path, kind) in directories.chain(devices).chain(symlinks) {
        tree.install_inode(path.as_bytes(), kind)?;
    }
    let name_seed = host_name.bytes().fold(0, |seed, byte| fastrand::Rng::with_seed(seed ^ u64::from(byte)).u64(..));
    let machine_id = format!("{:032x}\n", fastrand::Rng::with_seed(name_seed).u128(..));
    let own_files = [("/etc/hostname", format!("{host_name}\n")), ("/etc/machine-id", machine_id)];
    for (path, bytes) in FILES.into_iter().chain(own_files.map(|(path, text)| (path, text.leak().as_bytes()))) {
        tree.install_file(path.as_bytes(), bytes)?;
    }
    tree.install_file(b"/etc/hosts", hosts_file.as_bytes())?;
    tree.reset_process_state();
    Ok(tree)
}

impl Tree {
    /// Selects the umask with which a process starts, and its directory unless an earlier process has removed that.
    pub fn reset_process_state(&mut self) {
        self.umask = super::tree::DEFAULT_UMASK;
        self.watched_inodes.clear();
        let entry = self.resolve_path(&self.working_directory, WORKING_DIRECTORY.as_bytes(), true);
        if let Some(directory) = entry.ok().and_then(|entry| entry.inode) {
            self.working_directory = directory;
        }
    }
}
