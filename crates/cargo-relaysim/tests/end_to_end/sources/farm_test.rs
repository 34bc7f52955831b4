use std::time::Duration;

/// A test edits the last digit in a copy of the executable, which gives a second build without a compiler.
static REVISION: [u8; 24] = *b"revision of the build: 0";

/// Fails for each multiple of the parameter `failure_period`. Other parameters give one seed another defect.
#[relaysim::test]
fn periodic(sim: &mut relaysim::Sim) {
    let (seed, failure_period) = (sim.seed(), sim.get_parameter::<u64>("failure_period"));
    let is_endless = sim.get_parameter("endless_seed") == Some(seed);
    // A runner edits `mode` to change single executions. All values have four letters, so the request keeps its length.
    let mode = sim.get_parameter::<String>("mode").unwrap_or_default();
    let step_count = sim.get_parameter("step_count").unwrap_or(0);
    if sim.get_parameter("invalid_seed") == Some(seed) {
        return;
    }
    let revision = std::hint::black_box(&REVISION)[23] - b'0';
    if sim.get_parameter("has_faults") == Some(true) {
        let name = if revision == 2 { "renamed" } else { "server" };
        sim.add_host(name, move || {
            relaysim::record_value("start_ms", (100 + seed) as f64 * (1.0 + 0.1 * f64::from(revision)));
            // Both medians are in one bucket of a campaign's histogram.
            let median = if revision == 1 { 2238.0 } else { 2114.0 };
            [1.0, median, median, median, 1e6].into_iter().for_each(|value| relaysim::record_value("timer_ms", value));
            std::future::pending::<std::io::Result<()>>()
        });
        if revision == 3 {
            sim.add_host("added", std::future::pending::<std::io::Result<()>>);
            sim.schedule_fault(Duration::ZERO, relaysim::Fault::isolate("added", Duration::from_secs(1)));
        }
        // Revision 1 draws no restart.
        let fault_type = if revision == 1 { relaysim::FaultType::Pause } else { relaysim::FaultType::Restart };
        let profile = relaysim::FaultProfile::new(name).only([fault_type]);
        sim.generate_faults(profile.window(Duration::from_secs(1)..=Duration::from_secs(50)));
    }
    if mode == "lock" {
        sim.allow_task_panics("client");
    }
    sim.add_client("client", async move {
        while std::hint::black_box(is_endless) {
            (0..100_000).for_each(|index: u64| _ = std::hint::black_box([index; 128]));
            tokio::time::sleep(Duration::from_micros(1)).await;
        }
        for step_index in 0..step_count {
            let is_middle = step_index == step_count / 2;
            let diverges = is_middle && matches!(&*mode, "leak" | "both");
            tokio::time::sleep(Duration::from_millis(1 + u64::from(diverges))).await;
            while std::hint::black_box(is_middle && matches!(&*mode, "hang" | "both")) {}
        }
        if mode == "lock" {
            static BUFFER: std::sync::Mutex<Vec<u8>> = std::sync::Mutex::new(Vec::new());
            let _ = tokio::spawn(async { let _buffer = BUFFER.lock(); panic!("{}", ",".repeat(5 << 20)); }).await;
            BUFFER.lock().unwrap().clear();
        }
        assert!(mode != "fail", "this execution is unlucky");
        tokio::time::sleep(Duration::from_millis(seed % 10_000)).await;
        assert!(failure_period.is_none_or(|period| seed % period != 0), "<i>seed</i> {seed} is unlucky");
        Ok::<(), ()>(())
    });
}
