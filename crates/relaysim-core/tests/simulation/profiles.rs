use crate::scenario::*;
use relaysim_core::net::{Nat, NatType};
use relaysim_core::time::get_monotonic_ns;
use relaysim_core::{FaultProfile, RunOptions, reach_marker, run};
use relaysim_model::{
    EventKind, FaultKind, FaultSchedule, FaultType, Link, RunResult, RunSummary, ScheduledFault, Traffic, Trigger,
};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::Duration;

/// Three independent pairs, in which `client-N` sends to `server-N` for 10 s.
fn run_pairs(seed: u64, profile: FaultProfile, schedule: Option<FaultSchedule>) -> RunSummary {
    run_pairs_with(RunOptions { seed, schedule, ..RunOptions::default() }, profile)
}

pub(crate) fn run_pairs_with(options: RunOptions, profile: FaultProfile) -> RunSummary {
    let seed = options.seed;
    run(options, |sim| {
        for index in 0..3 {
            sim.add_host(format!("server-{index}"), || async {
                let socket = bind_socket();
                while receive_datagram(&socket).await.is_ok() {
                    reach_marker("received");
                }
                OK
            });
            sim.add_client(format!("client-{index}"), async move {
                let socket = bind_socket();
                for _ in 0..100 {
                    if let Err(error) = socket.try_send(b"request", Some(get_address(2 * index))) {
                        assert!(matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NetworkUnreachable));
                        reach_marker("send failed");
                    }
                    sleep(ms(99)).await;
                }
                OK
            });
        }
        if sim.get_parameter("has_disks") == Some(true) {
            sim.virtualize_std();
        }
        sim.set_resolution(ms(1) / [1, 1, 8][seed as usize % 3]);
        sim.add_nat("client-0", Nat::new(NatType::Symmetric));
        sim.generate_faults(profile);
    })
}

pub(crate) fn create_profile(hosts: &str) -> FaultProfile {
    FaultProfile::new(hosts).window(ms(1_000)..=ms(8_000)).trigger(Trigger::marker("received").occurrence(2))
}

#[test]
fn saved_schedule_reproduces_triggered_and_unfired_bursts() {
    let (mut triggered_count, mut unfired_count) = (0, 0);
    for seed in 0..600 {
        let window = ms(0)..=ms([3, 150, 15_000, 30_000][seed as usize % 4]);
        let profile = create_profile("*").trigger(Trigger::marker("received")).window(window);
        let profile =
            if seed < 400 { profile } else { profile.domains(["*-0"]).max_unavailable(1).burst_count(1..=30) };
        let original = run_pairs(seed, profile.clone(), None);
        assert_passed(&original);
        let repeated = run_pairs(seed, profile, Some(original.schedule.clone()));
        assert!(repeated.expectations.0.keys().all(|message| message.starts_with("no fault fired")));
        assert_eq!(RunSummary { expectations: original.expectations.clone(), ..repeated }, original, "seed {seed}");
        for (_, record) in &original.trace.lifecycle_records {
            if let EventKind::FaultStart { fault_index } = record.decode().unwrap().kind {
                triggered_count += usize::from(original.schedule.faults[fault_index as usize].trigger.is_some());
            }
        }
        unfired_count += original.unfired_fault_count as usize;
    }
    assert!(triggered_count >= 100 && unfired_count >= 100, "{triggered_count} triggered, {unfired_count} unfired");
}

#[test]
fn further_types_and_traffic_conditions_are_drawn_only_on_request_and_replay() {
    let is_default = |entry: &ScheduledFault| {
        FaultType::DEFAULT.contains(&FaultType::from(&entry.fault.kind)) && entry.fault.traffic.is_empty()
    };
    let mut further_fault_count = 0;
    for seed in 0..300 {
        let profile = create_profile("*").except([FaultType::Pause]);
        let summary = run_pairs(seed, profile.clone(), None);
        assert!(summary.schedule.faults.iter().all(is_default) && !summary.markers.contains_key("send failed"));

        let conditions = [Traffic::ExistingFlows, Traffic::FlowFraction(0.5), Traffic::Udp];
        let profile = profile.include(FaultType::ALL.iter().copied()).traffic(conditions);
        let original = run_pairs(seed, profile.clone(), None);
        assert_passed(&original);
        assert_eq!(run_pairs(seed, profile, Some(original.schedule.clone())).trace_hash, original.trace_hash);
        further_fault_count += original.schedule.faults.iter().filter(|entry| !is_default(entry)).count();
    }
    assert!(further_fault_count > 1000, "{further_fault_count}");
}

