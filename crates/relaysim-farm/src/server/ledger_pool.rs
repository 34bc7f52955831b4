//! A coordinator's connection to the ledger, which follows PostgreSQL's primary.

use crate::error::format_error;
use crate::ledger::HighWaterMark;
use crate::{FarmError, LeasePolicy, Ledger};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the time after which PostgreSQL ends the transaction of a paused coordinator.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Where a farm's ledger is.
#[derive(Clone)]
pub enum LedgerLocation {
    /// The file of a SQLite database, for one coordinator.
    Sqlite(PathBuf),
    /// The URLs of the servers of one PostgreSQL cluster. The coordinator uses whichever is the primary.
    Postgresql(Vec<String>),
}

impl LedgerLocation {
    /// Parses a PostgreSQL URL, which can list several hosts as in `postgres://user@a:5432,b:5432/database`.
    pub fn from_postgresql_url(url: &str) -> Result<Self, FarmError> {
        let Some(("postgres" | "postgresql", remainder)) = url.trim().split_once("://") else {
            return Err(FarmError::InvalidInput("the ledger URL must start with postgres://".into()));
        };
        let (authority, suffix) = remainder.split_at(remainder.find(['/', '?']).unwrap_or(remainder.len()));
        let (credentials, hosts) = authority.split_at(authority.rfind('@').map_or(0, |index| index + 1));
        Ok(Self::Postgresql(hosts.split(',').map(|host| format!("postgres://{credentials}{host}{suffix}")).collect()))
    }
}

pub(super) enum LedgerPool {
    Sqlite(Ledger),
    /// The cache has at most one entry, and makes concurrent requests share a connection attempt.
    Postgresql {
        urls: Vec<String>,
        policy: LeasePolicy,
        high_water_mark: HighWaterMark,
        primary: moka::future::Cache<(), Ledger>,
    },
}

impl LedgerPool {
    /// Connects to the ledger and migrates its schema.
    pub async fn connect(location: LedgerLocation, policy: LeasePolicy) -> Result<Self, FarmError> {
        match location {
            LedgerLocation::Sqlite(path) => Ok(Self::Sqlite(Ledger::open_sqlite(&path).await?.with_policy(policy))),
            LedgerLocation::Postgresql(urls) => {
                let high_water_mark = HighWaterMark::default();
                connect_primary(&urls, policy, &high_water_mark).await?.migrate_schema().await?.close().await;
                Ok(Self::Postgresql { urls, policy, high_water_mark, primary: moka::future::Cache::builder().build() })
            }
        }
    }

    /// Runs `operation` once, and returns its result when no failover can undo what it has read.
    pub async fn run_operation<T, F: Future<Output = Result<T, FarmError>>>(
        &self,
        operation: impl FnOnce(Ledger) -> F,
    ) -> Result<T, FarmError> {
        self.run_committing_operation(|ledger| async move {
            let result = operation(ledger.clone()).await;
            // A replaced primary lacks newer rows, and a client does not retry after `NotFound`.
            if let (Self::Postgresql { .. }, Ok(_) | Err(FarmError::NotFound(_))) = (self, &result) {
                ledger.wait_for_replication().await?;
            }
            result
        })
        .await
    }

    /// Runs an `operation` that ends with a commit. After a database error or a timeout, the next operation searches
    /// for the primary again.
    pub async fn run_committing_operation<T, F: Future<Output = Result<T, FarmError>>>(
        &self,
        operation: impl FnOnce(Ledger) -> F,
    ) -> Result<T, FarmError> {
        let (urls, policy, high_water_mark, primary) = match self {
            Self::Sqlite(ledger) => return operation(ledger.clone()).await,
            Self::Postgresql { urls, policy, high_water_mark, primary } => (urls, *policy, high_water_mark, primary),
        };
        let ledger = primary.try_get_with((), Box::pin(connect_primary(urls, policy, high_water_mark))).await;
        let ledger = ledger.map_err(|error| FarmError::Unavailable(error.to_string()))?;
        let result = timeout(OPERATION_TIMEOUT, operation(ledger)).await.unwrap_or_else(|_| {
            Err(FarmError::Unavailable(format!("the ledger did not respond within {OPERATION_TIMEOUT:?}")))
        });
        if let Err(FarmError::Database(_) | FarmError::Unavailable(_)) = result {
            primary.invalidate(&()).await;
        }
        result
    }
}

async fn connect_primary(
    urls: &[String],
    policy: LeasePolicy,
    high_water_mark: &HighWaterMark,
) -> Result<Ledger, FarmError> {
    let mut attempts = FuturesUnordered::new();
    for (url, host_number) in urls.iter().zip(1..) {
        let attempt = Ledger::connect_primary(url, high_water_mark.clone());
        attempts.push(async move { (host_number, timeout(CONNECT_TIMEOUT, attempt).await) });
    }
    let mut errors = Vec::new();
    // A URL can contain a password, so messages identify a host by its position.
    while let Some((host_number, result)) = attempts.next().await {
        match result {
            Ok(Ok(ledger)) => return Ok(ledger.with_policy(policy)),
            Ok(Err(error)) => errors.push(format!("host {host_number}: {}", format_error(&error))),
            Err(_) => errors.push(format!("host {host_number}: no response within {CONNECT_TIMEOUT:?}")),
        }
    }
    errors.sort();
    Err(FarmError::Unavailable(format!("no PostgreSQL primary is available: {}", errors.join("; "))))
}
