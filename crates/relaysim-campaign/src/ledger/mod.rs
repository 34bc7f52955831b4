//! The durable record of campaigns, leases and verdicts, in SQL that SQLite and PostgreSQL share.
//!
//! The policy is that of `relaysim-scheduler`. Invariants:
//! - Write transactions are serialized and numbered by the ledger's revision, which is also the order in which
//!   verdicts are read.
//! - A transaction commits the scheduler's changes together with its batches, mismatches and totals.
//! - A result set's state is either in the scheduler or in `inactive_result_sets`.
//! - Only the database's clock expires a lease.

mod batches;
mod campaigns;
mod canary;
mod commit;
mod diagnoses;
mod driver;
mod exchange;
mod high_water_mark;
mod history;
mod import;
mod lookup;
mod merging;
mod mismatches;
mod objects;
mod overlap;
mod rechecks;
mod resumption;
mod retention;
mod scheduler_log;
mod sql;
mod status;
mod totals;
mod trials;

pub use batches::{VerdictCursor, VerdictSelection};
pub use campaigns::SubmissionResponse;
pub use exchange::{ExchangeCommit, ObsoleteBundle};
pub use high_water_mark::HighWaterMark;
pub use history::CampaignHistory;
pub use retention::{Removal, RetentionPolicy};
pub use scheduler_log::SchedulerHandover;
pub use status::{CampaignProgress, CampaignStatus};

use crate::{CampaignError, CampaignId, ResultSetId};
use exchange::DeferredHeartbeats;
use high_water_mark::CommitId;
use relaysim_scheduler::{Execution, LeasePolicy};
use scheduler_log::CachedScheduler;
use sqlx::any::AnyPoolOptions;
use sqlx::migrate::{Migration, MigrationType, Migrator};
use sqlx::sqlite::{SqliteAutoVacuum, SqliteConnectOptions, SqliteConnection};
use sqlx::{Any, AnyConnection, AnyPool, AssertSqlSafe, Connection, Executor, SqlSafeStr, Transaction};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, OwnedMutexGuard};
use totals::CampaignTotals;

/// The schema's versions, from 1.
const MIGRATIONS: [(&str, &str); 12] = [
    ("create ledger", include_str!("../../migrations/0001_create_ledger.sql")),
    ("add farm", include_str!("../../migrations/0002_add_farm.sql")),
    ("add mismatches", include_str!("../../migrations/0003_add_mismatches.sql")),
    ("add run limits and objects", include_str!("../../migrations/0004_add_run_limits_and_objects.sql")),
    ("add executions", include_str!("../../migrations/0005_add_executions.sql")),
    ("add epochs", include_str!("../../migrations/0006_add_epochs.sql")),
    ("add pruned submissions", include_str!("../../migrations/0007_add_pruned_submissions.sql")),
    ("add audited workers", include_str!("../../migrations/0008_add_audited_workers.sql")),
    ("store batches", include_str!("../../migrations/0009_store_batches.sql")),
    ("add diagnoses", include_str!("../../migrations/0010_add_diagnoses.sql")),
    ("add partial totals", include_str!("../../migrations/0011_add_partial_totals.sql")),
    ("add seed blocks", include_str!("../../migrations/0012_add_seed_blocks.sql")),
];

const LOCK_NOTICE_DELAY: Duration = Duration::from_secs(3);

/// All that differs between the databases.
#[derive(Debug)]
struct Dialect {
    connection_settings: &'static str,
    clock_ms_expression: &'static str,
    /// Tests whether the preceding value is a string in the JSON array `$1`.
    text_membership_test: &'static str,
    /// The same for an integer.
    id_membership_test: &'static str,
    /// Returns a given number of free pages to the file system.
    vacuum_pragma: Option<&'static str>,
}

const SQLITE: Dialect = Dialect {
    connection_settings: "PRAGMA busy_timeout = 600000; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL",
    clock_ms_expression: "CAST(unixepoch('subsec') * 1000 AS BIGINT)",
    text_membership_test: "IN (SELECT value FROM json_each($1))",
    id_membership_test: "IN (SELECT value FROM json_each($1))",
    vacuum_pragma: Some("PRAGMA incremental_vacuum"),
};

