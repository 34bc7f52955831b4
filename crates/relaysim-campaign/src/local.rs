//! A campaign in one process: the ledger, the store and a worker, without HTTP.

use crate::protocol::{Coordinator, ExchangeRequest, ExchangeResponse, FailureOrigin};
use crate::{
    CampaignError, CampaignKey, CampaignRequest, CampaignSpec, CampaignStatus, Ledger, ResultSetId, Store,
    VerdictAudit, VerdictCursor, VerdictSelection, VerifiedBuild, Worker, WorkerOptions,
};
use relaysim_format::{BuildId, Verdict};
use relaysim_report::CampaignSummary;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A directory with a SQLite ledger and a store. Concurrent processes can share it.
#[derive(Clone, Debug)]
pub struct OutputDirectory {
    path: PathBuf,
    ledger: Ledger,
    store: Store,
}

impl OutputDirectory {
    /// Opens the directory at `path`, which `relaysim_runner::archive_build` has created.
    pub async fn open(path: &Path) -> Result<Self, CampaignError> {
        let path = path.canonicalize().map_err(|source| CampaignError::File { path: path.into(), source })?;
        let _schema_lock = acquire_lock(&path, "schema", || {}).await?;
        let ledger = Ledger::open_sqlite(&path.join("ledger.sqlite")).await?;
        Ok(Self { store: Store::open_directory(&path)?, ledger, path })
    }

    /// The absolute path, to which bundle keys are relative.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// While the result is held, this process has no lock on the ledger that can block another.
    pub async fn pause_writes(&self) -> impl Drop + use<> {
        self.ledger.pause_writes().await
    }

    /// Closes the ledger.
    pub async fn close(self) {
        self.ledger.close().await;
    }
}

