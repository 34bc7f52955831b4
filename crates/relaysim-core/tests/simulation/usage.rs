use crate::scenario::*;
use relaysim_core::{Link, RunOptions, Sim, run};
use relaysim_model::{Fault, RunResult};

#[track_caller]
pub fn assert_usage_error(parameters: &[(&str, &str)], expected_text: &str, set_up: impl FnOnce(&mut Sim)) {
    let parameters = parameters.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
    let result = run(RunOptions { parameters, ..RunOptions::default() }, |sim| {
        sim.add_client("client", async { OK });
        set_up(sim);
    })
    .result;
    assert!(matches!(&result, RunResult::UsageError(message) if message.contains(expected_text)), "{result:?}");
}

#[test]
fn invalid_set_up_is_never_a_verdict() {
    assert!(matches!(run_seed(0, |_| {}).result, RunResult::UsageError(message) if message.contains("no client")));
    assert_usage_error(&[], "already in use", |sim| sim.add_client("Client", async { OK }));
    assert_usage_error(&[], "cannot restart", |sim| sim.schedule_fault(ms(1), Fault::restart("client", ms(1))));
    assert_usage_error(&[], "no host matches", |sim| sim.schedule_fault(ms(1), Fault::isolate("edge-*", ms(1))));
    assert_usage_error(&[], "no host matches", |sim| sim.set_link("*", "edge-*", Link::new()));
    assert_usage_error(&[], "probability 5", |sim| sim.set_link("*", "*", Link::new().loss(5.0)));
    assert_usage_error(&[], "is empty", |sim| sim.set_link("*", "*", Link::new().latency(ms(2)..=ms(1))));
    assert_usage_error(&[("cuont", "1")], "no parameter \"cuont\"", |sim| _ = sim.get_parameter::<u32>("count"));
    assert_usage_error(&[("count", "x")], "not a valid u32", |sim| _ = sim.get_parameter::<u32>("count"));
}

#[test]
fn too_many_faults_are_refused_during_set_up() {
    assert_usage_error(&[], "schedules more than 100000 faults", |sim| {
        (0..=100_000).for_each(|index| sim.schedule_fault(ms(index), Fault::isolate("client", ms(1))));
    });
}
