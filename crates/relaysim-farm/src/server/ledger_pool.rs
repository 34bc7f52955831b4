//! A coordinator's connection to the ledger, which follows PostgreSQL's primary.

use super::ledger_url::split_ledger_url;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use relaysim_campaign::HighWaterMark;
use relaysim_campaign::format_error;
use relaysim_campaign::{CampaignError, LeasePolicy, Ledger, SchedulerHandover};
use sqlx::{AnyConnection, Connection};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Less than the time after which `farm up` kills a stopping coordinator.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(9);
/// Exceeds the time after which PostgreSQL ends the transaction of a paused coordinator.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(15);
/// A load balancer sends no write to a coordinator that fails `/health`, so an error must expire.
const STORAGE_ERROR_LIFETIME: Duration = Duration::from_secs(10);
/// PostgreSQL's `disk_full` and `io_error`.
const STORAGE_ERROR_CODES: [&str; 2] = ["53100", "58030"];
/// How often the primary is probed while an operation is pending.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for SQLite's write-ahead log and a checkpoint. A prune must commit before it can delete an object.
const RESERVE_BYTES: usize = 16 << 20;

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
    Sqlite {
        ledger: Ledger,
        reserve_path: PathBuf,
    },
    /// The cache has at most one entry, with the host's index, and makes concurrent requests share a connection attempt.
    Postgresql {
        cluster: Box<Cluster>,
        primary: moka::future::Cache<(), (usize, Ledger)>,
    },
}

pub(super) struct Cluster {
    urls: Vec<String>,
    max_connection_count: u32,
    policy: LeasePolicy,
    high_water_mark: HighWaterMark,
    handover: SchedulerHandover,
    last_storage_error: moka::future::Cache<(), String>,
    /// Whether the host with each index is reachable. Concurrent operations share a probe.
    probes: moka::future::Cache<usize, bool>,
}

impl LedgerPool {
    /// Connects to the ledger and migrates its schema. Unless it `can_create` one, a PostgreSQL ledger must exist.
    pub async fn connect(
        location: LedgerLocation,
        policy: LeasePolicy,
        can_create: bool,
    ) -> Result<Self, CampaignError> {
        match location {
            LedgerLocation::Sqlite(path) if is_truncated(&path) => {
                let message = format!("{} is empty; restore it, or delete it to start a new farm", path.display());
                Err(CampaignError::InconsistentLedger(message))
            }
            LedgerLocation::Sqlite(path) => {
                let ledger = Ledger::open_sqlite(&path).await?.with_policy(policy);
                let pool = Self::Sqlite { ledger, reserve_path: path.with_extension("reserve") };
                pool.fill_reserve().await;
                Ok(pool)
            }
            LedgerLocation::Postgresql { urls, max_connection_count } => {
                let cluster = Cluster {
                    urls,
                    max_connection_count,
                    policy,
                    high_water_mark: HighWaterMark::default(),
                    handover: SchedulerHandover::default(),
                    last_storage_error: moka::future::Cache::builder().time_to_live(STORAGE_ERROR_LIFETIME).build(),
                    probes: moka::future::Cache::builder().time_to_live(PROBE_INTERVAL).build(),
                };
                let (_, ledger) = connect_primary(&cluster).await?;
                if !can_create {
                    ledger.check_existence().await?;
                }
                ledger.migrate_schema().await?.close().await;
                Ok(Self::Postgresql { cluster: cluster.into(), primary: moka::future::Cache::builder().build() })
            }
        }
    }

    /// Makes the main file of a SQLite ledger complete. Later operations on that ledger fail.
    pub async fn close(&self) -> Result<(), CampaignError> {
        let Self::Sqlite { ledger, .. } = self else { return Ok(()) };
        timeout(CLOSE_TIMEOUT, ledger.merge_log_and_close()).await.map_err(|_| {
            CampaignError::Unavailable(format!(
                "the ledger's write-ahead log was not merged within {CLOSE_TIMEOUT:?}; keep its -wal file"
            ))
        })?
    }