/// Takes a lock that the kernel releases when the file is closed or the process dies.
async fn acquire_lock(
    output_directory: &Path,
    name: &str,
    on_contention: impl FnOnce(),
) -> Result<File, CampaignError> {
    let lock_directory = output_directory.join("locks");
    let path = lock_directory.join(name);
    let convert_error = |source| CampaignError::File { path: path.clone(), source };
    let file = fs::create_dir_all(lock_directory).and_then(|()| File::create(&path)).map_err(convert_error)?;
    let mut on_contention = Some(on_contention);
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(convert_error(error)),
            Err(TryLockError::WouldBlock) => on_contention.take().into_iter().for_each(|callback| callback()),
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

/// A campaign that only this process runs.
pub struct LocalCampaign {
    directory: OutputDirectory,
    campaign: CampaignKey,
    build: Arc<VerifiedBuild>,
    cursor: VerdictCursor,
    audit: VerdictAudit,
    worker: Option<WorkerTask>,
    /// Whether the worker saves the bundles of passing seeds too.
    pub saves_passes: bool,
    _lock: File,
}

struct WorkerTask {
    handle: AbortOnDropHandle<Result<(), CampaignError>>,
    /// Changes with each commit, and closes when the worker ends.
    commit_receiver: watch::Receiver<()>,
}

impl LocalCampaign {
    /// Creates or resumes a campaign. If another process runs the campaign, calls `on_contention` and waits for it.
    pub async fn open(
        directory: &OutputDirectory,
        request: &CampaignRequest,
        on_contention: impl FnOnce(),
    ) -> Result<Self, CampaignError> {
        let lock = acquire_lock(&directory.path, &request.spec.compute_digest(), on_contention).await?;
        let campaign = directory.ledger.submit_campaign(request).await?;
        // The lock proves that the holder of any lease is dead.
        directory.ledger.revoke_leases(campaign.result_set_id).await?;
        let (directory, cursor) = (directory.clone(), VerdictCursor::default());
        let build = Arc::new(VerifiedBuild::new(&directory.path, request.spec.build_id));
        let audit = VerdictAudit::new(&request.spec, request.seeds);
        Ok(Self { directory, campaign, build, cursor, audit, worker: None, saves_passes: false, _lock: lock })
    }

    /// Runs the seeds without a verdict in a new task, until none is left or `shutdown` is cancelled.
    pub fn start_worker(&mut self, options: WorkerOptions, shutdown: CancellationToken) {
        let options = WorkerOptions { local_campaign: Some(self.campaign.id), ..options };
        let (commit_sender, commit_receiver) = watch::channel(());
        let coordinator = LocalCoordinator {
            directory: self.directory.clone(),
            build: self.build.clone(),
            commit_sender,
            saves_passes: self.saves_passes,
        };
        let handle = AbortOnDropHandle::new(tokio::spawn(Worker::new(coordinator, options).run_seeds(shutdown)));
        self.worker = Some(WorkerTask { handle, commit_receiver });
    }

    /// Returns the selected verdicts, each once, and the totals of the other passes. It waits for a change of either
    /// while the worker runs. `None` follows the last one.
    pub async fn receive_verdicts(
        &mut self,
        selection: VerdictSelection,
    ) -> Result<Option<(Vec<Verdict>, CampaignSummary)>, CampaignError> {
        let ledger = &self.directory.ledger;
        loop {
            // A cancellation must not lose verdicts, so they are read last.
            let totals = match selection {
                VerdictSelection::All => CampaignSummary::default(),
                VerdictSelection::Failures => ledger.read_pass_totals(self.campaign.id).await?,
            };
            let verdicts = ledger.read_verdicts(&self.campaign, selection, &mut self.cursor).await?;
            if self.audit.set_pass_totals(&totals) || !verdicts.is_empty() {
                self.audit.add_verdicts(&verdicts)?;
                return Ok(Some((verdicts, totals)));
            }
            let Some(worker) = &mut self.worker else { return Ok(None) };
            if worker.commit_receiver.changed().await.is_err() {
                return Ok(None);
            }
        }
    }

    /// Returns the current status of the campaign.
    pub async fn read_status(&self) -> Result<CampaignStatus, CampaignError> {
        self.directory.ledger.read_status(self.campaign.id).await
    }

    /// Returns the history before the campaign.
    pub async fn read_history(&self) -> Result<crate::CampaignHistory, CampaignError> {
        self.directory.ledger.read_history(self.campaign.id).await
    }

    /// Waits for the worker, and returns the final status. Fails unless its totals are those of the received verdicts.
    pub async fn wait_for_status(mut self) -> Result<CampaignStatus, CampaignError> {
        if let Some(worker) = self.worker.take() {
            worker.handle.await.expect("the worker neither panics nor is aborted")?;
        }
        let status = self.read_status().await?;
        self.audit.check_totals(&status.progress)?;
        if status.progress.count_remaining_seeds() == 0
            && !self.directory.ledger.needs_provisional_bundles(self.campaign.result_set_id).await?
        {
            self.directory.store.delete_provisional_bundles(self.campaign.result_set_id).await?;
        }
        Ok(status)
    }
}

struct LocalCoordinator {
    directory: OutputDirectory,
    build: Arc<VerifiedBuild>,
    commit_sender: watch::Sender<()>,
    saves_passes: bool,
}

impl Coordinator for LocalCoordinator {
    // Users list the directory `failures`.
    const SAVES_FAILURES_ONCE: bool = false;

    fn saves_passes(&self) -> bool {
        self.saves_passes
    }

    async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        let mut commit = self.directory.ledger.exchange_leases(vec![request]).await?;
        self.commit_sender.send_replace(());
        if !commit.obsolete_bundles.is_empty() {
            self.directory
                .store
                .delete_objects(commit.obsolete_bundles.into_iter().map(|bundle| bundle.key).collect())
                .await?;
        }
        Ok(commit.responses.remove(0))
    }

    async fn fetch_spec(&self, result_set_id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        self.directory.ledger.read_spec(result_set_id).await
    }

    async fn fetch_build(&self, _: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        Ok(self.build.clone())
    }

    fn list_cached_builds(&self) -> BTreeSet<BuildId> {
        [self.build.id()].into()
    }

    fn format_failure_prefix(&self, _: ResultSetId) -> String {
        "failures".to_owned()
    }

    async fn save_bundle(&self, key: &str, bytes: Vec<u8>, _: Option<FailureOrigin>) -> Result<(), CampaignError> {
        self.directory.store.save_object(key, bytes).await
    }

    async fn load_bundle(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        self.directory.store.load_object(key).await
    }
}
