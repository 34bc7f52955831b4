//! Prometheus metrics. Gauges come from the ledger, so every coordinator reports the whole farm.

use super::State;
use super::pages::count_worker_states;
use crate::server::HttpError;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

const MAX_CAMPAIGN_COUNT: u32 = 100;

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge>;

/// The metrics of this coordinator's exchange transactions.
#[derive(Clone)]
pub(super) struct ExchangeMetrics {
    pub request_count: Counter,
    pub error_count: Counter,
    pub throttled_count: Counter,
    pub commit_seconds: Histogram,
}

impl Default for ExchangeMetrics {
    fn default() -> Self {
        let commit_seconds = Histogram::new(exponential_buckets(0.001, 4.0, 8));
        let (request_count, error_count, throttled_count) = Default::default();
        Self { request_count, error_count, throttled_count, commit_seconds }
    }
}

pub(super) async fn render_metrics(state: State) -> Result<impl IntoResponse, HttpError> {
    let rows = state.ledger.run_operation(|ledger| async move {
        Ok((ledger.list_campaigns(MAX_CAMPAIGN_COUNT).await?, ledger.list_workers().await?))
    });
    let (campaigns, workers) = rows.await?;
    let [state_gauges, seed_gauges, worker_gauges]: [GaugeFamily; 3] = Default::default();
    for progress in campaigns {
        let campaign_label = ("campaign", progress.campaign.id.0.to_string());
        state_gauges.get_or_create(&vec![campaign_label.clone(), ("state", progress.format_state())]).set(1);
        let counts = [progress.passed_count.into(), progress.failed_count.into(), progress.count_remaining_seeds()];
        for (status, count) in ["passed", "failed", "remaining"].into_iter().zip(counts) {
            let labels = vec![campaign_label.clone(), ("status", status.to_owned())];
            seed_gauges.get_or_create(&labels).set(count.try_into().unwrap_or(i64::MAX));
        }
    }
    for (worker_state, count) in count_worker_states(&workers) {
        worker_gauges.get_or_create(&vec![("state", worker_state.to_string())]).set(count as i64);
    }

    let ExchangeMetrics { request_count, error_count, throttled_count, commit_seconds } =
        state.exchange_metrics.clone();
    let mut registry = Registry::with_prefix("relaysim");
    registry.register("campaign_state", "1 for the current state of each recent campaign", state_gauges);
    registry.register("campaign_seeds", "The seeds of each recent campaign", seed_gauges);
    registry.register("workers", "The workers of the last 24 hours", worker_gauges);
    registry.register("exchange_requests", "The worker requests that this coordinator committed", request_count);
    registry.register("exchange_errors", "The exchange transactions that failed on this coordinator", error_count);
    registry.register(
        "exchange_throttled",
        "The worker requests that an overload left without leases",
        throttled_count,
    );
    registry.register("exchange_commit_seconds", "The duration of its exchange transactions", commit_seconds);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String succeeds");
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}
