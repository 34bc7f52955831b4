//! The queue in front of the ledger, which limits the work in progress to what the ledger can commit.
//!
//! Results and renewals are always served, because refusing them wastes finished work. Only new leases are withheld. A worker
//! without a lease then polls rarely, so the queue shrinks until the remaining workers get their answers in time.

use relaysim_campaign::CampaignError;
use relaysim_campaign::protocol::{ExchangeRequest, ExchangeResponse};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

const QUEUE_CAPACITY: usize = 16_384;
/// Bounds the duration of a transaction. A request counts one row for its worker and one for each lease.
const MAX_BATCH_ROW_COUNT: usize = 4096;
/// A transaction that fails after this time can have been too large, and its workers repeat their requests unchanged.
const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(4);
/// The next batch is then smaller by this factor, and each commit doubles the limit again.
const BATCH_SIZE_FACTOR: usize = 8;
/// After this wait in a backlog, a worker without leases gets none.
const MAX_IDLE_WORKER_WAIT: Duration = Duration::from_secs(1);
/// After this wait in a backlog, no worker gets a lease. It leaves time for the commit before a worker's timeout of 8 s.
const MAX_BUSY_WORKER_WAIT: Duration = Duration::from_secs(3);

pub(super) type ResponseSender = oneshot::Sender<Result<ExchangeResponse, CampaignError>>;

struct PendingExchange {
    request: ExchangeRequest,
    response_sender: ResponseSender,
    arrival_time: Instant,
}

pub(super) struct ExchangeSender(mpsc::Sender<PendingExchange>);

pub(super) struct ExchangeReceiver {
    receiver: mpsc::Receiver<PendingExchange>,
    /// The number of requests at the front of the queue that the last batch had no capacity for.
    backlog_count: usize,
    max_row_count: usize,
    last_row_count: usize,
}

/// The requests of one transaction.
#[derive(Default)]
pub(super) struct ExchangeBatch {
    pub requests: Vec<ExchangeRequest>,
    pub response_senders: Vec<ResponseSender>,
    /// The number of requests whose demand for leases was removed.
    pub throttled_count: u64,
}

pub(super) fn create_queue() -> (ExchangeSender, ExchangeReceiver) {
    let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
    (
        ExchangeSender(sender),
        ExchangeReceiver { receiver, backlog_count: 0, max_row_count: MAX_BATCH_ROW_COUNT, last_row_count: 0 },
    )
}

fn count_demand(request: &ExchangeRequest) -> usize {
    request.idle_core_count as usize + request.prefetch_core_count as usize
}

impl ExchangeSender {
    /// Returns after the transaction of `request`.
    pub async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        let (response_sender, response) = oneshot::channel();
        let create_error = || CampaignError::Unavailable("the coordinator's exchange queue is full or closed".into());
        let exchange = PendingExchange { request, response_sender, arrival_time: Instant::now() };
        self.0.try_send(exchange).map_err(|_| create_error())?;
        response.await.map_err(|_| create_error())?
    }
}

impl ExchangeReceiver {
    /// Waits for at least one request. Returns `None` once the sender is dropped.
    pub async fn receive_batch(&mut self) -> Option<ExchangeBatch> {
        let (mut batch, mut row_count) = (ExchangeBatch::default(), 0);
        while row_count < self.max_row_count && (batch.requests.is_empty() || !self.receiver.is_empty()) {
            let PendingExchange { mut request, response_sender, arrival_time } = self.receiver.recv().await?;
            // The wait for a single slow transaction is no overload, and withholding leases would not shorten it.
            let is_in_backlog = self.backlog_count > 0;
            self.backlog_count = self.backlog_count.saturating_sub(1);
            // Leases for a worker that has disconnected would only expire.
            if response_sender.is_closed() {
                continue;
            }
            let lease_count = request.reports.len() + request.held_leases.len();
            let max_wait = if lease_count == 0 { MAX_IDLE_WORKER_WAIT } else { MAX_BUSY_WORKER_WAIT };
            // The first request keeps its demand, so that even a ledger that is too slow for the polls grants leases.
            if is_in_backlog && arrival_time.elapsed() > max_wait && !batch.requests.is_empty() {
                batch.throttled_count += u64::from(count_demand(&request) > 0);
                (request.idle_core_count, request.prefetch_core_count) = (0, 0);
            }
            row_count += 1 + lease_count + count_demand(&request);
            batch.requests.push(request);
            batch.response_senders.push(response_sender);
        }
        self.backlog_count = if row_count < self.max_row_count { 0 } else { self.receiver.len() };
        self.last_row_count = row_count;
        Some(batch)
    }

