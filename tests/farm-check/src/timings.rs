//! Where the workers' time went. The history has the duration of each execution, and the time of its report.
//!
//! The executions of a request count as ending with it, but as starting no earlier than their first lease. One that
//! was cancelled or lost is never reported, and counts as idle time.

use crate::index::{Acceptance, Content, Index, SeedHistory, SeedResult};
use crate::{Evidence, Name};
use anyhow::{Context, Result};
use itertools::Itertools;
use std::collections::HashMap;

const INTERVAL_SECONDS: f64 = 10.0;
const LAST_EXECUTION_COUNT: usize = 5;
/// A smaller remainder of a verdict's total time is a rounding error.
const MIN_EXECUTION_SECONDS: f64 = 1e-5;

struct TimedExecution {
    seed: u64,
    worker: Name,
    grant_index: usize,
    send_index: usize,
    wall_seconds: f64,
    shard_count: u32,
    is_failure: bool,
    is_trial: bool,
}

/// Times are seconds since the submission.
#[derive(Clone, Copy)]
struct Period {
    start: f64,
    end: f64,
    core_count: f64,
}

impl Period {
    fn count_core_seconds(self, start: f64, end: f64) -> f64 {
        (self.end.min(end) - self.start.max(start)).max(0.0) * self.core_count
    }
}

/// Returns the execution that the sender of `result` ran. A verdict can rest on the executions in its lease alone.
fn describe_execution(history: SeedHistory, result: &SeedResult) -> Option<TimedExecution> {
    let grant = history.list_own_grants(result).last().filter(|_| result.acceptance != Acceptance::Upload)?;
    let leased_seconds: f64 = grant.get_executions(result.seed).iter().map(|other| other.outcome.wall_seconds).sum();
    let wall_seconds = match result.content {
        Content::Verdict(verdict) if !grant.lease.options.has_trials() => verdict.total_wall_seconds - leased_seconds,
        _ => result.get_outcome()?.wall_seconds,
    };
    let (&SeedResult { seed, sender: worker, send_index, .. }, options) = (result, &grant.lease.options);
    // The job of a diagnosis has no core.
    let shard_count = options.shard_count.min(grant.request.worker.core_count);
    let is_failure = result.get_outcome()?.summary.failure.is_some();
    (wall_seconds >= MIN_EXECUTION_SECONDS && shard_count > 0).then_some(TimedExecution {
        seed,
        worker,
        grant_index: history.list_own_grants(result).next()?.response_index,
        send_index,
        wall_seconds,
        shard_count,
        is_failure,
        is_trial: options.has_trials(),
    })
}

/// Formats the given percentiles of `values`, by the nearest rank.
fn format_percentiles(values: impl Iterator<Item = f64>, percents: [usize; 3]) -> String {
    let values = values.sorted_by(f64::total_cmp).collect_vec();
    let get_value = |percent: usize| values.get((values.len() * percent).div_ceil(100).checked_sub(1)?);
    percents.map(|percent| get_value(percent).map_or("-".into(), |value| format!("{value:.3} s"))).join("; ")
}

