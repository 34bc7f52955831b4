//! Detects a ledger that lost confirmed commits, and would therefore decide seeds and assign IDs a second time.

use crate::CampaignError;
use sqlx::{AnyConnection, AssertSqlSafe};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

/// Identifies a commit. After a restore, other commits get the same revisions, but in other epochs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CommitId {
    pub revision: i64,
    /// 0 if it is unknown.
    pub epoch_id: i64,
}

impl CommitId {
    /// Returns an SQL expression that is at least `self.revision` if the ledger contains this commit.
    /// `revision_expression` gives the ledger's last committed revision.
    pub fn format_revision_query(&self, revision_expression: &str) -> String {
        match self.epoch_id {
            0 => revision_expression.to_owned(),
            id => format!("COALESCE((SELECT last_revision FROM epochs WHERE id = {id}), 0)"),
        }
    }
}

/// The last commit that the database confirmed. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct HighWaterMark {
    commit_id: Arc<Mutex<CommitId>>,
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
            Ok(Self { commit_id: Arc::new(CommitId { revision, epoch_id: 0 }.into()), file: Some(Arc::new(file)) })
        };
        open_mark().map_err(|source| CampaignError::File { path: path.clone(), source })
    }

    fn lock_commit_id(&self) -> MutexGuard<'_, CommitId> {
        self.commit_id.lock().expect("no holder of the lock panics")
    }

    pub(super) async fn record_commit(&self, id @ CommitId { revision, .. }: CommitId) -> Result<(), CampaignError> {
        let previous_revision = match &mut *self.lock_commit_id() {
            mark if mark.revision < revision => std::mem::replace(mark, id).revision,
            mark => mark.revision,
        };
        let Some(file) = self.file.clone().filter(|_| previous_revision < revision) else { return Ok(()) };
        tokio::task::spawn_blocking(move || {
            file.write_revision(revision).map_err(|source| CampaignError::File { path: file.path.clone(), source })
        })
        .await?
    }

    /// Call it before the query whose result is checked: a later value could include a concurrent commit.
    pub(super) fn get_commit_id(&self) -> CommitId {
        *self.lock_commit_id()
    }

    /// Fails if the ledger lacks the marked commit.
    pub(super) async fn check_ledger(&self, connection: &mut AnyConnection) -> sqlx::Result<()> {
        let mark = self.get_commit_id();
        // Before the first commit, the table may not exist.
        if mark.revision == 0 {
            return Ok(());
        }
        let sql = format!("SELECT {} FROM ledger", mark.format_revision_query("revision"));
        self.check_revision(sqlx::query_scalar(AssertSqlSafe(sql)).fetch_one(connection).await?, mark.revision)
    }

    /// Like [`Self::check_ledger`] for a migrated ledger, and returns its last commit.
    pub(super) async fn read_checked_commit_id(&self, connection: &mut AnyConnection) -> sqlx::Result<CommitId> {
        let mark = self.get_commit_id();
        // A process of an earlier release advances the revision, but not its epoch.
        let epoch_query = "COALESCE((SELECT id FROM epochs WHERE id = epoch_id AND last_revision = revision), 0)";
        let sql = format!("SELECT revision, {epoch_query}, {} FROM ledger", mark.format_revision_query("revision"));
        let (revision, epoch_id, found_revision) = sqlx::query_as(AssertSqlSafe(sql)).fetch_one(connection).await?;
        self.check_revision(found_revision, mark.revision).map(|()| CommitId { revision, epoch_id })
    }

    pub(super) fn check_revision(&self, found_revision: i64, confirmed_revision: i64) -> sqlx::Result<()> {
        if found_revision >= confirmed_revision {
            return Ok(());
        }
        let action = match &self.file {
            Some(file) => format!("delete {} and start again", file.path.display()),
            None => "restart the coordinators".into(),
        };
        let message = format!(
            "the ledger lacks the commit that was confirmed as revision {confirmed_revision}; \
             restore the newer data, or {action} to accept the loss"
        );
        Err(sqlx::Error::Configuration(message.into()))
    }
}