#[test]
fn faults_stay_in_the_window_and_on_the_selected_hosts() {
    for seed in 0..100 {
        let summary = run_pairs(seed, create_profile("client-*").except([FaultType::Loss]), None);
        assert!(!summary.schedule.faults.is_empty());
        for event in summary.trace.lifecycle_records.iter().map(|(_, record)| record.decode().unwrap()) {
            if let EventKind::FaultStart { fault_index } | EventKind::FaultEnd { fault_index } = event.kind {
                let fault = &summary.schedule.faults[fault_index as usize].fault;
                assert!((1_000_000_000..=8_000_000_000).contains(&event.time_ns), "seed {seed}: {event:?}");
                assert!(
                    fault.host.starts_with("client-") && FaultType::from(&fault.kind) != FaultType::Loss,
                    "{fault}"
                );
            }
        }
    }
}

#[test]
fn seeds_cover_every_type_with_different_subsets() {
    assert_seeds_cover_types(&create_profile("*"), FaultType::DEFAULT);
    assert_seeds_cover_types(&create_profile("*").include(FaultType::ALL.iter().copied()), FaultType::ALL);
}

fn assert_seeds_cover_types(profile: &FaultProfile, expected_types: &[FaultType]) {
    let list_types = |seed| {
        let parameters = [("has_disks".into(), "true".into())].into();
        let options = RunOptions { seed, parameters, ..RunOptions::default() };
        let faults = run_pairs_with(options, profile.clone().burst_count(100..=100)).schedule.faults;
        let is_present =
            |fault_type: &&FaultType| faults.iter().any(|entry| FaultType::from(&entry.fault.kind) == **fault_type);
        FaultType::ALL.iter().filter(is_present).collect::<Vec<_>>()
    };
    let subsets: Vec<_> = (0..40).map(list_types).collect();
    for fault_type in expected_types {
        let seed_count = subsets.iter().filter(|subset| subset.contains(&fault_type)).count();
        assert!((1..40).contains(&seed_count), "{fault_type:?} occurs in {seed_count} seeds");
    }
}

fn assert_single_path(seed: u64, faults: &[ScheduledFault]) {
    let pair_suffix = faults[0].fault.host.chars().last().unwrap();
    for entry in faults {
        assert!(entry.fault.host.ends_with(pair_suffix), "seed {seed}: {faults:?}");
        if let FaultKind::Partition { peer, .. } | FaultKind::Hold { peer, .. } = &entry.fault.kind {
            assert!(peer.ends_with(pair_suffix) && *peer != entry.fault.host, "seed {seed}: {faults:?}");
        }
    }
}

#[test]
fn burst_stays_on_one_path_that_carries_traffic() {
    for seed in 0..100 {
        // A trigger would start a second burst.
        let profile = FaultProfile::new("*").window(ms(1_000)..=ms(8_000)).burst_count(1..=1);
        assert_single_path(seed, &run_pairs(seed, profile, None).schedule.faults);
    }
}

#[test]
fn each_burst_of_a_profile_with_a_trigger_stays_on_one_path() {
    let mut triggered_successor_count = 0;
    for seed in 0..100 {
        // The faults of a triggered burst share the time from which their trigger counts events.
        let mut bursts = BTreeMap::<_, Vec<_>>::new();
        for entry in run_pairs(seed, create_profile("*").burst_count(1..=1), None).schedule.faults {
            bursts.entry(entry.trigger.is_some().then_some(entry.at)).or_default().push(entry);
        }
        for (arm_time, faults) in bursts {
            assert_single_path(seed, &faults);
            triggered_successor_count += arm_time.map_or(0, |_| faults.len() - 1);
        }
    }
    assert!(triggered_successor_count > 0, "no triggered burst has more than one fault");
}