const POSTGRESQL: Dialect = Dialect {
    // A paused or partitioned client must not keep the lock on the revision. A standby can lack commits.
    // At a stricter isolation level, a transaction that waited for that lock would fail.
    connection_settings: "SET idle_in_transaction_session_timeout = '5s'; SET tcp_user_timeout = '10s';
        SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; SET lock_timeout = '14s';
        SET synchronous_commit = on; SET client_min_messages = warning;
        SET default_transaction_isolation = 'read committed';
        DO $$ BEGIN IF pg_is_in_recovery() THEN RAISE 'the server is a standby'; END IF;
        IF current_setting('server_encoding') NOT IN ('UTF8', 'SQL_ASCII') THEN
            RAISE 'the database has the encoding %, expected UTF8', current_setting('server_encoding');
        END IF; END $$",
    clock_ms_expression: "CAST(EXTRACT(EPOCH FROM clock_timestamp()) * 1000 AS BIGINT)",
    text_membership_test: "= ANY (ARRAY(SELECT json_array_elements_text(CAST($1 AS JSON))))",
    id_membership_test: "= ANY (ARRAY(SELECT CAST(json_array_elements_text(CAST($1 AS JSON)) AS BIGINT)))",
    vacuum_pragma: None,
};

/// What the write transactions of one process share.
#[derive(Debug, Default)]
pub(crate) struct Writer {
    /// The epoch of the last write, if that was confirmed.
    epoch_id: Option<i64>,
    cache: Option<CachedScheduler>,
    handover: SchedulerHandover,
    heartbeats: DeferredHeartbeats,
    unmerged_rows: BTreeMap<ResultSetId, merging::UnmergedRows>,
    merge_budget: merging::MergeBudget,
}

/// A connection pool to a ledger. Any number of processes can use one ledger.
#[derive(Clone, Debug)]
pub struct Ledger {
    pool: AnyPool,
    /// Queues this process's writers in order. SQLite's busy handler polls, so it can starve one.
    writer: Arc<Mutex<Writer>>,
    high_water_mark: HighWaterMark,

    dialect: &'static Dialect,
    policy: LeasePolicy,
}

/// The only write transaction in progress.
struct WriteTransaction {
    connection: Transaction<'static, Any>,
    revision: i64,
    now_ms: i64,
    dialect: &'static Dialect,
    policy: LeasePolicy,
    high_water_mark: HighWaterMark,
    epoch_id: i64,
    writer: OwnedMutexGuard<Writer>,
    /// The scheduler, once this transaction uses it. It returns to `writer` at the commit.
    cache: Option<CachedScheduler>,
    added_totals: BTreeMap<CampaignId, CampaignTotals>,
    obsolete_executions: Vec<Execution>,
}

impl Ledger {
    /// The default limit on a process's connections. Those of four coordinators fit in PgBouncer's default pool.
    pub const DEFAULT_CONNECTION_COUNT: u32 = 5;

