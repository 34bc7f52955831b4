-- The reported executions that are no verdict, and that no verdict has yet been found to agree with.
CREATE TABLE executions (
    campaign_id BIGINT NOT NULL REFERENCES campaigns (id),
    seed TEXT NOT NULL,
    submission_id BIGINT NOT NULL,
    -- The fencing token and the nonce of its lease.
    lease_key TEXT NOT NULL,
    -- `counted`; `truncated` for a hang that is a prefix of another execution; `discounted` after a quarantine.
    state TEXT NOT NULL,
    -- 1 if it failed, or differed from the execution before it.
    is_failure BIGINT NOT NULL,
    -- JSON with its `outcome` and `bundle_key`.
    execution TEXT NOT NULL,
    PRIMARY KEY (campaign_id, seed, submission_id, lease_key)
);
INSERT INTO executions
SELECT campaign_id, seed, submission_id, lease_key, 'counted',
    CASE WHEN execution LIKE '{"outcome":{"failure":null%' THEN 0 ELSE 1 END, execution
FROM (
    SELECT submission_id, seed, 'provisional' AS lease_key, provisional_outcome AS execution FROM jobs
    UNION ALL SELECT submission_id, seed, 'concurrent', concurrent_outcome FROM jobs
) AS outcomes JOIN submissions ON id = submission_id WHERE execution IS NOT NULL AND id > 0;

-- 1 if the seeds of its first submission start anew: no comparison of those spans its creation.
ALTER TABLE campaigns ADD COLUMN is_fresh BIGINT NOT NULL DEFAULT 1;

-- The bundle of the contradicting execution, or else that of the verdict.
ALTER TABLE verdict_conflicts ADD COLUMN bundle_key TEXT;
CREATE INDEX verdict_conflicts_by_bundle ON verdict_conflicts (bundle_key);

-- 1 if the seed has a verdict, and runs again only for a comparison.
ALTER TABLE jobs ADD COLUMN is_audit BIGINT NOT NULL DEFAULT 0;

-- Leases that the ledger ended, and whose holders have not answered. Each can still report an execution.
CREATE TABLE revoked_leases (
    submission_id BIGINT NOT NULL,
    seed TEXT NOT NULL,
    fencing_token BIGINT NOT NULL,
    expires_at_ms BIGINT NOT NULL,
    PRIMARY KEY (submission_id, seed, fencing_token)
);

-- The time of its last request, and its number of verdicts then.
ALTER TABLE submissions ADD COLUMN requested_at_ms BIGINT NOT NULL DEFAULT 0;
ALTER TABLE submissions ADD COLUMN resumed_count BIGINT NOT NULL DEFAULT 0;
-- The totals of its deleted passing verdicts, as JSON.
CREATE TABLE pruned_passes (submission_id BIGINT PRIMARY KEY, summary TEXT NOT NULL);
-- The progress of computing `record`, as JSON.
ALTER TABLE history ADD COLUMN partial_record TEXT;

-- A JSON array of the expired leases that count against the seed. Its times are relative to `changed_at_ms`.
ALTER TABLE jobs ADD COLUMN expired_leases TEXT NOT NULL DEFAULT '[]';

-- The hash of `verdict`. NULL in older rows.
ALTER TABLE verdicts ADD COLUMN checksum BIGINT;

-- The verification rate of its verdicts, if it had all of them when the rate of its campaign was lowered.
ALTER TABLE submissions ADD COLUMN completed_ppm BIGINT;

-- Version 4 gave each older submission empty `expectations` and its own command.
ALTER TABLE submissions ADD COLUMN has_expectations BIGINT NOT NULL DEFAULT 1;
UPDATE submissions SET has_expectations = 0 WHERE command_id = id;
UPDATE submissions SET command_id = (
    SELECT MIN(other.id) FROM submissions AS other JOIN campaigns ON campaigns.id = other.campaign_id
    WHERE other.has_expectations = 0 AND other.first_seed = submissions.first_seed AND other.last_seed = submissions.last_seed
    AND build_id = (SELECT build_id FROM campaigns WHERE id = submissions.campaign_id)
) WHERE has_expectations = 0 AND state = 'active';

-- Uploads of builds that are not yet registered. `prune` deletes those that never are.
CREATE TABLE pending_uploads (prefix TEXT PRIMARY KEY, started_at_ms BIGINT NOT NULL);