/// Returns a Markdown table of the timings in the history of `evidence`, without canaries. They start at the first
/// submission of `client`, or of any client, and end with the last seed. Trials count only as busy time.
pub fn format_timings(evidence: &Evidence, client: Option<&str>) -> Result<String> {
    let index = Index::new(evidence)?;
    let (_, receipt) = (evidence.history.list_submissions())
        .find(|(request, _)| client.is_none() || request.client.as_deref() == client)
        .context("the history has no such submission")?;
    let get_time = |entry_index| (index.timeline.get_time_ms(entry_index) as f64 - receipt.time_ms as f64) / 1e3;
    let result_sets = || index.result_sets.range(0..).map(|(_, result_set)| result_set);
    let executions = (result_sets().flat_map(|result_set| result_set.list_seeds()))
        .flat_map(|history| history.results.iter().filter_map(move |result| describe_execution(history, result)))
        .filter(|execution| execution.send_index > receipt.index)
        .sorted_by_key(|execution| execution.send_index)
        .collect_vec();
    let seed_executions = || executions.iter().filter(|execution| !execution.is_trial);
    let duration = get_time(seed_executions().next_back().context("the history has no execution")?.send_index);

    let mut live_periods = HashMap::new();
    for message in &index.messages {
        let (worker, time) = (&message.body.worker, get_time(message.send_index));
        let period = Period { start: time, end: time, core_count: worker.core_count.into() };
        live_periods.entry((worker.name, worker.session_id)).or_insert(period).end = time;
    }
    let core_counts = HashMap::<_, _>::from_iter(live_periods.iter().map(|(key, period)| (key.0, period.core_count)));
    let describe_report = |executions: &[TimedExecution]| {
        let (worker, end) = (executions[0].worker, get_time(executions[0].send_index));
        let core_seconds: f64 = executions.iter().map(|run| run.wall_seconds * f64::from(run.shard_count)).sum();
        let min_seconds = core_seconds / core_counts[&worker].max(1.0);
        let seconds = executions.iter().map(|execution| execution.wall_seconds).fold(min_seconds, f64::max);
        // During an outage of the ledger, `end` is the time of the last response before it.
        let grant_index = executions.iter().map(|execution| execution.grant_index).min().unwrap_or(0);
        let start = get_time(grant_index).max(end - seconds);
        (worker, Period { start, end: start + seconds, core_count: core_seconds / seconds })
    };
    let reports = executions.chunk_by(|first, second| first.send_index == second.send_index);
    let busy_periods = reports.map(describe_report).collect_vec();
    let count_core_seconds = |start, end| -> [f64; 2] {
        [
            busy_periods.iter().map(|(_, period)| period.count_core_seconds(start, end)).sum(),
            live_periods.values().map(|period| period.count_core_seconds(start, end)).sum(),
        ]
    };
    let format_busy_share = |start: f64, end: f64| {
        let [busy_seconds, live_seconds] = count_core_seconds(start, end.min(duration));
        if live_seconds == 0.0 { "-".to_owned() } else { format!("{:.0}%", 100.0 * busy_seconds / live_seconds) }
    };
    let [busy_seconds, live_seconds] = count_core_seconds(0.0, duration);
    let (live_core_count, limit) = (live_seconds / duration, duration * busy_seconds / live_seconds);
    let periods_by_worker = busy_periods.iter().copied().filter(|(_, period)| period.start < duration).into_group_map();
    let starts = periods_by_worker.values().map(|periods| periods[0].start);
    let ends = periods_by_worker.values().filter_map(|periods| Some(periods.last()?.end.min(duration)));
    let interval_starts = (0..).map(|count| f64::from(count) * INTERVAL_SECONDS).take_while(|start| *start < duration);
    let format_run_times = |is_failure| {
        let executions = seed_executions().filter(|execution| execution.is_failure == is_failure);
        let seconds = executions.map(|execution| execution.wall_seconds);
        let (count, total) = (seconds.clone().count(), seconds.clone().sum::<f64>());
        format!("{count}; {:.3} s; {}", total.abs() / count.max(1) as f64, format_percentiles(seconds, [50, 99, 100]))
    };
    let verdicts =
        result_sets().filter(|result_set| !result_set.has_trials()).flat_map(|result_set| result_set.list_seeds());
    let verdicts = verdicts.filter_map(|history| {
        let results = history.results.iter().filter(|result| result.send_index > receipt.index);
        results.rev().find_map(|result| Some((result.get_possible_verdict()?, result.commit_index)))
    });
    let verdicts = verdicts.collect_vec();
    let verdict_counts = verdicts.iter().filter_map(|(_, commit_index)| *commit_index).counts().into_iter();
    let verdict_counts = verdict_counts.map(|(index, count)| ((get_time(index) / INTERVAL_SECONDS) as usize, count));
    let verdict_counts = verdict_counts.into_grouping_map().sum();
    let format_rate =
        |interval| format!("{:.0}", verdict_counts.get(&interval).map_or(0, |count| *count) as f64 / INTERVAL_SECONDS);
    let trial_ends =
        executions.iter().filter(|execution| execution.is_trial).map(|execution| get_time(execution.send_index));
    let pairs = verdicts
        .iter()
        .filter_map(|(verdict, _)| Some([verdict.outcome.worker, verdict.compared_worker?]))
        .collect_vec();
    let count_different = |get_key: fn(Name) -> &'static str| {
        pairs.iter().filter(|[first, second]| get_key(*first) != get_key(*second)).count()
    };
    let get_prefix = |name: Name| name.get_machine().rsplit_once('-').map_or(name.get_machine(), |(prefix, _)| prefix);
    let format_execution = |&TimedExecution { seed, worker, send_index, wall_seconds, .. }: &TimedExecution| {
        format!("seed {seed} on {worker}, {wall_seconds:.3} s until {:.1} s", get_time(send_index))
    };
    let rows = [
        ("Duration", format!("{duration:.1} s, {:.2} times the limit", duration / limit)),
        ("Limit: run time per live core", format!("{limit:.1} s = {busy_seconds:.0} s / {live_core_count:.1}")),
        ("Workers with an execution", periods_by_worker.len().to_string()),
        ("Start of the first execution: 50%; 90%; all workers", format_percentiles(starts, [50, 90, 100])),
        ("End of the last execution: 50%; 90%; all workers", format_percentiles(ends, [50, 90, 100])),
        ("Busy share of the live cores", format_busy_share(0.0, duration)),
        (
            "The same per 10 s",
            interval_starts.clone().map(|start| format_busy_share(start, start + INTERVAL_SECONDS)).join(" "),
        ),
        ("Verdicts per second, per 10 s", (0..interval_starts.count()).map(format_rate).join(" ")),
        ("End of the trials: 50%; 90%; all", format_percentiles(trial_ends, [50, 90, 100])),
        ("Passed executions: count; mean; p50; p99; maximum", format_run_times(false)),
        ("Failed executions: count; mean; p50; p99; maximum", format_run_times(true)),
        (
            "Verdicts with two executions: all; on two machines; with names that differ before the last hyphen",
            format!("{}; {}; {}", pairs.len(), count_different(Name::get_machine), count_different(get_prefix)),
        ),
        ("Last executions", seed_executions().tail(LAST_EXECUTION_COUNT).map(format_execution).join("; ")),
    ];
    let rows = rows.into_iter().map(|(measure, result)| format!("| {measure} | {result} |")).join("\n");
    Ok(format!("| Measure | Result |\n| --- | --- |\n{rows}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn timings_count_each_execution_once() {
        let (mut evidence, mut index) = (Evidence::default(), 0);
        let mut add_call = |target: &str, seconds: u64, request, response| {
            let request = json!({ "index": index, "method": "POST", "target": target, "client": format!("at-{seconds}"), "body": request });
            let response = json!({ "index": index + 1, "request_index": index, "time_ms": seconds * 1000, "status": 200, "body": response });
            for entry in [json!({ "request": request }), json!({ "response": response })] {
                evidence.history.add_entry(serde_json::from_str(&entry.to_string()).unwrap()).unwrap();
            }
            index += 2;
        };
        add_call("/api/campaigns", 100, json!({}), json!({}));
        let create_outcome = |worker, wall_seconds| {
            let failure = json!({ "kind": "panic", "message": "" });
            json!({ "failure": failure, "trace_hash": "1", "end_time_ns": 0, "counters": { "event_count": 0 }, "worker": worker, "wall_seconds": wall_seconds })
        };
        let (execution, duration) =
            (json!({ "outcome": create_outcome("a-0", 10) }), json!({ "secs": 30, "nanos": 0 }));
        let create_id = |token| json!({ "fencing_token": token, "nonce": 0, "result_set_id": 1 });
        let create_leases = |token, executions| {
            let options = json!({ "build_id": "", "shard_count": 1, "hang_timeout": duration, "download_time": duration, "verification_rate": { "parts_per_million": 0 } });
            json!([{ "id": create_id(token), "campaign_id": 1, "options": options, "seeds": [[7, 7]], "executions": { "7": executions } }])
        };
        let verdict = json!({ "seed": 7, "outcome": create_outcome("a-1", 5), "compared_worker": "a-0", "total_wall_seconds": 15 });
        let batch = json!({ "failures": [verdict], "passed_seeds": [], "passes": "" });
        let exchanges = [
            ("a-0", 100, json!([]), create_leases(1, json!([]))),
            ("a-1", 110, json!([]), json!([])),
            ("a-0", 110, json!([{ "lease_id": create_id(1), "executions": [[7, execution]] }]), json!([])),
            ("a-1", 110, json!([]), create_leases(2, json!([execution]))),
            ("a-0", 120, json!([]), json!([])),
            ("a-1", 120, json!([{ "lease_id": create_id(2), "batch": batch }]), json!([])),
            ("a-0", 120, json!([]), json!([])),
        ];
        for (sequence, (name, seconds, reports, leases)) in exchanges.into_iter().enumerate() {
            let request = json!({
                "worker": { "name": name, "session_id": 0, "core_count": 1 }, "sequence": sequence, "is_exiting": false,
                "reports": reports, "held_leases": [], "idle_core_count": 1, "prefetch_core_count": 0, "cached_builds": [], "stalled_builds": [],
            });
            let response =
                json!({ "leases": leases, "revoked_seeds": [], "is_name_taken": false, "lease_duration": duration });
            add_call("/api/exchange", seconds, request, response);
            if sequence == 3 {
                add_call("/api/campaigns", 110, json!({}), json!({}));
            }
        }
        let table = format_timings(&evidence, Some("at-110")).unwrap();
        assert!(table.contains("| 10.0 s, 4.00 times the limit |") && table.contains("| 1; 5.000 s;"), "{table}");
        let table = format_timings(&evidence, None).unwrap();
        for expected in [
            "| 20.0 s, 2.67 times the limit |",
            "| 7.5 s = 15 s / 2.0 |",
            "| 0.000 s; 15.000 s; 15.000 s |",
            "| 10.000 s; 20.000 s; 20.000 s |",
            "| 50% 25% |",
            "| 2; 7.500 s; 5.000 s; 10.000 s; 10.000 s |",
            "| 1; 1; 0 |",
        ] {
            assert!(table.contains(expected), "{expected} is not in {table}");
        }
    }
}
