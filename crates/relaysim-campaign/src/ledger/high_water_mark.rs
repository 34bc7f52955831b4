//! Detects a ledger that lost confirmed commits, and would therefore decide seeds and assign IDs a second time.

use crate::CampaignError;
use sqlx::AnyConnection;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

/// The highest revision whose commit the database confirmed. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct HighWaterMark {
    revision: Arc<AtomicI64>,
    file: Option<Arc<RevisionFile>>,
}

/// Keeps the mark across restarts, when SQLite silently discards its write-ahead log from the first damaged frame.
/// Concurrent processes can write it out of order, so it is a lower bound.
#[derive(Debug)]
struct RevisionFile {
    path: PathBuf,
    file: File,
}

impl RevisionFile {
    /// Overwriting part of one sector is atomic, and succeeds on a full disk.
    fn write_revision(&self, revision: i64) -> io::Result<()> {
        self.file.write_all_at(format!("{revision:020}\n").as_bytes(), 0)?;
        self.file.sync_data()
    }
}

impl HighWaterMark {
    /// Opens the mark beside the SQLite database at `ledger_path`. Deleting the database resets it.
    pub(super) fn open_beside(ledger_path: &Path) -> Result<Self, CampaignError> {
        let mut path = ledger_path.to_owned();
        path.as_mut_os_string().push("-revision");
        let open_mark = || {
            let is_new = !ledger_path.try_exists()?;
            let mut file = File::options().read(true).write(true).create(true).truncate(is_new).open(&path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let file = RevisionFile { path: path.clone(), file };
            // A damaged mark says nothing about the ledger.
            let revision = (String::from_utf8_lossy(&bytes).trim().parse())
                .or_else(|_| file.file.set_len(0).and_then(|()| file.write_revision(0)).map(|()| 0))?;
            Ok(Self { revision: Arc::new(AtomicI64::new(revision)), file: Some(Arc::new(file)) })
        };
        open_mark().map_err(|source| CampaignError::File { path: path.clone(), source })
    }

    pub(super) async fn record_commit(&self, revision: i64) -> Result<(), CampaignError> {
        let previous_revision = self.revision.fetch_max(revision, Ordering::Relaxed);
        let Some(file) = self.file.clone().filter(|_| previous_revision < revision) else { return Ok(()) };
        tokio::task::spawn_blocking(move || {
            file.write_revision(revision).map_err(|source| CampaignError::File { path: file.path.clone(), source })
        })
        .await?
    }

    /// Call it before the query whose result is checked: a later value could include a concurrent commit.
    pub(super) fn get_revision(&self) -> i64 {
        self.revision.load(Ordering::Relaxed)
    }

    /// Fails if the ledger's revision is lower than the mark.
    pub(super) async fn check_ledger(&self, connection: &mut AnyConnection) -> sqlx::Result<()> {
        // Before the first commit, the table may not exist.
        if self.get_revision() > 0 {
            self.read_checked_revision(connection).await?;
        }
        Ok(())
    }

    pub(super) async fn read_checked_revision(&self, connection: &mut AnyConnection) -> sqlx::Result<i64> {
        let confirmed_revision = self.get_revision();
        let revision = sqlx::query_scalar("SELECT revision FROM ledger").fetch_one(connection).await?;
        self.check_revision(revision, confirmed_revision).map(|()| revision)
    }

    pub(super) fn check_revision(&self, revision: i64, confirmed_revision: i64) -> sqlx::Result<()> {
        if revision >= confirmed_revision {
            return Ok(());
        }
        let action = match &self.file {
            Some(file) => format!("delete {} and start again", file.path.display()),
            None => "restart the coordinators".into(),
        };
        let message = format!(
            "the ledger has revision {revision}, but revision {confirmed_revision} was confirmed; \
             restore the newer data, or {action} to accept the loss"
        );
        Err(sqlx::Error::Configuration(message.into()))
    }
}
