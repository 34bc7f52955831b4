//! Viewers switch between streams while every host has faults.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use relaysim::{Monitor, Sim};
use scenario::{Activities, Process, Size, add_tier, get_address, select_zipf_index};
use udp_system::controller::{Registry, run_controller};
use udp_system::message::Role;
use udp_system::server::run_server;
use udp_system::viewer::{PlaylistEntry, Session, run_viewer};
use udp_system::{Bug, Config, Event};

const PLAYLIST_LENGTH: usize = 8;
/// Viewers join after all servers have registered.
const SERVER_STARTUP_DURATION: Duration = Duration::from_secs(3);

#[relaysim::test]
fn udp_system(sim: &mut Sim) {
    let size = scenario::get_size(sim);
    let tiers = [
        ("origin", Role::Origin, size.origin_count),
        ("relay", Role::Relay, size.relay_count),
        ("edge", Role::Edge, size.edge_count),
    ];
    let server_names = tiers.map(|(tier, _, count)| (0..count).map(move |index| format!("{tier}-{index}")));
    let server_names = Vec::from_iter(server_names.into_iter().flatten());
    let checks = Checks::new(sim, &size, server_names.clone());
    // Only the controller reports on servers.
    let server_indices = Rc::new(RefCell::new(HashMap::new()));

    let (indices, disk) = (server_indices.clone(), Rc::new(RefCell::new(Registry::default())));
    add_tier(sim, "controller", 1, move |process| {
        let (saved_registry, disk) = (disk.borrow().clone(), disk.clone());
        run_controller(checks.create_config(process, indices.borrow().clone()), saved_registry, move |registry| {
            disk.borrow_mut().clone_from(registry)
        })
    });
    for (tier, role, host_count) in tiers {
        add_tier(sim, tier, host_count, move |process| {
            run_server(checks.create_config(process, HashMap::new()), role, "controller-0")
        });
    }
    server_indices.borrow_mut().extend(server_names.iter().map(|name| sim.get_host_address(name)).zip(0..));

    let sessions = draw_sessions(sim, &size);
    let sessions_by_host: Rc<[Vec<Session>]> = sessions.chunks(size.sessions_per_host).map(Vec::from).collect();
    add_tier(sim, "user", size.user_host_count, move |process| {
        let config = checks.create_config(process, HashMap::new());
        let viewer = run_viewer(config, sessions_by_host[process.host_index].clone());
        async move {
            if process.boot_count == 1 {
                tokio::time::sleep(SERVER_STARTUP_DURATION).await;
            }
            viewer.await
        }
    });

    scenario::add_checking_client(sim, &size, [checks.servers, checks.sessions]);
    scenario::configure_environment(sim, &size);
}

fn draw_sessions(sim: &Sim, size: &Size) -> Vec<Session> {
    let mut rng = sim.create_rng("sessions");
    let draw_session = |id| {
        let draw_entry = |_| PlaylistEntry {
            stream_id: select_zipf_index(rng.next_u64(), size.key_count),
            frame_count: 100 + rng.next_u64() % 500,
        };
        let playlist = (0..PLAYLIST_LENGTH).map(draw_entry).collect();
        let edge_index = select_zipf_index(rng.next_u64(), size.edge_count as u64);
        Session { id, edge: get_address(sim, "edge", edge_index as usize), playlist }
    };
    (0..size.get_session_count()).map(draw_session).collect()
}

/// The version of a table, its shards as origins and epochs, and its relays.
type TableContent = (u64, Vec<(u32, u64)>, Vec<u32>);

#[derive(Clone, Copy)]
struct Checks {
    bug: Option<Bug>,
    servers: Activities,
    sessions: Activities,
    tables: Monitor<TableContent>,
    /// Receives the index of a shard and an epoch.
    encoders: Monitor<(usize, u64)>,
}

impl Checks {
    fn new(sim: &mut Sim, size: &Size, server_names: Vec<String>) -> Self {
        let (mut tables_by_version, mut started_epochs) = (HashMap::new(), HashSet::new());
        Self {
            bug: sim.get_parameter("bug"),
            servers: Activities::new(sim, size, "table synchronization", server_names),
            sessions: Activities::new(sim, size, "playback", size.list_session_names()),
            tables: sim.add_monitor("one table per version", move |table: TableContent, _| {
                let is_equal = *tables_by_version.entry(table.0).or_insert_with(|| table.clone()) == table;
                is_equal.then_some(()).ok_or_else(|| format!("two different tables have version {}", table.0))
            }),
            encoders: sim.add_monitor("one encoder per epoch", move |(shard_index, epoch), _| {
                let is_first_start = started_epochs.insert((shard_index, epoch));
                is_first_start
                    .then_some(())
                    .ok_or_else(|| format!("two encoders use epoch {epoch} of shard {shard_index}"))
            }),
        }
    }

    fn create_config(self, process: Process, server_indices: HashMap<IpAddr, usize>) -> Config {
        let (servers, sessions) = (self.servers.create_reporter(), self.sessions.create_reporter());
        let report_event = Rc::new(move |event: Event| match event {
            Event::ServerSynchronized { address } => servers.record_progress(server_indices[&IpAddr::V4(address)]),
            Event::TableInstalled { table } => {
                let shards = table.shards.iter().map(|shard| (shard.origin.to_bits(), shard.epoch)).collect();
                let relays = table.relays.iter().map(|relay| relay.to_bits()).collect();
                self.tables.send_value(&(table.version, shards, relays));
            }
            Event::EncoderStarted { shard_index, epoch } => self.encoders.send_value(&(shard_index, epoch)),
            Event::FrameReceived { session_id, stream_id, frame } => {
                let [stream, epoch, sequence] = frame.picture;
                assert!(stream == stream_id, "session {session_id} received stream {stream}, expected {stream_id}");
                assert!(epoch == frame.epoch, "session {session_id} received epoch {epoch}, expected {}", frame.epoch);
                let expected = frame.sequence;
                assert!(sequence == expected, "session {session_id} received picture {sequence}, expected {expected}");
                sessions.record_progress(session_id);
            }
        });
        Config { address: process.address, boot_count: process.boot_count, bug: self.bug, report_event }
    }
}
