//! The whole network in the simulator, under loss, reordering, duplication and restarts.

mod scenario;

use relay_chain::relay::{ConnectionIdPolicy, Relay};
use relay_chain::server::Server;
use relaysim::Sim;
use scenario::parameters::Parameters;
use scenario::topology::{LISTEN_ADDRESS, Topology};
use scenario::{checker, faults};
use std::time::Duration;

#[relaysim::test]
fn relay_chain(sim: &mut Sim) {
    let parameters = Parameters::read(sim);
    let topology = Topology::new(&parameters);
    sim.set_timeout(parameters.duration + Duration::from_secs(60));

    let policy = if parameters.bug { ConnectionIdPolicy::QuietPeriod } else { ConnectionIdPolicy::RandomStart };
    for name in topology.list_relays() {
        sim.add_host(name, move || async move { Relay::bind(LISTEN_ADDRESS, policy).await?.run().await });
    }
    let frame_size = parameters.frame_size;
    for name in topology.list_servers() {
        sim.add_host(name, move || async move { Server::bind(LISTEN_ADDRESS, frame_size).await?.run().await });
    }
    let mut rng = sim.create_rng("sessions");
    for (index, sessions) in topology.draw_sessions(&parameters, &mut rng).into_iter().enumerate() {
        sim.add_client(format!("client-{index}"), checker::check_sessions(sessions, parameters));
    }

    faults::configure_links(sim, &parameters);
    if parameters.all_faults {
        faults::generate_all_faults(sim, &parameters);
    } else {
        faults::schedule_faults(sim, &parameters, &topology);
    }
}
