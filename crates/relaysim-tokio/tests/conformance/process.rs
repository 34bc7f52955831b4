//! Runs a synchronous `main` as the subject of a test.

/// Adds a process that calls `main`, and a client that waits for it to return.
pub fn add_awaited_process(sim: &mut crate::Sim, main: impl Fn() + 'static) {
    let (sender, mut receiver) = crate::tokio::sync::mpsc::unbounded_channel();
    sim.add_process("process", move || {
        main();
        sender.send(())
    });
    sim.add_client("driver", async move { receiver.recv().await.ok_or("the process was dropped") });
}
