//! Leases that the ledger ended before their holders did.
//!
//! Such a holder can have a failure that it has not yet reported, so the submission waits until it answers or is lost.

use super::WriteTransaction;
use super::job::Job;
use super::sql::encode_seed;
use crate::CampaignError;
use crate::protocol::LeaseId;

impl WriteTransaction {
    pub(super) async fn save_revoked_leases(&mut self, jobs: &[Job]) -> Result<(), CampaignError> {
        let leases =
            Vec::from_iter(jobs.iter().flat_map(|job| job.revoked_leases.iter().map(move |lease| (job, lease))));
        let columns = "submission_id, seed, fencing_token, expires_at_ms";
        self.upsert_rows("revoked_leases", columns, 3, &leases, |query, (job, lease)| {
            let query = query.bind(job.submission_id.0).bind(encode_seed(job.seed));
            Ok(query.bind(lease.fencing_token).bind(lease.expires_at_ms))
        })
        .await
    }

    /// If the stale lease `id` was revoked, extends the wait for it while it `is_held`, and otherwise ends that wait.
    pub(super) async fn update_revoked_lease(&mut self, id: &LeaseId, is_held: bool) -> Result<(), CampaignError> {
        let create_query =
            |sql| sqlx::query(sql).bind(id.submission_id.0).bind(encode_seed(id.seed)).bind(id.fencing_token);
        let query = if is_held {
            let sql = "UPDATE revoked_leases SET expires_at_ms = $4
                       WHERE submission_id = $1 AND seed = $2 AND fencing_token = $3";
            create_query(sql).bind(self.get_lease_expiry_ms())
        } else {
            create_query("DELETE FROM revoked_leases WHERE submission_id = $1 AND seed = $2 AND fencing_token = $3")
        };
        query.execute(&mut *self.connection).await?;
        Ok(())
    }
}
