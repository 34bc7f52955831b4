//! A coordinator's connection to the ledger, which follows PostgreSQL's primary.

use super::ledger_url::split_ledger_url;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use relaysim_campaign::HighWaterMark;
use relaysim_campaign::format_error;
use relaysim_campaign::{CampaignError, LeasePolicy, Ledger};
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the time after which PostgreSQL ends the transaction of a paused coordinator.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(15);
/// A load balancer sends no write to a coordinator that fails `/health`, so an error must expire.
const STORAGE_ERROR_LIFETIME: Duration = Duration::from_secs(10);
/// PostgreSQL's `disk_full` and `io_error`.
const STORAGE_ERROR_CODES: [&str; 2] = ["53100", "58030"];

/// Where a farm's ledger is.
#[derive(Clone)]
pub enum LedgerLocation {
    /// The file of a SQLite database, for one coordinator.
    Sqlite(PathBuf),
    /// One PostgreSQL cluster.
    Postgresql {
        /// The URL of each server. The coordinator uses whichever is the primary.
        urls: Vec<String>,
        /// The limit on this process's connections.
        max_connection_count: u32,
    },
}

impl LedgerLocation {
    /// Parses a PostgreSQL URL, which can list several hosts as in `postgres://user@a:5432,b:5432/database`.
    pub fn from_postgresql_url(url: &str, max_connection_count: u32) -> Result<Self, CampaignError> {
        Ok(Self::Postgresql { urls: split_ledger_url(url, |name| std::env::var(name).ok())?, max_connection_count })
    }
}

pub(super) enum LedgerPool {
    Sqlite(Ledger),
    /// The cache has at most one entry, and makes concurrent requests share a connection attempt.
    Postgresql {
        cluster: Cluster,
        primary: moka::future::Cache<(), Ledger>,
    },
}

pub(super) struct Cluster {
    urls: Vec<String>,
    max_connection_count: u32,
    policy: LeasePolicy,
    high_water_mark: HighWaterMark,
    last_storage_error: moka::future::Cache<(), String>,
}

impl LedgerPool {
    /// Connects to the ledger and migrates its schema.
    pub async fn connect(location: LedgerLocation, policy: LeasePolicy) -> Result<Self, CampaignError> {
        match location {
            // SQLite treats a truncated file as a new database.
            LedgerLocation::Sqlite(path) if path.metadata().is_ok_and(|metadata| metadata.len() == 0) => {
                let message = format!("{} is empty; restore it, or delete it to start a new farm", path.display());
                Err(CampaignError::InconsistentLedger(message))
            }
            LedgerLocation::Sqlite(path) => Ok(Self::Sqlite(Ledger::open_sqlite(&path).await?.with_policy(policy))),
            LedgerLocation::Postgresql { urls, max_connection_count } => {
                let cluster = Cluster {
                    urls,
                    max_connection_count,
                    policy,
                    high_water_mark: HighWaterMark::default(),
                    last_storage_error: moka::future::Cache::builder().time_to_live(STORAGE_ERROR_LIFETIME).build(),
                };
                connect_primary(&cluster).await?.migrate_schema().await?.close().await;
                Ok(Self::Postgresql { cluster, primary: moka::future::Cache::builder().build() })
            }
        }
    }

    pub fn get_max_connection_count(&self) -> u32 {
        match self {
            Self::Sqlite(_) => Ledger::DEFAULT_CONNECTION_COUNT,
            Self::Postgresql { cluster, .. } => cluster.max_connection_count,
        }
    }

    /// Fails if PostgreSQL has recently reported a full or failing disk. A small write can succeed on a full one.
    pub async fn check_storage(&self) -> Result<(), CampaignError> {
        if let Self::Postgresql { cluster, .. } = self
            && let Some(message) = cluster.last_storage_error.get(&()).await
        {
            return Err(CampaignError::Unavailable(format!("a recent ledger operation failed: {message}")));
        }
        Ok(())
    }