#[test]
fn trigger_without_an_event_leaves_no_fault_unfired() {
    for seed in 0..50 {
        let summary = run_pairs(seed, create_profile("*").trigger(Trigger::marker("unreachable")), None);
        assert_eq!((summary.unfired_fault_count, summary.markers["unreachable"]), (0, 0), "seed {seed}");
    }
}

#[test]
fn faults_start_while_a_packet_is_in_flight() {
    // These types do not shift the requests, which are sent at multiples of 100 ms with a resolution of 1 ms.
    let profile = FaultProfile::new("*").window(ms(1_000)..=ms(8_000)).only([FaultType::Isolate, FaultType::Restart]);
    let faults =
        Vec::from_iter((0..150).step_by(3).flat_map(|seed| run_pairs(seed, profile.clone(), None).schedule.faults));
    let in_flight_count = faults.iter().filter(|fault| fault.at.as_millis() % 100 == 1).count();
    assert!(in_flight_count * 5 > faults.len(), "{in_flight_count} of {} faults", faults.len());
}

#[test]
fn unobservable_types_are_rare() {
    let faults = Vec::from_iter((0..200).flat_map(|seed| run_pairs(seed, create_profile("*"), None).schedule.faults));
    let count_type =
        |fault_type| faults.iter().filter(|entry| FaultType::from(&entry.fault.kind) == fault_type).count();
    for fault_type in [FaultType::Signal, FaultType::ClockSet, FaultType::DnsFailure] {
        assert!(2 * count_type(fault_type) < count_type(FaultType::Loss), "{fault_type:?}");
    }
}

#[test]
fn independent_profile_has_the_same_number_of_faults() {
    for seed in 0..20 {
        let count_faults =
            |profile: FaultProfile| run_pairs(seed, profile.burst_count(1..=4), None).schedule.faults.len();
        assert_eq!(count_faults(create_profile("*").independent()), count_faults(create_profile("*")));
    }
}

#[test]
fn invalid_profiles_are_usage_errors() {
    for (profile, expected) in [
        (create_profile("client-*").only([FaultType::Restart]), "none of the fault types [Restart] applies"),
        (create_profile("*").window(ms(5)..=ms(4)), "window 5ms..=4ms"),
        (create_profile("*").min_duration(ms(7_001)), "min_duration 7.001s exceeds"),
        (create_profile("*").loss_probability(0.5..=1.5), "loss_probability 0.5..=1.5"),
        (create_profile("*").max_unavailable(0), "max_unavailable is 0"),
        (create_profile("*").domains(["*-0", "server-*"]), "both contain server-0"),
        (create_profile("*").domains(["rack"]), "no host matches \"rack\""),
        (create_profile("*").burst_count(0..=u32::MAX), "exceeds 10000"),
        (create_profile("*").trigger(Trigger { delay: ms(5), ..Trigger::log("lost") }), "cannot have a delay"),
        (create_profile("*").trigger(Trigger { deadline: Some(ms(5)), ..Trigger::log("lost") }), "or a deadline"),
        (create_profile("*").trigger(Trigger::log("lost").host("edge")), "no host matches \"edge\""),
    ] {
        let result = run_pairs(0, profile, None).result;
        assert!(matches!(&result, RunResult::UsageError(message) if message.contains(expected)), "{result:?}");
    }
}

/// Lists the host, start and end of each fault on each of its hosts, in nanoseconds.
fn list_host_intervals(summary: &RunSummary) -> Vec<(u32, u64, u64)> {
    let intervals = summary.list_fault_intervals().into_iter().flat_map(|interval| {
        let times = (interval.start_ns, interval.end_ns.unwrap_or(u64::MAX));
        BTreeSet::from_iter(interval.hosts).into_iter().map(move |host| (host.0, times.0, times.1))
    });
    intervals.collect()
}

#[test]
fn max_unavailable_limits_hosts_or_domains() {
    for (domains, hosts_per_unit) in [(&[][..], 1), (&["*-0", "*-1", "*-2"], 2)] {
        for limit in [1, 2] {
            let profile = create_profile("*").domains(domains.to_vec()).max_unavailable(limit).burst_count(20..=20);
            let mut max_count = 0;
            for seed in 0..30 {
                let intervals = list_host_intervals(&run_pairs(seed, profile.clone(), None));
                for &(_, time_ns, _) in &intervals {
                    let active =
                        intervals.iter().filter(|&&(_, start_ns, end_ns)| (start_ns..end_ns).contains(&time_ns));
                    max_count =
                        max_count.max(BTreeSet::from_iter(active.map(|(host, ..)| host / hosts_per_unit)).len());
                }
            }
            assert_eq!(max_count, limit, "{domains:?}");
        }
    }
}

