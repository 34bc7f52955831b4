//! One checked transfer through each of three crates, over a lossy, reordering link.

mod iroh;
mod srt;
mod webrtc;

use relaysim::{Link, Sim};
use std::time::Duration;

const MESSAGE_COUNT: u32 = 200;
const MESSAGE_INTERVAL: Duration = Duration::from_millis(20);

fn configure_links(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(40)).loss(0.02).reorder(0.05, ms(30)).duplicate(0.005));
}

fn create_message(index: u32) -> Vec<u8> {
    index.to_be_bytes().repeat(250)
}
