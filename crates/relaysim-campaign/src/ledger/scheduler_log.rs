//! The scheduler's state in the ledger. Each process caches it, and reads only what other processes have changed.

use super::sql::implement_from_row;
use super::{Ledger, WriteTransaction, Writer, create_random_id};
use crate::{CampaignError, ResultSetId};
use relaysim_scheduler::{LeasePolicy, MAX_LOG_GROWTH_FACTOR, ResultSet, Scheduler, decode_record, encode_record};
use sqlx::{AnyConnection, AssertSqlSafe};
use std::borrow::Cow;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A log below this size is not replaced with a snapshot.
const MIN_LOG_BYTES: usize = 256 << 10;
/// An older cache is updated before a transaction, and not only within it.
const MAX_CACHE_AGE: Duration = Duration::from_secs(1);

/// A scheduler with the state of the log up to one row.
#[derive(Debug)]
pub(super) struct CachedScheduler {
    pub scheduler: Scheduler,
    /// The revision and the nonce of that row.
    position: (i64, i64),
    snapshot_bytes: usize,
    log_bytes: usize,
    update_time: Instant,
}

/// Passes the scheduler from a dropped [`Ledger`] to the next one that connects to the same cluster. Otherwise, a
/// timeout during the replay of a long log would start the next replay.
#[derive(Clone, Debug, Default)]
pub struct SchedulerHandover(Arc<Mutex<Option<CachedScheduler>>>);

impl SchedulerHandover {
    fn lock_cache(&self) -> MutexGuard<'_, Option<CachedScheduler>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some(cache) = self.cache.take() {
            *self.handover.lock_cache() = Some(cache);
        }
    }
}

impl Writer {
    async fn update_cache(&mut self, connection: &mut AnyConnection, policy: LeasePolicy) -> Result<(), CampaignError> {
        let inherited_cache = self.handover.lock_cache().take();
        self.cache = self.cache.take().or(inherited_cache);
        update_cache(&mut self.cache, connection, policy).await
    }
}

struct LogRow {
    revision: i64,
    nonce: i64,
    is_snapshot: i64,
    changes: Vec<u8>,
}

implement_from_row!(LogRow { columns: [revision, nonce, is_snapshot, changes] });

impl CachedScheduler {
    fn new(policy: LeasePolicy) -> Self {
        let scheduler = Scheduler::new(policy, create_random_id() as u64);
        Self { scheduler, position: (0, 0), snapshot_bytes: 0, log_bytes: 0, update_time: Instant::now() }
    }

    fn add_row(&mut self, row: &LogRow) {
        self.position = (row.revision, row.nonce);
        if row.is_snapshot == 1 {
            (self.snapshot_bytes, self.log_bytes) = (row.changes.len(), 0);
        } else {
            self.log_bytes += row.changes.len();
        }
    }
}

/// Brings `cache` to the end of the log. A cancellation leaves it unchanged.
async fn update_cache(
    cache: &mut Option<CachedScheduler>,
    connection: &mut AnyConnection,
    policy: LeasePolicy,
) -> Result<(), CampaignError> {
    let mut position = cache.as_ref().map_or((0, 0), |cache| cache.position);
    let rows = loop {
        let query = sqlx::query_as(
            "SELECT revision, nonce, is_snapshot, CASE WHEN nonce = $2 THEN $3 ELSE changes END AS changes
             FROM scheduler_log WHERE revision >= $1 ORDER BY revision",
        );
        let query = query.bind(position.0).bind(position.1).bind(vec![0_u8]);
        let rows: Vec<LogRow> = query.fetch_all(&mut *connection).await?;
        match rows.first() {
            Some(first) if (first.revision, first.nonce) == position || first.is_snapshot == 1 => break rows,
            None if position.0 == 0 => break rows,
            _ if position.0 == 0 => {
                return Err(CampaignError::InconsistentLedger("its scheduler has no snapshot".into()));
            }
            // A restore has removed the cached row.
            _ => position = (0, 0),
        }
    };
    let mut updated =
        cache.take().filter(|cache| cache.position == position).unwrap_or_else(|| CachedScheduler::new(policy));
    for row in rows.iter().filter(|row| (row.revision, row.nonce) != position) {
        if row.is_snapshot == 1 {
            updated = CachedScheduler::new(policy);
        }
        updated.scheduler.apply_changes(&row.changes)?;
        updated.add_row(row);
    }
    updated.scheduler.set_policy(policy);
    updated.update_time = Instant::now();
    *cache = Some(updated);
    Ok(())
}

pub(super) async fn query_inactive_result_set(
    connection: &mut AnyConnection,
    id: ResultSetId,
) -> Result<Option<ResultSet>, CampaignError> {
    let query = sqlx::query_scalar::<_, Vec<u8>>("SELECT state FROM inactive_result_sets WHERE id = $1");
    Ok(query.bind(id.0).fetch_optional(connection).await?.as_deref().map(decode_record).transpose()?)
}

impl Ledger {
    /// Makes a new ledger continue with the scheduler of its predecessor, and pass its own to its successor.
    pub async fn set_handover(&self, handover: SchedulerHandover) {
        self.writer.lock().await.handover = handover;
    }

    /// Starts a transaction that uses the scheduler. A long log is replayed first, because PostgreSQL ends a
    /// transaction that is idle for 5 s, and other coordinators wait for its lock.
    pub(super) async fn begin_scheduler_write(&self) -> Result<WriteTransaction, CampaignError> {
        let mut writer = self.pause_writes().await;
        // The second update reads what the others have written during the first.
        for _ in 0..2 {
            let start_time = Instant::now();
            if writer.cache.as_ref().is_none_or(|cache| cache.update_time.elapsed() > MAX_CACHE_AGE) {
                writer.update_cache(&mut *self.pool.acquire().await?, self.policy).await?;
                writer.cache.as_mut().expect("the cache is current").update_time = start_time;
            }
        }
        self.begin_locked_write(writer).await
    }

