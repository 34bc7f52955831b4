//! Sessions that each access scattered entries of a large table, which no scan of the heap finds.

use access_history::SUM;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SESSION_COUNT: usize = 4096;
const ENTRY_COUNT: usize = 1 << 20;

unsafe extern "C" {
    /// The guard's cursor, and the address in the first entry.
    static relaysim_access_log: [usize; 2];
}

#[inline(never)]
fn read_entry(table_address: usize, index: usize) -> u64 {
    unsafe { (table_address as *const u64).add(index).read_volatile() }.rotate_left(7)
}

async fn run_session(session_index: usize, table: &'static [u64], seed: u64) {
    for round in 0..if seed == 0 { 530 } else { 20 } {
        // With this many polls per round, logging starts in one of the rounds 15 to 17, in which seeds 2 to 4 crash.
        let table_address = if seed >= 2 && round == seed + 13 { 8 } else { table.as_ptr().addr() };
        for step in 0..8 {
            let index = (session_index * 8 + step).wrapping_mul(0x9e37_79b9) % ENTRY_COUNT;
            SUM.fetch_add(read_entry(table_address, index), Relaxed);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[relaysim::test]
fn reads_entries(sim: &mut relaysim::Sim) {
    let seed = sim.seed();
    sim.add_client("client", async move {
        let table = &*Vec::from_iter(0..ENTRY_COUNT as u64).leak();
        for session in Vec::from_iter((0..SESSION_COUNT).map(|index| tokio::spawn(run_session(index, table, seed)))) {
            session.await?;
        }
        tokio::time::sleep(Duration::from_millis(SUM.load(Relaxed) % 997)).await;
        assert!(seed != 1 || unsafe { (&raw const relaysim_access_log).read_volatile() }[1] == 0, "a stub has logged");
        Ok::<(), std::io::Error>(())
    });
}
