//! Four servers and eight clients behind NAT gateways. Links are lossless, so only faults cause errors.

mod bug;
mod client;
mod server;
mod wire;

use bug::Bug;
use relaysim::{FaultProfile, Link, Nat, NatType, Sim, Trigger};
use server::Disk;
use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::timeout;

const SERVER_COUNT: usize = 4;
const CLIENT_COUNT: usize = 8;
const FAULT_END_TIME: Duration = Duration::from_secs(30);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(8);
const MARKERS: [&str; 4] = ["recovery started", "address changed", "connection lost", "server restarted"];

#[derive(strum::EnumString)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
enum FaultStrategy {
    Independent,
    Bursts,
    Triggered,
}

#[relaysim::test]
fn acknowledged_records_survive(sim: &mut Sim) {
    let bug = sim.get_parameter("bug").unwrap_or(Bug::None);
    sim.virtualize_std_clocks();
    sim.set_link("*", "*", Link::new().latency(Duration::from_millis(5)..=Duration::from_millis(30)));

    let disks: [Rc<Disk>; SERVER_COUNT] = Default::default();
    for (index, disk) in disks.iter().cloned().enumerate() {
        sim.add_host(format!("server-{index}"), move || server::run_server(disk.clone(), bug));
    }
    for index in 0..CLIENT_COUNT {
        let (name, disk) = (format!("client-{index}"), disks[index % SERVER_COUNT].clone());
        let acknowledged_length = Rc::new(Cell::new(0));
        sim.add_client(&name, check_recovery(index, acknowledged_length.clone(), bug));
        sim.add_nat(&name, Nat::new(NatType::PortRestricted));
        sim.add_periodic_invariant("durability", Duration::from_millis(100), move || {
            match (disk.log_lengths.borrow().get(&index), acknowledged_length.get()) {
                (Some(&length), expected) if length < expected => {
                    Err(format!("the log of {name} has {length} records, expected {expected}"))
                }
                _ => Ok(()),
            }
        });
    }

    MARKERS.iter().for_each(|name| sim.declare_marker(name));
    let profile = FaultProfile::new("*").window(Duration::from_secs(1)..=FAULT_END_TIME);
    sim.generate_faults(match sim.get_parameter("faults").unwrap_or(FaultStrategy::Triggered) {
        FaultStrategy::Independent => profile.independent(),
        FaultStrategy::Bursts => profile,
        FaultStrategy::Triggered => MARKERS.into_iter().map(Trigger::marker).fold(profile, FaultProfile::trigger),
    });
}

/// Runs a client, and checks that it appends a record after the last fault.
async fn check_recovery(index: usize, acknowledged_length: Rc<Cell<u64>>, bug: Bug) -> io::Result<()> {
    let server_name = format!("server-{}", index % SERVER_COUNT);
    let mut client = pin!(client::run_client(index, server_name, acknowledged_length.clone(), bug));
    let mut measure_length_after = async |duration| match timeout(duration, &mut client).await {
        Ok(Err(error)) => Err(error),
        Err(_) => Ok(acknowledged_length.get()),
    };
    let initial_length = measure_length_after(FAULT_END_TIME).await?;
    let final_length = measure_length_after(RECOVERY_TIMEOUT).await?;
    assert!(final_length > initial_length, "no record was appended within {RECOVERY_TIMEOUT:?} of the last fault");
    Ok(())
}