    /// Calls `read` with the current scheduler, the ledger's time, and the result set `set_id` if that exists.
    pub(super) async fn read_scheduler<T>(
        &self,
        set_id: Option<ResultSetId>,
        read: impl FnOnce(&Scheduler, i64, Option<&ResultSet>) -> T,
    ) -> Result<T, CampaignError> {
        let (mut writer, mut connection) = (self.writer.lock().await, self.pool.acquire().await?);
        let sql = format!("SELECT {}", self.dialect.clock_ms_expression);
        let now_ms = sqlx::query_scalar(AssertSqlSafe(sql)).fetch_one(&mut *connection).await?;
        let mut inactive_set = None;
        // Another process can activate the result set between the two queries.
        for _ in 0..3 {
            writer.update_cache(&mut connection, self.policy).await?;
            let scheduler = &writer.cache.as_ref().expect("the cache is current").scheduler;
            let Some(id) = set_id.filter(|id| scheduler.get_result_set(*id).is_none()) else { break };
            inactive_set = query_inactive_result_set(&mut connection, id).await?;
            if inactive_set.is_some() {
                break;
            }
        }
        let scheduler = &mut writer.cache.as_mut().expect("the cache is current").scheduler;
        scheduler.set_time(now_ms);
        Ok(read(scheduler, now_ms, set_id.and_then(|id| scheduler.get_result_set(id)).or(inactive_set.as_ref())))
    }
}

impl WriteTransaction {
    /// Returns the scheduler at the time of this transaction. Unless that commits, the process discards it.
    pub(super) async fn load_scheduler(&mut self) -> Result<&mut Scheduler, CampaignError> {
        if self.cache.is_none() {
            self.writer.update_cache(&mut self.connection, self.policy).await?;
            self.cache = self.writer.cache.take();
            let now_ms = self.now_ms;
            self.get_scheduler().set_time(now_ms);
        }
        Ok(self.get_scheduler())
    }

    pub(super) fn get_scheduler(&mut self) -> &mut Scheduler {
        &mut self.cache.as_mut().expect("the transaction has loaded the scheduler").scheduler
    }

    /// Moves the result set `id` into the scheduler, if it is inactive. Returns whether it exists.
    pub(super) async fn activate_result_set(&mut self, id: ResultSetId) -> Result<bool, CampaignError> {
        if self.load_scheduler().await?.get_result_set(id).is_some() {
            return Ok(true);
        }
        let Some(result_set) = query_inactive_result_set(&mut self.connection, id).await? else { return Ok(false) };
        sqlx::query("DELETE FROM inactive_result_sets WHERE id = $1").bind(id.0).execute(&mut *self.connection).await?;
        self.get_scheduler().insert_result_set(id, result_set);
        Ok(true)
    }

    /// Returns an active or inactive result set.
    pub(super) async fn read_result_set(
        &mut self,
        id: ResultSetId,
    ) -> Result<Option<Cow<'_, ResultSet>>, CampaignError> {
        if self.load_scheduler().await?.get_result_set(id).is_some() {
            return Ok(self.get_scheduler().get_result_set(id).map(Cow::Borrowed));
        }
        Ok(query_inactive_result_set(&mut self.connection, id).await?.map(Cow::Owned))
    }

    /// Stores all that this transaction has changed in the scheduler.
    pub(super) async fn save_scheduler(&mut self) -> Result<(), CampaignError> {
        self.apply_effects().await?;
        self.save_totals().await?;
        self.save_campaign_states().await?;
        let mut inactive_sets = self.get_scheduler().take_inactive_result_sets();
        inactive_sets.retain(|(_, result_set)| !result_set.is_canary());
        self.merge_small_batches(&inactive_sets).await?;
        for (id, _) in inactive_sets.iter().filter(|(_, result_set)| result_set.options().has_trials()) {
            self.delete_trials(*id).await?;
        }
        let columns = "id, has_unconfirmed_failure, state";
        self.upsert_rows("inactive_result_sets", columns, 1, &inactive_sets, |query, (id, result_set)| {
            Ok(query.bind(id.0).bind(i64::from(result_set.has_unconfirmed_failure())).bind(encode_record(result_set)))
        })
        .await?;

        let cache = self.cache.as_mut().expect("the transaction has loaded the scheduler");
        let Some(mut changes) = cache.scheduler.take_changes() else { return Ok(()) };
        let max_log_bytes = MIN_LOG_BYTES.max(MAX_LOG_GROWTH_FACTOR * cache.snapshot_bytes);
        // An idle ledger keeps neither a log nor free pages, which would be most of a small one.
        let has_become_idle = !inactive_sets.is_empty() && cache.scheduler.list_result_sets().next().is_none();
        let is_snapshot = has_become_idle || cache.position.0 == 0 || cache.log_bytes + changes.len() > max_log_bytes;
        if is_snapshot {
            changes = cache.scheduler.take_snapshot();
            sqlx::query("DELETE FROM scheduler_log").execute(&mut *self.connection).await?;
        }
        let row =
            LogRow { revision: self.revision, nonce: create_random_id() | 1, is_snapshot: is_snapshot.into(), changes };
        cache.add_row(&row);
        let query = sqlx::query("INSERT INTO scheduler_log VALUES ($1, $2, $3, $4)").bind(row.revision).bind(row.nonce);
        query.bind(row.is_snapshot).bind(row.changes).execute(&mut *self.connection).await?;
        if has_become_idle {
            self.release_free_pages().await?;
        }
        Ok(())
    }
}