    /// Opens or creates the SQLite ledger at `path`. Two processes must not create it concurrently.
    pub async fn open_sqlite(path: &Path) -> Result<Self, CampaignError> {
        let high_water_mark = HighWaterMark::open_beside(path)?;
        let encoded_path =
            percent_encoding::percent_encode(path.as_os_str().as_encoded_bytes(), percent_encoding::NON_ALPHANUMERIC);
        let url = format!("sqlite:{encoded_path}?mode=rwc");
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            // This setting is possible only before the first page is written.
            let options = url.parse::<SqliteConnectOptions>()?.auto_vacuum(SqliteAutoVacuum::Incremental);
            SqliteConnection::connect_with(&options).await?.close().await?;
        }
        Self::connect_database(&url, &SQLITE, Self::DEFAULT_CONNECTION_COUNT, high_water_mark)
            .await?
            .migrate_schema()
            .await
    }

    /// Connects to the PostgreSQL database at `url`, and creates the ledger's tables if they are missing.
    pub async fn connect_postgresql(url: &str) -> Result<Self, CampaignError> {
        Self::connect_primary(url, Self::DEFAULT_CONNECTION_COUNT, HighWaterMark::default())
            .await?
            .migrate_schema()
            .await
    }

    /// Fails if the PostgreSQL server at `url` is a standby, or its ledger is older than `high_water_mark`.
    pub async fn connect_primary(
        url: &str,
        max_connection_count: u32,
        high_water_mark: HighWaterMark,
    ) -> Result<Self, CampaignError> {
        let ledger = Self::connect_database(url, &POSTGRESQL, max_connection_count, high_water_mark).await?;
        commit::check_warning_capture(&ledger.pool).await?;
        commit::check_replication_progress(&ledger.pool).await?;
        Ok(ledger)
    }

    async fn connect_database(
        url: &str,
        dialect: &'static Dialect,
        max_connection_count: u32,
        high_water_mark: HighWaterMark,
    ) -> Result<Self, CampaignError> {
        driver::install_drivers();
        // The pool retries a failed connection and then reports only its own timeout, without the cause.
        let mut connection = AnyConnection::connect(url).await?;
        prepare_connection(&mut connection, dialect, high_water_mark.clone()).await?;
        connection.close().await?;
        let pool_mark = high_water_mark.clone();
        let pool = AnyPoolOptions::new()
            .max_connections(max_connection_count)
            .after_connect(move |connection, _| Box::pin(prepare_connection(connection, dialect, pool_mark.clone())))
            .connect(url)
            .await?;
        Ok(Self { pool, writer: Arc::default(), high_water_mark, dialect, policy: LeasePolicy::default() })
    }

    /// Fails if no coordinator has created a ledger in this PostgreSQL database.
    pub async fn check_existence(&self) -> Result<(), CampaignError> {
        let row = sqlx::query("SELECT 1 WHERE to_regclass('ledger') IS NOT NULL").fetch_optional(&self.pool).await?;
        row.map(drop).ok_or_else(|| CampaignError::InvalidInput("the database of --ledger-url has no ledger".into()))
    }

    /// Brings the schema to this release's version.
    pub async fn migrate_schema(self) -> Result<Self, CampaignError> {
        let migrations = (1..).zip(MIGRATIONS).map(|(version, (description, sql))| {
            Migration::new(version, description.into(), MigrationType::Simple, sql.into_sql_str(), false)
        });
        Migrator::with_migrations(migrations.collect()).run(&self.pool).await?;
        self.import_old_tables().await?;
        Ok(self)
    }

    /// Returns once PostgreSQL's synchronous standby has every commit that is visible now.
    ///
    /// After crash recovery, a primary shows commits that still waited for the standby, and that a failover discards.
    /// This transaction follows them in the write-ahead log and takes no lock.
    pub async fn wait_for_replication(&self) -> Result<(), CampaignError> {
        let statement = "BEGIN; DO $$ BEGIN PERFORM pg_logical_emit_message(true, 'relaysim', ''); END $$";
        let mut transaction = self.pool.begin_with(statement).await?;
        let commit_id = self.high_water_mark.read_checked_commit_id(&mut transaction).await?;
        commit::commit_transaction(transaction).await?;
        self.high_water_mark.record_commit(commit_id).await
    }

    /// Fails if the ledger lacks a confirmed commit, as after a restore.
    pub async fn check_revision(&self) -> Result<(), CampaignError> {
        Ok(self.high_water_mark.check_ledger(&mut *self.pool.acquire().await?).await?)
    }

    /// Fails if the database refuses writes. It changes nothing.
    pub async fn check_write_access(&self) -> Result<(), CampaignError> {
        sqlx::query("UPDATE ledger SET revision = 0 WHERE FALSE").execute(&self.pool).await?;
        Ok(())
    }

    /// Replaces the default policy.
    pub fn with_policy(self, policy: LeasePolicy) -> Self {
        Self { policy, ..self }
    }

    /// Closes the connections of this ledger and its clones. SQLite then merges its write-ahead log.
    pub async fn close(&self) {
        self.pool.close().await;
    }

    /// Closes a SQLite ledger that no other process writes, after moving every commit into its main file.
    pub async fn merge_log_and_close(&self) -> Result<(), CampaignError> {
        let _write_guard = self.pause_writes().await;
        while sqlx::query_scalar::<_, i64>("PRAGMA wal_checkpoint(TRUNCATE)").fetch_one(&self.pool).await? != 0 {
            // Another connection is running a checkpoint.
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.close().await;
        Ok(())
    }

    /// Waits for this process's write transaction, and starts no other while the result is held.
    pub(crate) async fn pause_writes(&self) -> OwnedMutexGuard<Writer> {
        self.writer.clone().lock_owned().await
    }

    async fn begin_write(&self) -> Result<WriteTransaction, CampaignError> {
        self.begin_locked_write(self.pause_writes().await).await
    }

    async fn begin_locked_write(&self, mut writer: OwnedMutexGuard<Writer>) -> Result<WriteTransaction, CampaignError> {
        let mut connection = self.pool.begin().await?;
        // Another process can see an unconfirmed commit, whose loss this one would not notice.
        let epoch_id = writer.epoch_id.take().unwrap_or_else(create_random_id);
        let mark = self.high_water_mark.get_commit_id();
        let sql = format!(
            "UPDATE ledger SET revision = revision + 1, epoch_id = $1 RETURNING revision, {}, {}",
            self.dialect.clock_ms_expression,
            mark.format_revision_query("revision - 1")
        );
        let update = sqlx::query_as(AssertSqlSafe(sql)).bind(epoch_id).fetch_one(&mut *connection);
        let (revision, now_ms, found_revision): (i64, i64, i64) = report_long_wait(update).await?;
        self.high_water_mark.check_revision(found_revision, mark.revision)?;
        let query = sqlx::query("INSERT INTO epochs VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET last_revision = $2");
        query.bind(epoch_id).bind(revision).execute(&mut *connection).await?;
        let high_water_mark = self.high_water_mark.clone();
        Ok(WriteTransaction {
            connection,
            revision,
            now_ms,
            dialect: self.dialect,
            policy: self.policy,
            high_water_mark,
            epoch_id,
            writer,
            cache: None,
            added_totals: BTreeMap::new(),
            obsolete_executions: Vec::new(),
        })
    }
}

