//! What clients received, compared with the final verdicts.

use super::{Promise, Violations};
use crate::evidence::list_items;
use crate::index::{Index, SeedResult};
use crate::{Call, Campaign, Page, Request, Response};
use anyhow::Result;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::Value;
use std::collections::HashMap;

pub(super) fn check_reads(index: &Index, campaign: &Campaign, violations: &mut Violations) -> Result<()> {
    let (id, result_set) = (campaign.id, index.get_result_set(campaign.result_set_id));
    let results = result_set.get_results(campaign.seeds.clone());
    let (mut send_indexes, mut acceptance_indexes) = (Vec::new(), Vec::new());
    for seed_results in results.chunk_by(|first, second| first.seed == second.seed) {
        let verdicts = seed_results.iter().filter(|result| result.get_verdict().is_some());
        send_indexes.extend(verdicts.clone().map(|result| result.send_index).min());
        acceptance_indexes.extend(verdicts.filter_map(SeedResult::get_acceptance_index).min());
    }
    send_indexes.sort_unstable();
    acceptance_indexes.sort_unstable();
    let final_index = find_final_index(index, campaign, results);
    let mut checker = ReadChecker {
        campaign,
        final_index,
        resume_index: find_last_resume(index, id).unwrap_or(0).max(final_index),
        send_indexes,
        acceptance_indexes,
        failure_offsets: campaign.verdicts.iter().positions(|verdict| verdict.is_failure()).collect(),
        cursor_offsets: HashMap::new(),
        violations,
    };
    for Call { request, response } in index.get_pages(id) {
        let Some(response) = response else { continue };
        checker.check_page(request, response);
        if !response.body.progress["passed_count"].is_null() {
            checker.check_totals(request, response.index, &response.body.progress)?;
        }
    }
    for Call { request, response } in index.get_calls(&format!("/api/campaigns/{id}")) {
        response.iter().try_for_each(|response| checker.check_totals(request, response.index, &response.body))?;
    }
    // `Trial` checks that no list is listed.
    let listings = index.get_calls("/api/campaigns").iter().filter(|_| !result_set.has_trials());
    for (request, response) in listings.filter_map(|call| call.match_success("GET", "/api/campaigns")) {
        for status in list_items(&response.body).filter(|status| status["id"] == id) {
            checker.check_totals(request, response.index, status)?;
        }
    }
    Ok(())
}

/// Returns the history index before which another submission can decide the seeds that `campaign` left undecided.
fn find_final_index(index: &Index, campaign: &Campaign, results: &[SeedResult]) -> usize {
    if !index.has_reached_failure_limit(campaign)
        && results.iter().all(|result| result.get_abandonment_reason().is_none())
    {
        0
    } else if index.list_campaigns(campaign.result_set_id).count() > 1 {
        usize::MAX
    } else {
        index.get_submissions(campaign.id).iter().map(|(_, response)| response.index).max().unwrap_or(0)
    }
}

/// Returns the index of the last receipt for campaign `id`, if that campaign was ever cancelled.
fn find_last_resume(index: &Index, id: i64) -> Option<usize> {
    let cancellation_index = index.get_cancellations(id).first()?.request.index;
    let submissions = index.get_submissions(id).iter().filter(|(request, _)| request.index > cancellation_index);
    submissions.map(|(_, response)| response.index).max()
}

struct ReadChecker<'a> {
    campaign: &'a Campaign,
    /// Before this history index, a stopped campaign can still get verdicts.
    final_index: usize,
    /// The same for a cancelled campaign.
    resume_index: usize,
    /// The sorted history indexes at which each seed's verdict was first sent.
    send_indexes: Vec<usize>,
    /// The same for its acknowledgment.
    acceptance_indexes: Vec<usize>,
    /// The indexes of the failures among the final verdicts.
    failure_offsets: Vec<usize>,
    /// The number of verdicts that precede each cursor that the farm has returned, for all verdicts or only failures.
    cursor_offsets: HashMap<(bool, String), usize>,
    violations: &'a mut Violations,
}

impl ReadChecker<'_> {
    fn check_page(&mut self, request: &Request, response: &Response<Page>) {
        let (page, query) = (&response.body, request.target.split_once('?').map_or("", |(_, query)| query));
        let has_only_failures = query.contains("selection=failures");
        let cursor = query.split('&').filter(|pair| !pair.starts_with("selection=")).join("&");
        let is_first = ["", "revision=0&seed=0"].contains(&&*cursor);
        let offset = if is_first { Some(&0) } else { self.cursor_offsets.get(&(has_only_failures, cursor)) };
        let range = offset.map(|offset| *offset..offset + page.verdicts.len());
        let get_verdict = |offset: usize| {
            self.campaign.verdicts.get(if has_only_failures { *self.failure_offsets.get(offset)? } else { offset })
        };
        let is_expected = range.clone().is_some_and(|range| range.map(get_verdict).eq(page.verdicts.iter().map(Some)));
        self.violations.check_promise(Promise::Immutability, is_expected, || {
            format!("response {} to {} differs from the final verdicts {range:?}", response.index, request.target)
        });
        let Some(range) = range else { return };
        self.cursor_offsets.insert((has_only_failures, page.format_cursor()), range.end);
        let is_final = page.is_last && request.index >= self.resume_index;
        if has_only_failures {
            let expected_count = self.failure_offsets.len();
            self.violations.check_promise(Promise::Freshness, !is_final || range.end == expected_count, || {
                format!("response {} ends after {} failures, expected {expected_count}", response.index, range.end)
            });
        } else {
            // A page that is not empty can be followed by further verdicts.
            let start_index = if page.verdicts.is_empty() { request.index } else { 0 };
            self.check_count(start_index, response.index, range.end, is_final);
        }
    }

    fn check_totals(&mut self, request: &Request, response_index: usize, status: &Value) -> Result<()> {
        let failed_count = usize::deserialize(&status["failed_count"])?;
        let count = usize::deserialize(&status["passed_count"])? + failed_count;
        let is_resumable =
            request.index < if status["state"] == "cancelled" { self.resume_index } else { self.final_index };
        self.check_count(request.index, response_index, count, status["state"] != "active" && !is_resumable);
        let expected_count = self.failure_offsets.partition_point(|offset| *offset < count);
        self.violations.check_promise(Promise::Immutability, failed_count == expected_count, || {
            format!("response {response_index} counts {failed_count} failures, expected {expected_count}")
        });
        Ok(())
    }

    /// Checks that the campaign can have had `count` verdicts between `start_index` and `response_index`.
    fn check_count(&mut self, start_index: usize, response_index: usize, count: usize, is_final: bool) {
        let accepted_count = self.acceptance_indexes.partition_point(|index| *index < start_index);
        let min_count = if is_final { self.campaign.verdicts.len() } else { accepted_count };
        let expected = min_count..=self.send_indexes.partition_point(|index| *index < response_index);
        self.violations.check_promise(Promise::Freshness, expected.contains(&count), || {
            let id = self.campaign.id;
            format!("response {response_index} shows {count} verdicts of campaign {id}, expected {expected:?}")
        });
    }
}
