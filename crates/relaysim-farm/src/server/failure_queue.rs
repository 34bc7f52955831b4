//! Records failures when their bundles are uploaded, so that they count even if their workers send nothing further.
//!
//! Uploads share a transaction, so at most one of those precedes an exchange.

use super::ledger_pool::LedgerPool;
use relaysim_campaign::protocol::ReportedFailure;
use relaysim_campaign::{CampaignError, format_error};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

const MAX_BATCH_SIZE: usize = 1024;

type PendingFailure = (ReportedFailure, oneshot::Sender<Result<(), String>>);

pub(super) struct FailureQueue(mpsc::Sender<PendingFailure>);

impl FailureQueue {
    /// Starts the task that serves the queue until it is dropped.
    pub fn start(ledger: Arc<LedgerPool>) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_BATCH_SIZE);
        tokio::spawn(commit_batches(receiver, ledger));
        Self(sender)
    }

    /// Returns after the execution in `report` is committed.
    pub async fn record_failure(&self, report: ReportedFailure) -> Result<(), CampaignError> {
        let (sender, receiver) = oneshot::channel();
        // An error drops `sender`.
        let _ = self.0.send((report, sender)).await;
        let result = receiver.await.unwrap_or_else(|_| Err("the coordinator's failure queue is closed".into()));
        result.map_err(CampaignError::Unavailable)
    }
}

async fn commit_batches(mut receiver: mpsc::Receiver<PendingFailure>, ledger: Arc<LedgerPool>) {
    let mut batch = Vec::new();
    while receiver.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let (reports, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let commit = ledger.run_committing_operation(|ledger| async move { ledger.record_failures(reports).await });
        let result = commit.await.map_err(|error| format_error(&error));
        senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
    }
}