fn create_random_id() -> i64 {
    (uuid::Uuid::new_v4().as_u64_pair().1 >> 1) as i64
}

/// SQLite cannot take the lock from a process that was stopped, so only the user can end the wait.
async fn report_long_wait<T>(locking_statement: impl Future<Output = T>) -> T {
    let mut statement = std::pin::pin!(locking_statement);
    if let Ok(result) = tokio::time::timeout(LOCK_NOTICE_DELAY, &mut statement).await {
        return result;
    }
    tracing::warn!("waiting for another process that writes to the ledger; if it is stopped, continue or end it");
    statement.await
}

async fn prepare_connection(
    connection: &mut AnyConnection,
    dialect: &Dialect,
    high_water_mark: HighWaterMark,
) -> sqlx::Result<()> {
    connection.execute(dialect.connection_settings).await?;
    high_water_mark.check_ledger(connection).await
}

impl WriteTransaction {
    async fn rollback(self) -> Result<(), CampaignError> {
        Ok(self.connection.rollback().await?)
    }

    async fn commit(mut self) -> Result<(), CampaignError> {
        if self.cache.is_some() {
            self.save_scheduler().await?;
        }
        commit::commit_transaction(self.connection).await?;
        self.writer.epoch_id = Some(self.epoch_id);
        self.writer.cache = self.cache.or(self.writer.cache.take());
        self.high_water_mark.record_commit(CommitId { revision: self.revision, epoch_id: self.epoch_id }).await
    }
}
