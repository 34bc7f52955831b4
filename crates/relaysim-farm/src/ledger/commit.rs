//! Commits whose success means that they are replicated.
//!
//! If a `COMMIT` is cancelled while it waits for the synchronous standby, PostgreSQL sends a warning and then reports
//! success. sqlx exposes warnings only as `tracing` events.

use crate::FarmError;
use sqlx::{Any, Transaction};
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

/// After an error the transaction may or may not be committed. Any warning counts, because its text is localized.
pub(super) async fn commit_transaction(transaction: Transaction<'_, Any>) -> Result<(), FarmError> {
    let warning = Arc::new(OnceLock::new());
    let filter = Targets::new().with_target("sqlx::postgres::notice", Level::WARN);
    let subscriber = tracing_subscriber::registry().with(filter).with(WarningRecorder(warning.clone()));
    transaction.commit().with_subscriber(subscriber).await?;
    match warning.get() {
        Some(message) => Err(FarmError::Unavailable(format!("the commit may not be replicated: {message}"))),
        None => Ok(()),
    }
}
