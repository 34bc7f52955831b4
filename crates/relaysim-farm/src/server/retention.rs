//! The steps of `farm prune`, and the deletion of the rows that it leaves in PostgreSQL.

use super::{HttpError, ServerState, State};
use axum::Json;
use relaysim_campaign::{CampaignError, Removal, RetentionPolicy};
use std::convert::Infallible;
use std::time::{Duration, Instant};

/// After this time, a step deletes no further objects.
const MAX_STEP_DURATION: Duration = Duration::from_secs(1);
/// The time after which a coordinator continues the deletion of another one, or repeats a failed step.
const POLL_INTERVAL: Duration = Duration::from_secs(60);

pub(super) async fn prune_campaigns(
    state: State,
    Json(policy): Json<RetentionPolicy>,
) -> Result<Json<Removal>, HttpError> {
    state.ledger.release_reserve().await;
    let step = state.ledger.run_operation(|ledger| async move {
        Ok((ledger.prune_campaigns(policy).await?, ledger.list_obsolete_prefixes().await?))
    });
    let (removal, prefixes) = step.await?;
    if prefixes.is_empty() {
        if removal.is_complete {
            state.ledger.fill_reserve().await;
            state.prune_signal.notify_one();
        }
        return Ok(Json(removal));
    }
    // An error of the store must not discard the counts of a committed step.
    if removal == (Removal { is_complete: removal.is_complete, ..Removal::default() }) {
        delete_obsolete_objects(&state, prefixes).await?;
    }
    Ok(Json(Removal { is_complete: false, ..removal }))
}

async fn delete_obsolete_objects(state: &ServerState, prefixes: Vec<String>) -> Result<(), CampaignError> {
    let (start_time, mut empty_prefixes) = (Instant::now(), Vec::new());
    for prefix in prefixes {
        if state.store.delete_page(&prefix).await? {
            empty_prefixes.push(prefix);
        }
        if start_time.elapsed() >= MAX_STEP_DURATION {
            break;
        }
    }
    state.ledger.run_operation(|ledger| async move { ledger.remove_obsolete_prefixes(&empty_prefixes).await }).await
}

/// Deletes the rows that prunes have hidden. It holds the ledger's write lock for at most half of the time.
pub(super) async fn delete_pruned_rows(state: &ServerState) -> Infallible {
    loop {
        let start_time = Instant::now();
        // The requests of workers and clients report an outage of the ledger.
        match state.ledger.run_committing_operation(async |ledger| ledger.delete_pruned_rows().await).await {
            Ok(true) => tokio::time::sleep(start_time.elapsed()).await,
            _ => _ = tokio::time::timeout(POLL_INTERVAL, state.prune_signal.notified()).await,
        }
    }
}