    /// Reserves space for the next prune of a SQLite ledger, if the disk has it.
    pub async fn fill_reserve(&self) {
        if let Self::Sqlite { reserve_path, .. } = self
            && tokio::fs::write(reserve_path, vec![0; RESERVE_BYTES]).await.is_err()
        {
            self.release_reserve().await;
        }
    }

    pub async fn release_reserve(&self) {
        if let Self::Sqlite { reserve_path, .. } = self {
            // An earlier step of the prune may have removed it.
            let _ = tokio::fs::remove_file(reserve_path).await;
        }
    }

    pub fn get_max_connection_count(&self) -> u32 {
        match self {
            Self::Sqlite { .. } => Ledger::DEFAULT_CONNECTION_COUNT,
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
            // A replaced primary lacks newer rows, and a client does not retry after these errors.
            if let Ok(_) | Err(CampaignError::NotFound(_) | CampaignError::InconsistentLedger(_)) = &result {
                match self {
                    Self::Sqlite { .. } => ledger.check_revision().await?,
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
            Self::Sqlite { ledger, .. } => return operation(ledger.clone()).await,
            Self::Postgresql { cluster, primary } => (cluster, primary),
        };
        let ledger = primary.try_get_with((), Box::pin(connect_primary(cluster))).await;
        let (host_index, ledger) = ledger.map_err(|error| CampaignError::Unavailable(error.to_string()))?;
        let duration = OPERATION_TIMEOUT + transfer_time;
        let result = tokio::select! {
            result = timeout(duration, operation(ledger)) => result.unwrap_or_else(|_| {
                Err(CampaignError::Unavailable(format!("the ledger did not respond within {duration:?}")))
            }),
            // A large transfer can delay the probe on a slow link.
            () = Box::pin(wait_until_unreachable(cluster, host_index)), if transfer_time.is_zero() => {
                Err(CampaignError::Unavailable("the ledger's primary accepts no connection".into()))
            }
        };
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

/// SQLite treats a truncated file as a new database. That is right only if the first start ended before it wrote a page.
fn is_truncated(path: &Path) -> bool {
    let get_sibling = |suffix: &str| PathBuf::from([path.as_os_str(), suffix.as_ref()].join("".as_ref()));
    let has_no_commit =
        std::fs::read_to_string(get_sibling("-revision")).is_ok_and(|text| text.trim().parse() == Ok(0));
    path.metadata().is_ok_and(|metadata| metadata.len() == 0) && (!has_no_commit || get_sibling("-wal").exists())
}

/// Without this, each coordinator in turn would spend [`OPERATION_TIMEOUT`] on a dead primary.
async fn wait_until_unreachable(cluster: &Cluster, host_index: usize) {
    let probe_host = || async {
        let attempt = async { AnyConnection::connect(&cluster.urls[host_index]).await?.close().await };
        !matches!(timeout(CONNECT_TIMEOUT, attempt).await, Err(_) | Ok(Err(sqlx::Error::Io(_))))
    };
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        if !cluster.probes.get_with(host_index, probe_host()).await {
            return;
        }
    }
}

async fn connect_primary(cluster: &Cluster) -> Result<(usize, Ledger), CampaignError> {
    let mut attempts = FuturesUnordered::new();
    for (url, host_number) in cluster.urls.iter().zip(1..) {
        let attempt = Ledger::connect_primary(url, cluster.max_connection_count, cluster.high_water_mark.clone());
        attempts.push(async move { (host_number, timeout(CONNECT_TIMEOUT, attempt).await) });
    }
    let mut errors = Vec::new();
    // A URL can contain a password, so messages identify a host by its position.
    while let Some((host_number, result)) = attempts.next().await {
        match result {
            Ok(Ok(ledger)) => {
                ledger.set_handover(cluster.handover.clone()).await;
                return Ok((host_number - 1, ledger.with_policy(cluster.policy)));
            }
            Ok(Err(error)) => errors.push(format!("host {host_number}: {}", format_error(&error))),
            Err(_) => errors.push(format!("host {host_number}: no response within {CONNECT_TIMEOUT:?}")),
        }
    }
    errors.sort();
    Err(CampaignError::Unavailable(format!("no PostgreSQL primary is available: {}", errors.join("; "))))
}
