//! The files that hosts start with, and the latency of their disks.

use super::Sim;
use crate::host::DiskLatency;
use crate::world::{World, with_world};
use std::path::Path;

/// Initial files and disks.
///
/// ```
/// # use {relaysim_core::{DiskLatency, Sim}, std::time::Duration};
/// # fn set_up(sim: &mut Sim) {
/// sim.write_file("edge-*", "config/relay.toml", "port = 7000");
/// let ms = Duration::from_millis;
/// sim.set_disk_latency("edge-*", DiskLatency::new().read(ms(0)..=ms(1)).write(ms(0)..=ms(1)).sync(ms(2)..=ms(20)));
/// # }
/// ```
impl Sim {
    /// Makes each host that matches `hosts` start with a synced file at `path`, and with its directories.
    ///
    /// A relative path starts at the working directory, `/app`. The file replaces a declared or system file, and that of
    /// an earlier call. Without [`Sim::virtualize_std`], it can only be read.
    #[track_caller]
    pub fn write_file(&mut self, hosts: impl Into<String>, path: impl AsRef<Path>, contents: impl AsRef<[u8]>) {
        let (hosts, path, contents) = (hosts.into(), path.as_ref().to_owned(), contents.as_ref().to_vec());
        self.defer_step(move |world| {
            let (hosts, file_systems) = (world.network.hosts.match_hosts(&hosts)?, world.hooks.file_systems);
            let result = file_systems.ok_or("the run has no file systems")?.write_file(&hosts, &path, &contents);
            result.map_err(|error| format!("cannot write the file {path:?}: {}", error.kind()))
        });
    }

    /// Makes the file operations of the hosts that match `hosts` block their threads. The last matching call applies.
    #[track_caller]
    pub fn set_disk_latency(&mut self, hosts: impl Into<String>, latency: DiskLatency) {
        let hosts = hosts.into();
        self.defer_step(move |world| {
            latency.validate()?;
            if !world.timeline.is_std_virtualized {
                return Err("hosts have no disk unless the test calls Sim::virtualize_std".to_owned());
            }
            for host in world.network.hosts.match_hosts(&hosts)? {
                world.hosts.get_host_mut(host).disk.get_or_insert_default().latency = latency.clone();
            }
            Ok(())
        });
    }
}

/// Supplies the names for the system files. Call it before the deferred steps.
pub(super) fn describe_hosts(has_address_changes: bool) {
    with_world(|world| {
        let Some(file_systems) = world.hooks.file_systems else { return };
        world.with_side_heap(|World { hosts, network, .. }| {
            // A resolver reads the file once, so an address that can change must come from the name server.
            let hosts_file = if has_address_changes { String::new() } else { network.format_hosts_file() };
            file_systems.describe_hosts(&mut hosts.iter().map(|host| host.name.as_str()), &hosts_file);
        });
    });
}
