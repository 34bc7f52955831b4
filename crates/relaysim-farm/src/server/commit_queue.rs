//! Group commit: the items that arrive during one transaction share the next.

use relaysim_campaign::{CampaignError, format_error};
use tokio::sync::{mpsc, oneshot};

pub(super) struct CommitQueue<T>(mpsc::Sender<(T, oneshot::Sender<Result<(), String>>)>);

impl<T: Send + 'static> CommitQueue<T> {
    /// Starts the task that passes up to `max_batch_size` items at a time to `commit`, until the queue is dropped.
    pub fn start<F: Future<Output = Result<(), CampaignError>> + Send>(
        max_batch_size: usize,
        commit: impl Fn(Vec<T>) -> F + Send + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::channel::<(T, oneshot::Sender<_>)>(max_batch_size);
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, max_batch_size).await > 0 {
                let (items, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
                let result = commit(items).await.map_err(|error| format_error(&error));
                senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
            }
        });
        Self(sender)
    }

    /// Returns after `item` is committed.
    pub async fn commit_item(&self, item: T) -> Result<(), CampaignError> {
        let (sender, receiver) = oneshot::channel();
        // An error drops `sender`.
        let _ = self.0.send((item, sender)).await;
        let result = receiver.await.unwrap_or_else(|_| Err("the coordinator's commit queue is closed".into()));
        result.map_err(CampaignError::Unavailable)
    }
}
