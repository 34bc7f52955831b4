//! The final state of the database, in the form in which the checker reads a real farm.

use crate::database::Database;
use crate::program::{Disturbance, NONDETERMINISTIC_TEST};
use crate::scenario::{Defect, Scenario, Submission, TrialList};
use anyhow::{Context, Result, ensure};
use relaysim_farm_check::{Campaign, Evidence, Line, LineContent, Verdict, Violation};
use relaysim_format::{Bundle, Outcome, RunRequest, RunResult};
use relaysim_scheduler::{CampaignId, ResultSetId};
use serde_json::{from_value, json};

pub fn collect_evidence(scenario: &Scenario, database: &mut Database) -> Result<Evidence> {
    let faulty_machines = scenario.machines.iter().filter(|machine| machine.defect == Some(Defect::WrongResults));
    let mut evidence = Evidence {
        nondeterministic_test: Some(NONDETERMINISTIC_TEST.into()),
        faulty_workers: faulty_machines.map(|machine| machine.name.clone()).collect(),
        ..Evidence::default()
    };
    for submission in &scenario.submissions {
        let campaign = read_campaign(database, submission.result_set_id, submission.id)?;
        let request_index = database.record_request(&format!("GET /api/campaigns/{}", campaign.id), &(), json!(null));
        database.record_response(request_index, &campaign.status);
        let build_id = database.specs[&submission.result_set_id].build_id.to_string();
        evidence.build_digests.insert(build_id.clone(), Ok(build_id));
        for (key, bytes) in campaign.list_bundle_keys().filter_map(|key| database.bundles.get_key_value(key)) {
            let digest = blake3::hash(bytes).to_string();
            evidence.replay_outputs.insert(digest.clone(), Ok(describe_replay(Bundle::decode(bytes)?)));
            evidence.bundle_digests.insert(key.clone(), Ok(digest));
        }
        evidence.reference.extend(run_reference(submission, campaign.seeds.clone())?);
        evidence.campaigns.push(campaign);
    }
    for TrialList { id, program, seeds, .. } in &scenario.trial_lists {
        let list = read_campaign(database, ResultSetId(id.0), *id)?;
        // The checker does not know the inputs of the trials.
        for Verdict { seed: index, outcome, .. } in &list.verdicts {
            let request = RunRequest::new(program.create_spec(false).to_run_spec(seeds[*index as usize]));
            let expected = program.execute_seed(&request, Disturbance::default()).summary;
            let is_disturbed = program.is_nondeterministic
                || evidence.faulty_workers.iter().any(|name| outcome.worker.starts_with(name))
                || outcome.summary.failure.as_ref().is_some_and(|failure| *failure.kind == *"hang");
            let is_rejected = matches!(expected.result, RunResult::UsageError(_));
            let is_expected = outcome.summary.trace_hash == expected.trace_hash.0;
            ensure!(is_expected || is_disturbed || is_rejected, "a trial has the result of another input");
        }
        evidence.trial_lists.push(list);
    }
    database.history.drain(..).try_for_each(|entry| evidence.history.add_entry(entry))?;
    Ok(evidence)
}

fn read_campaign(
    Database { ledger, specs, .. }: &Database,
    result_set_id: ResultSetId,
    id: CampaignId,
) -> Result<Campaign> {
    let (campaign, status) = ledger.read_campaign(result_set_id, id).context("the ledger has lost a campaign")?;
    let seeds = campaign.options.seeds.first()..=campaign.options.seeds.last();
    let verdicts =
        Vec::from_iter(ledger.list_verdicts(result_set_id).into_iter().filter(|verdict| seeds.contains(&verdict.seed)));
    let mismatches = ledger.mismatches.range((result_set_id, *seeds.start())..=(result_set_id, *seeds.end()));
    let status = json!({
        "state": campaign.state,
        "passed_count": campaign.passed_count,
        "failed_count": campaign.failed_count,
        "stop_reason": campaign.stop_reason,
        "command_id": campaign.options.command_id,
        "canary_bundle_key": campaign.canary_bundle_key,
        "abandoned_seeds": status.abandoned_seeds,
        "quarantined_workers": status.quarantined_workers,
        "verdict_conflicts": Vec::from_iter(mismatches.map(|(_, mismatch)| mismatch)),
    });
    let (spec, verdicts) = (json!(specs[&result_set_id]), from_value(json!(verdicts))?);
    Ok(Campaign { id: id.0, result_set_id: result_set_id.0, spec, seeds, status, verdicts, is_removed: false })
}

/// Returns what `relaysim replay` says of a bundle that replays.
fn describe_replay(Bundle { summary, divergent_summary, .. }: Bundle) -> String {
    match divergent_summary {
        Some(other) => format!("exit status: 3\nrecords two executions: {}, {}", summary.trace_hash, other.trace_hash),
        None => format!("exit status: 0\nmatched the record: trace hash {}", summary.trace_hash),
    }
}

fn run_reference(submission: &Submission, seeds: impl Iterator<Item = u64>) -> Result<Vec<Line>> {
    let spec = submission.program.create_spec(false);
    let create_line = |seed| {
        let execution =
            submission.program.execute_seed(&RunRequest::new(spec.to_run_spec(seed)), Disturbance::default());
        let content = match Outcome::from_summary(&execution.summary, execution.wall_time, "reference") {
            Ok(outcome) => {
                LineContent::Verdict(Verdict { seed, outcome: from_value(json!(outcome))?, ..Verdict::default() })
            }
            Err(_) => LineContent::NotRun(Some("usage_error".into()), None),
        };
        Ok(Line { build_id: spec.build_id.to_string().as_str().into(), test: spec.test.as_str().into(), seed, content })
    };
    seeds.map(create_line).collect()
}

/// Prints `violations`, the campaigns, and the exchanges about the first seed that a violation names.
pub fn print_violations(evidence: &Evidence, violations: &[Violation]) {
    violations.iter().for_each(|violation| eprintln!("{violation:?}"));
    evidence.campaigns.iter().filter(|_| !violations.is_empty()).for_each(|campaign| eprintln!("{}", campaign.status));
    let parse_seed = |message: &str| message.split_once("seed ")?.1.split([':', ' ']).next()?.parse::<u64>().ok();
    let Some(seed) = violations.iter().find_map(|violation| parse_seed(&violation.message)) else { return };
    for call in &evidence.history.exchanges {
        let (index, worker) = (call.request.index, call.request.body.worker.name);
        for report in &call.request.body.reports {
            let verdicts =
                report.batch.0.iter().filter(|verdict| verdict.seed == seed).map(|verdict| format!("{verdict:?}"));
            let executions = report.executions.iter().filter(|entry| entry.0 == seed).map(|entry| format!("{entry:?}"));
            let errors = report.errors.iter().filter(|entry| entry.0 == seed).map(|entry| format!("{entry:?}"));
            for text in verdicts.chain(executions).chain(errors) {
                eprintln!("request {index} of {worker} reports {:?}: {text}", report.lease_id);
            }
        }
        let leases = call.response.iter().flat_map(|response| &response.body.leases);
        for lease in leases.filter(|lease| lease.seeds.0.iter().any(|(first, last)| (*first..=*last).contains(&seed))) {
            eprintln!("request {index} of {worker} gets {:?}: {:?}", lease.id, lease.executions.get(&seed));
        }
    }
}