#[test]
fn domain_faults_stay_on_the_hosts_of_the_profile() {
    let profile = create_profile("*,!server-2").domains(["server-*", "client-*"]).only([FaultType::Partition]);
    let faults = (0..30).flat_map(|seed| run_pairs(seed, profile.clone(), None).schedule.faults);
    let sides = BTreeSet::from_iter(faults.map(|entry| {
        let FaultKind::Partition { peer, .. } = entry.fault.kind else { unreachable!() };
        assert!(entry.fault.host != "server-*" && !entry.fault.host.contains("server-2"));
        format!("{} {peer}", entry.fault.host)
    }));
    for expected in ["client-* *,!client-*", "server-0,server-1 *,!server-0,!server-1", "server-0 client-0"] {
        assert!(sides.contains(expected), "{sides:?}");
    }
}

#[test]
fn durations_and_loss_stay_in_their_ranges() {
    let profile = create_profile("*").min_duration(ms(2_000)).max_duration(ms(3_000)).loss_probability(0.95..=0.99);
    let faults = Vec::from_iter((0..100).flat_map(|seed| run_pairs(seed, profile.clone(), None).schedule.faults));
    assert!(faults.iter().all(|entry| (ms(2_000)..=ms(3_000)).contains(&entry.fault.duration)));
    let probabilities = Vec::from_iter(faults.iter().filter_map(|entry| match entry.fault.kind {
        FaultKind::Loss { probability } => Some(probability),
        _ => None,
    }));
    assert!(probabilities.len() > 10 && probabilities.iter().all(|value| (0.95..=0.99).contains(value)));
}

#[test]
fn some_loss_is_heavy_and_lasts_for_the_maximum_duration() {
    let profile = create_profile("*").only([FaultType::Loss]).max_duration(ms(1_000)).burst_count(1..=4);
    let faults = Vec::from_iter((0..40).flat_map(|seed| run_pairs(seed, profile.clone(), None).schedule.faults));
    let is_sustained = |entry: &&ScheduledFault| {
        entry.fault.duration == ms(1_000) && matches!(entry.fault.kind, FaultKind::Loss { probability: 0.3.. })
    };
    assert!(faults.iter().filter(is_sustained).count() * 8 > faults.len());
}

/// Returns the faults of a default profile on idle hosts.
fn draw_default_faults(seed: u64, host_count: usize, window_ms: u64) -> Vec<ScheduledFault> {
    let summary = run_seed(seed, |sim| {
        (0..host_count).for_each(|index| sim.add_host(format!("node-{index}"), std::future::pending::<Result<(), ()>>));
        sim.add_client("client", async move {
            sleep(ms(window_ms)).await;
            OK
        });
        sim.generate_faults(FaultProfile::new("node-*").window(ms(0)..=ms(window_ms)));
    });
    assert_passed(&summary);
    summary.schedule.faults
}

#[test]
fn intensity_grows_with_hosts_and_window_and_includes_sparse_seeds() {
    let [small, large] = [(5, 30_000), (40, 200_000)].map(|(host_count, window_ms)| {
        Vec::from_iter((0..24).map(|seed| draw_default_faults(seed, host_count, window_ms).len()))
    });
    assert!(large.iter().sum::<usize>() > 10 * small.iter().sum::<usize>(), "{small:?} {large:?}");
    assert!(large.iter().any(|count| (1..=40).contains(count)), "{large:?}");
}

