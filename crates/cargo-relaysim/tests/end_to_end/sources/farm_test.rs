use std::time::Duration;

/// Fails for each multiple of the parameter `failure_period`.
#[relaysim::test]
fn periodic(sim: &mut relaysim::Sim) {
    let (seed, failure_period) = (sim.seed(), sim.get_parameter::<u64>("failure_period"));
    sim.add_client("client", async move {
        tokio::time::sleep(Duration::from_millis(seed % 10_000)).await;
        assert!(failure_period.is_none_or(|period| seed % period != 0), "<i>seed</i> {seed} is unlucky");
        Ok::<(), ()>(())
    });
}
