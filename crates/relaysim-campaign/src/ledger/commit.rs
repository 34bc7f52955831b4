//! Commits whose success means that they are replicated.
//!
//! If a `COMMIT` is cancelled while it waits for the synchronous standby, PostgreSQL sends a warning and then reports
//! success. sqlx exposes warnings only as `tracing` events.

use crate::CampaignError;
use sqlx::{Any, AnyPool, Transaction};
use std::fmt::Debug;
use std::sync::{Arc, OnceLock};
use tracing::field::Field;
use tracing::instrument::WithSubscriber;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// Keeps the message of the first event.
struct WarningRecorder(Arc<OnceLock<String>>);

impl<S: Subscriber> Layer<S> for WarningRecorder {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut |_: &Field, message: &dyn Debug| _ = self.0.set(format!("{message:?}")));
    }
}

/// Returns the first warning that PostgreSQL sent during `operation`.
async fn capture_warning<T>(operation: impl Future<Output = sqlx::Result<T>>) -> Result<Option<String>, CampaignError> {
    let warning = Arc::new(OnceLock::new());
    let filter = Targets::new().with_target("sqlx::postgres::notice", Level::WARN);
    operation
        .with_subscriber(tracing_subscriber::registry().with(filter).with(WarningRecorder(warning.clone())))
        .await?;
    Ok(warning.get().cloned())
}

/// Fails unless a deliberate warning is captured, since a new version of sqlx could log it differently.
pub(super) async fn check_warning_capture(pool: &AnyPool) -> Result<(), CampaignError> {
    let warning =
        capture_warning(sqlx::raw_sql("DO $$ BEGIN RAISE WARNING 'relaysim connected'; END $$").execute(pool));
    let message = "PostgreSQL's warnings do not arrive, so an unreplicated commit would go unnoticed";
    warning.await?.map(drop).ok_or_else(|| CampaignError::Unavailable(message.into()))
}

/// Fails while a commit has waited 10 s for a synchronous standby. Its backend does not notice that the client has
/// left, so each new pool would use up more of `max_connections`.
pub(super) async fn check_replication_progress(pool: &AnyPool) -> Result<(), CampaignError> {
    let sql = "SELECT COUNT(*) FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
        AND wait_event = 'SyncRep' AND query_start < clock_timestamp() - INTERVAL '10 seconds'";
    match sqlx::query_scalar::<_, i64>(sql).fetch_one(pool).await? {
        0 => Ok(()),
        count => Err(CampaignError::Unavailable(format!("{count} commits have waited 10 s for a synchronous standby"))),
    }
}

/// After an error the transaction may or may not be committed. Any warning counts, because its text is localized.
pub(super) async fn commit_transaction(transaction: Transaction<'_, Any>) -> Result<(), CampaignError> {
    match capture_warning(transaction.commit()).await? {
        Some(message) => Err(CampaignError::Unavailable(format!("the commit may not be replicated: {message}"))),
        None => Ok(()),
    }
}