#[test]
fn each_minute_has_a_quiet_period_and_limits_the_faulted_time_of_each_host() {
    let (mut max_faulted_ms, mut split_seed_count) = (0, 0);
    for seed in 0..40 {
        // One bit per host and millisecond.
        let (mut masks, faults) = (vec![0_u8; 180_000], draw_default_faults(seed, 5, 180_000));
        for ScheduledFault { at, fault, .. } in &faults {
            let mask: u8 = fault.host.split(',').map(|name| 1 << name["node-".len()..].parse::<u8>().unwrap()).sum();
            masks[at.as_millis() as usize..][..fault.duration.as_millis() as usize]
                .iter_mut()
                .for_each(|bits| *bits |= mask);
        }
        split_seed_count += usize::from(faults.iter().any(|entry| entry.fault.host.contains(',')));
        let mut quiet_ms = 0;
        let cycle_start = (0..120_000).find(|time_ms| {
            quiet_ms =
                if masks[time_ms % 60_000..].iter().step_by(60_000).all(|&mask| mask == 0) { quiet_ms + 1 } else { 0 };
            quiet_ms >= 20_000 && masks[(time_ms + 1) % 60_000..].iter().step_by(60_000).any(|&mask| mask != 0)
        });
        for cycle in masks[cycle_start.expect("no period is quiet") % 60_000..].chunks(60_000) {
            let faulted_ms = (0..5).map(|index| cycle.iter().filter(|&mask| mask >> index & 1 == 1).count());
            max_faulted_ms = faulted_ms.fold(max_faulted_ms, usize::max);
        }
    }
    assert_eq!(max_faulted_ms, 20_000);
    assert!((4..=20).contains(&split_seed_count), "{split_seed_count}");
}

/// Returns a function that returns the time since this call.
fn start_stopwatch() -> impl Fn() -> Duration {
    let start_ns = get_monotonic_ns();
    move || Duration::from_nanos(get_monotonic_ns() - start_ns)
}

#[test]
fn overlapping_delays_end_before_the_quiet_period() {
    let max_latency = Rc::new(Cell::new(Duration::ZERO));
    for seed in 0..60 {
        let max_latency = max_latency.clone();
        assert_passed(&run_seed(seed, |sim| {
            sim.set_link("*", "*", Link::new().latency(ms(1)..=ms(1)));
            sim.add_host("server", move || {
                let max_latency = max_latency.clone();
                async move {
                    let (socket, get_virtual_time) = (bind_socket(), start_stopwatch());
                    while let Ok(payload) = receive_datagram(&socket).await {
                        let send_time = Duration::from_nanos_u128(u128::from_le_bytes(*payload.first_chunk().unwrap()));
                        assert!(get_virtual_time() <= send_time.max(ms(4_000)) + ms(5), "sent at {send_time:?}");
                        max_latency.update(|latency| latency.max(get_virtual_time() - send_time));
                    }
                    OK
                }
            });
            sim.add_client("client", async {
                let (socket, get_virtual_time) = (bind_socket(), start_stopwatch());
                while get_virtual_time() < ms(8_000) {
                    socket.try_send(&get_virtual_time().as_nanos().to_le_bytes().repeat(60), Some(get_address(0)))?;
                    sleep(ms(9)).await;
                }
                std::io::Result::Ok(())
            });
            let types = [FaultType::Delay, FaultType::Link, FaultType::Bandwidth];
            sim.generate_faults(FaultProfile::new("*").window(ms(0)..=ms(4_000)).only(types));
        }));
    }
    assert!(max_latency.get() > ms(1_000), "{max_latency:?}");
}

#[test]
fn statistics_measure_the_union_of_overlapping_and_unfinished_faults() {
    for seed in (0..30).step_by(3) {
        let summary = run_pairs(seed, create_profile("*,!server-2").window(ms(0)..=ms(15_000)), None);
        let (intervals, statistics) = (list_host_intervals(&summary), &summary.fault_statistics);
        let count_faulted_ms = |host: Option<u32>| {
            let is_faulted = |time_ns: &u64| {
                (intervals.iter()).any(|&(other, start_ns, end_ns)| {
                    host.is_none_or(|host| host == other) && (start_ns..end_ns).contains(time_ns)
                })
            };
            (0..summary.end_time_ns).step_by(1_000_000).filter(is_faulted).count() as u64
        };
        assert_eq!(statistics.faulted_ms, count_faulted_ms(None));
        for (host, name) in (0..).zip(&summary.names.hosts) {
            assert_eq!(statistics.host_faulted_ms[name], count_faulted_ms(Some(host)), "seed {seed}, {name}");
        }
        assert_eq!(statistics.kind_counts.values().sum::<u64>(), summary.list_fault_intervals().len() as u64);
    }
}
