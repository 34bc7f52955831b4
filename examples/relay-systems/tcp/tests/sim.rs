//! Users post to topics and read them while every host has faults.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use relaysim::{HostState, Monitor, Sim};
use scenario::{Activities, Process, Size, add_tier, select_zipf_index};
use tcp_system::controller::run_controller;
use tcp_system::edge::run_edge;
use tcp_system::message::Record;
use tcp_system::origin::{JournalEntry, run_origin};
use tcp_system::relay::run_relay;
use tcp_system::session::{Session, run_session};
use tcp_system::{Bug, Config, Event};
use tokio::task::JoinSet;
use tokio::time::sleep;

const CONTROLLER_NAME: &str = "controller-0";
/// Makes a full-size run take about as long as one of `udp-system`.
const MAX_SESSIONS_PER_HOST: usize = 5;
const DISK_SYNC_DURATION: Duration = Duration::from_millis(20);

#[relaysim::test]
fn tcp_system(sim: &mut Sim) {
    let mut size = scenario::get_size(sim);
    size.sessions_per_host = size.sessions_per_host.min(MAX_SESSIONS_PER_HOST);
    let checks = Checks::new(sim, size);

    add_configured_tier(sim, checks, "controller", 1, |config, _| run_controller(config));
    let disk = HostState::<Vec<JournalEntry>>::new_persistent();
    add_configured_tier(sim, checks, "origin", size.origin_count, move |config, _| {
        let (journal, disk) = (disk.update_value(|journal| journal.clone()), disk.clone());
        run_origin(config, journal, async move |entries: &[JournalEntry]| {
            sleep(DISK_SYNC_DURATION).await;
            disk.update_value(|journal| journal.extend_from_slice(entries));
        })
    });
    add_configured_tier(sim, checks, "relay", size.relay_count, move |config, index| {
        run_relay(config, index as u64, CONTROLLER_NAME, list_host_names("origin", size.origin_count))
    });
    add_configured_tier(sim, checks, "edge", size.edge_count, move |config, index| {
        run_edge(config, index, CONTROLLER_NAME, list_host_names("relay", size.relay_count))
    });
    let sessions = draw_sessions(sim, &size);
    add_configured_tier(sim, checks, "user", size.user_host_count, move |config, index| {
        let sessions = sessions[index * size.sessions_per_host..][..size.sessions_per_host].to_vec();
        async move {
            JoinSet::from_iter(sessions.into_iter().map(|session| run_session(config.clone(), session)))
                .join_all()
                .await;
            Ok(())
        }
    });

    scenario::add_checking_client(sim, &size, [checks.edges, checks.sessions]);
    scenario::configure_environment(sim, &size);
}

/// `run_process` gets the configuration of its process, and its host's index.
fn add_configured_tier<F>(
    sim: &mut Sim,
    checks: Checks,
    tier: &str,
    host_count: usize,
    run_process: impl Fn(Config, usize) -> F + Clone + 'static,
) where
    F: Future<Output = std::io::Result<()>> + 'static,
{
    add_tier(sim, tier, host_count, move |Process { host_index, boot_count, .. }| {
        run_process(checks.create_config(boot_count), host_index)
    });
}

fn list_host_names(tier: &str, host_count: usize) -> Vec<String> {
    (0..host_count).map(|index| format!("{tier}-{index}")).collect()
}

fn draw_sessions(sim: &Sim, size: &Size) -> Rc<[Session]> {
    let mut rng = sim.create_rng("sessions");
    let draw_session = |id| Session {
        id,
        topic_id: select_zipf_index(rng.next_u64(), size.key_count),
        edge_name: format!("edge-{}", select_zipf_index(rng.next_u64(), size.edge_count as u64)),
    };
    (0..size.get_session_count()).map(draw_session).collect()
}

/// A topic ID and an offset.
type Position = (u64, u64);

/// The fields of a [`Record`].
type RecordId = (u64, u64);

#[derive(Clone, Copy)]
struct Checks {
    size: Size,
    bug: Option<Bug>,
    edges: Activities,
    sessions: Activities,
    /// Also receives whether the record is that of an acknowledged append, and not of a fetch.
    records: Monitor<(Position, RecordId, bool)>,
}

impl Checks {
    fn new(sim: &mut Sim, size: Size) -> Self {
        let (mut records_by_position, mut positions_by_record) = (HashMap::new(), HashMap::new());
        Self {
            size,
            bug: sim.get_parameter("bug"),
            edges: Activities::new(sim, &size, "membership synchronization", list_host_names("edge", size.edge_count)),
            sessions: Activities::new(sim, &size, "appends", size.list_session_names()),
            records: sim.add_monitor(
                "one log",
                move |(position, record, is_appended): (Position, RecordId, bool), _| {
                    let (first_record, was_appended) = records_by_position.entry(position).or_insert((record, false));
                    if *first_record != record {
                        let state = if *was_appended { "acknowledged" } else { "fetched" };
                        return Err(format!(
                            "{record:?} has replaced the {state} record {first_record:?} at {position:?}"
                        ));
                    }
                    *was_appended |= is_appended;
                    let first_position = *positions_by_record.entry(record).or_insert(position);
                    if first_position != position {
                        return Err(format!("record {record:?} is at both {first_position:?} and {position:?}"));
                    }
                    Ok(())
                },
            ),
        }
    }

    fn create_config(self, boot_count: u64) -> Config {
        let (edges, sessions) = (self.edges.create_reporter(), self.sessions.create_reporter());
        let send_record = move |position, Record { producer_id, sequence }, is_appended| {
            self.records.send_value(&(position, (producer_id, sequence), is_appended))
        };
        let report_event = Arc::new(move |event| match event {
            Event::EdgeSynchronized { edge_index, relay_count } if relay_count == self.size.relay_count => {
                edges.record_progress(edge_index);
            }
            Event::RecordAppended { session_id, topic_id, offset, record } => {
                send_record((topic_id, offset), record, true);
                sessions.record_progress(session_id);
            }
            Event::RecordFetched { topic_id, offset, record } => send_record((topic_id, offset), record, false),
            Event::EdgeSynchronized { .. } | Event::RequestCompleted { .. } => {}
        });
        Config { boot_count, max_request_count: 8 + self.size.get_session_count() / 16, bug: self.bug, report_event }
    }
}