    /// Takes the result and the `duration` of the last batch's transaction.
    pub fn record_transaction(&mut self, is_committed: bool, duration: Duration) {
        if is_committed {
            self.max_row_count = MAX_BATCH_ROW_COUNT.min(2 * self.max_row_count);
        } else if duration >= SLOW_FAILURE_DURATION {
            self.max_row_count = self.last_row_count.div_ceil(BATCH_SIZE_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_campaign::protocol::{Lease, Report};
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use tokio::time::{sleep, timeout};

    const LEASES_PER_REQUEST: usize = 7;
    const ROW_DURATION: Duration = Duration::from_micros(150);

    /// Runs seeds that take no time, and counts the results whose acknowledgement it receives.
    async fn run_worker(sender: Arc<ExchangeSender>, result_count: Arc<AtomicUsize>, poll_interval: Duration) {
        let mut request = ExchangeRequest { idle_core_count: LEASES_PER_REQUEST as u32, ..Default::default() };
        loop {
            let Ok(response) = timeout(Duration::from_secs(8), sender.exchange_leases(request.clone())).await else {
                continue;
            };
            let Ok(response) = response else {
                sleep(Duration::from_secs(1)).await;
                continue;
            };
            result_count.fetch_add(request.reports.len(), Relaxed);
            request.reports = vec![Report::default(); response.leases.len()];
            if response.leases.is_empty() {
                sleep(poll_interval).await;
            }
        }
    }

    /// Returns the results per second in the second virtual minute, with a ledger whose cost per row is the measured one.
    async fn simulate_farm(worker_count: u32, commit_duration: Duration) -> usize {
        let ((sender, mut receiver), result_count) = (create_queue(), Arc::new(AtomicUsize::new(0)));
        let (sender, mut tasks) = (Arc::new(sender), tokio::task::JoinSet::new());
        for _ in 0..worker_count {
            let poll_interval = Duration::from_millis(worker_count.max(250).into());
            tasks.spawn(run_worker(sender.clone(), result_count.clone(), poll_interval));
        }
        tasks.spawn(async move {
            while let Some(ExchangeBatch { requests, response_senders, .. }) = receiver.receive_batch().await {
                let count_rows = |request: &ExchangeRequest| 1 + request.reports.len() + count_demand(request);
                sleep(commit_duration + ROW_DURATION * requests.iter().map(count_rows).sum::<usize>() as u32).await;
                for (request, sender) in requests.iter().zip(response_senders) {
                    let leases = vec![Lease::default(); count_demand(request)];
                    let _ = sender.send(Ok(ExchangeResponse { leases, ..Default::default() }));
                }
            }
        });
        sleep(Duration::from_mins(1)).await;
        result_count.store(0, Relaxed);
        sleep(Duration::from_mins(1)).await;
        result_count.load(Relaxed) / 60
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_peak_rate() {
        let commit_duration = Duration::from_millis(5);
        let (peak_rate, rate) =
            (simulate_farm(300, commit_duration).await, simulate_farm(10_000, commit_duration).await);
        assert!(peak_rate > 3000 && rate > peak_rate * 8 / 10, "{rate} results/s, with a peak of {peak_rate}");
    }

    /// The ledger times out with over 5 requests, whose workers repeat them.
    #[tokio::test(start_paused = true)]
    async fn batch_that_times_out_is_split() {
        let ((sender, mut receiver), mut workers) = (create_queue(), tokio::task::JoinSet::new());
        let sender = Arc::new(sender);
        for sender in std::iter::repeat_n(sender.clone(), 55) {
            workers.spawn(async move { while sender.exchange_leases(Default::default()).await.is_err() {} });
        }
        tokio::spawn(async move {
            while let Some(ExchangeBatch { response_senders, .. }) = receiver.receive_batch().await {
                let is_committed = response_senders.len() <= 5;
                let duration = if is_committed { Duration::from_millis(10) } else { Duration::from_secs(15) };
                sleep(duration).await;
                receiver.record_transaction(is_committed, duration);
                for sender in response_senders.into_iter().filter(|_| is_committed) {
                    let _ = sender.send(Ok(ExchangeResponse::default()));
                }
                // All workers have repeated their requests before the next batch.
                sleep(Duration::from_millis(1)).await;
            }
        });
        timeout(Duration::from_mins(10), workers.join_all()).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn slow_ledger_without_a_backlog_grants_every_request() {
        // Each worker's results are acknowledged after every second transaction.
        assert!(simulate_farm(100, Duration::from_millis(3500)).await >= 100 * LEASES_PER_REQUEST / 8);
    }
}
