//! The cores and the workers that diagnoses take.

use super::fairness::Intervals;
use super::{Promise, Violations};
use crate::index::{Grant, Index};
use itertools::Itertools;
use std::collections::{HashMap, HashSet};

const SHARE_DIVISOR: u64 = 8;

pub(super) fn check_share(index: &Index, violations: &mut Violations) {
    // A core can get two leases at once, and only the last one counts for it.
    let last_grants =
        list_grants(index).sorted_by_key(|grant| grant.get_token()).rev().unique_by(|grant| grant.send_index);
    let certain_leases =
        Intervals::new(last_grants.filter_map(|grant| {
            Some((grant, (grant.response_index, *index.last_use_indexes.get(&grant.get_token())?)))
        }));
    // Every worker that has sent a request can be live.
    let (mut core_counts, mut messages) = (HashMap::new(), index.messages.iter().peekable());
    let mut max_core_count = 0;
    for grant in list_limited_grants(index) {
        while let Some(message) = messages.next_if(|message| message.send_index < grant.response_index) {
            let (worker, core_count) = (message.body.worker.name, u64::from(message.body.worker.core_count));
            let known_count = core_counts.entry(worker).or_insert(0);
            max_core_count += core_count.saturating_sub(*known_count);
            *known_count = core_count.max(*known_count);
        }
        let limit = (max_core_count / SHARE_DIVISOR).max(u64::from(max_core_count > 1));
        let count = certain_leases.count_open(grant.send_index, grant.response_index);
        violations.check_promise(Promise::DiagnosisShare, count < limit, || {
            format!(
                "response {} has a lease of a diagnosis beside an active campaign, although diagnoses have at least {count} \
                 of at most {max_core_count} cores",
                grant.response_index
            )
        });
    }
    check_job_count(index, violations);
}

fn list_grants<'a>(index: &'a Index) -> impl Iterator<Item = &'a Grant<'a>> {
    let lists = index.evidence.trial_lists.iter().filter(|list| list.is_background());
    lists.flat_map(|list| &index.get_result_set(list.result_set_id).grants)
}

/// Returns the leases of diagnoses that were granted while a campaign was certainly active, in response order.
pub(crate) fn list_limited_grants<'a>(index: &'a Index) -> Vec<&'a Grant<'a>> {
    let campaigns = index.evidence.campaigns.iter().filter(|campaign| !index.is_resubmitted(campaign.id));
    let active_periods = Vec::from_iter(campaigns.filter_map(|campaign| {
        let result_set = index.get_result_set(campaign.result_set_id);
        let grants = result_set.grants.iter().filter(|grant| grant.lease.campaign_id == campaign.id);
        Some((index.get_submissions(campaign.id).first()?.1.index, grants.map(|grant| grant.send_index).max()?))
    }));
    let is_limited = |grant: &&Grant| {
        active_periods
            .iter()
            .any(|(start_index, end_index)| *start_index < grant.send_index && grant.response_index < *end_index)
    };
    list_grants(index).filter(is_limited).sorted_by_key(|grant| grant.response_index).collect()
}

/// Checks that no worker gets a job while it keeps another.
fn check_job_count(index: &Index, violations: &mut Violations) {
    let jobs = list_grants(index).filter(|grant| grant.lease.options.shard_count == 0).collect_vec();
    let tokens = HashSet::<_>::from_iter(jobs.iter().map(|grant| grant.get_token()));
    for grant in &jobs {
        let is_current = |token: &u64| index.last_use_indexes.get(token) > Some(&grant.response_index);
        let mut held_tokens = grant.request.held_leases.iter().map(|held| held.id.fencing_token);
        let has_other_job = held_tokens.any(|token| tokens.contains(&token) && is_current(&token))
            || jobs
                .iter()
                .any(|other| other.response_index == grant.response_index && other.get_token() != grant.get_token());
        violations.check_promise(Promise::DiagnosisShare, !has_other_job, || {
            format!("response {} gives {} a second diagnosis", grant.response_index, grant.request.worker.name)
        });
    }
}