    /// Runs `operation` once, and returns its result when no failover can undo what it has read.
    pub async fn run_operation<T, F: Future<Output = Result<T, CampaignError>>>(
        &self,
        operation: impl FnOnce(Ledger) -> F,
    ) -> Result<T, CampaignError> {
        self.run_committing_operation(|ledger| async move {
            let result = operation(ledger.clone()).await;
            // A replaced primary lacks newer rows, and a client does not retry after `NotFound`.
            if let Ok(_) | Err(CampaignError::NotFound(_)) = &result {
                match self {
                    Self::Sqlite(_) => ledger.check_revision().await?,
                    Self::Postgresql { .. } => ledger.wait_for_replication().await?,
                }
            }
            result
        })
        .await
    }

    /// Runs an `operation` that ends with a commit.
    pub async fn run_committing_operation<T, F: Future<Output = Result<T, CampaignError>>>(
        &self,
        operation: impl FnOnce(Ledger) -> F,
    ) -> Result<T, CampaignError> {
        self.run_on_primary(Duration::ZERO, operation).await
    }

    /// Runs `operation` with a timeout that `transfer_time` extends. After a database error or a timeout, the next
    /// operation searches for the primary again.
    pub async fn run_on_primary<T, F: Future<Output = Result<T, CampaignError>>>(
        &self,
        transfer_time: Duration,
        operation: impl FnOnce(Ledger) -> F,
    ) -> Result<T, CampaignError> {
        let (cluster, primary) = match self {
            Self::Sqlite(ledger) => return operation(ledger.clone()).await,
            Self::Postgresql { cluster, primary } => (cluster, primary),
        };
        let ledger = primary.try_get_with((), Box::pin(connect_primary(cluster))).await;
        let ledger = ledger.map_err(|error| CampaignError::Unavailable(error.to_string()))?;
        let duration = OPERATION_TIMEOUT + transfer_time;
        let result = timeout(duration, operation(ledger)).await.unwrap_or_else(|_| {
            Err(CampaignError::Unavailable(format!("the ledger did not respond within {duration:?}")))
        });
        if let Err(CampaignError::Database(error)) = &result
            && let Some(code) = error.as_database_error().and_then(|error| error.code())
            && STORAGE_ERROR_CODES.contains(&&*code)
        {
            cluster.last_storage_error.insert((), error.to_string()).await;
        }
        if let Err(CampaignError::Database(_) | CampaignError::Unavailable(_)) = result {
            primary.invalidate(&()).await;
        }
        result
    }
}

async fn connect_primary(cluster: &Cluster) -> Result<Ledger, CampaignError> {
    let mut attempts = FuturesUnordered::new();
    for (url, host_number) in cluster.urls.iter().zip(1..) {
        let attempt = Ledger::connect_primary(url, cluster.max_connection_count, cluster.high_water_mark.clone());
        attempts.push(async move { (host_number, timeout(CONNECT_TIMEOUT, attempt).await) });
    }
    let mut errors = Vec::new();
    // A URL can contain a password, so messages identify a host by its position.
    while let Some((host_number, result)) = attempts.next().await {
        match result {
            Ok(Ok(ledger)) => return Ok(ledger.with_policy(cluster.policy)),
            Ok(Err(error)) => errors.push(format!("host {host_number}: {}", format_error(&error))),
            Err(_) => errors.push(format!("host {host_number}: no response within {CONNECT_TIMEOUT:?}")),
        }
    }
    errors.sort();
    // sqlx's driver for both databases has no option to omit this parameter.
    if errors.iter().any(|error| error.contains("extra_float_digits")) {
        errors.push("set `ignore_startup_parameters = extra_float_digits` in pgbouncer.ini".into());
    }
    Err(CampaignError::Unavailable(format!("no PostgreSQL primary is available: {}", errors.join("; "))))
}
