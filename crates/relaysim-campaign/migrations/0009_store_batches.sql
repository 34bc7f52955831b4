-- A result set has the verdicts of one spec, and a campaign requests a range of them.
ALTER TABLE campaigns RENAME TO result_sets;
ALTER TABLE submissions RENAME TO campaigns;
ALTER TABLE campaigns RENAME COLUMN campaign_id TO result_set_id;
ALTER TABLE pruned_submissions RENAME TO pruned_campaigns;
ALTER TABLE pruned_campaigns RENAME COLUMN campaign_id TO result_set_id;
ALTER TABLE verdict_conflicts RENAME TO verdict_mismatches;
ALTER TABLE verdict_mismatches RENAME COLUMN campaign_id TO result_set_id;
ALTER TABLE receipts RENAME COLUMN submission_id TO campaign_id;
ALTER TABLE history RENAME COLUMN submission_id TO campaign_id;
UPDATE history SET partial_record = NULL;

-- 1 until `ledger/import.rs` has moved the rows of the tables that it drops.
ALTER TABLE ledger ADD COLUMN needs_import BIGINT NOT NULL DEFAULT 1;

-- The state of the scheduler: a snapshot, and the changes of each transaction since.
CREATE TABLE scheduler_log (
    revision BIGINT PRIMARY KEY,
    -- A random value. After a restore, another row can have the revision.
    nonce BIGINT NOT NULL,
    is_snapshot BIGINT NOT NULL,
    changes BYTEA NOT NULL
);

-- The scheduler's state of a result set without an active campaign. A canary's has none.
CREATE TABLE inactive_result_sets (
    id BIGINT PRIMARY KEY,
    has_unconfirmed_failure BIGINT NOT NULL,
    state BYTEA NOT NULL
);

-- A row has one failed verdict, the passes of one batch, or those of small batches that it replaces. It is never updated.
CREATE TABLE batches (
    result_set_id BIGINT NOT NULL,
    revision BIGINT NOT NULL,
    first_seed TEXT NOT NULL,
    last_seed TEXT NOT NULL,
    verdict_count BIGINT NOT NULL,
    -- The size of its verdicts as JSON.
    decoded_bytes BIGINT NOT NULL,
    failure_kind TEXT,
    bundle_key TEXT,
    -- The machine that alone has executed some of its passes. Empty if there are several, and NULL if there is none.
    unverified_machine TEXT,
    -- The totals of its passes. Empty for so few passes that decoding them is as fast.
    totals BYTEA NOT NULL,
    verdicts BYTEA NOT NULL,
    -- The positions, checksums and sizes of the rows that it replaces. Empty if it is a batch of its own.
    members BYTEA NOT NULL,
    PRIMARY KEY (result_set_id, revision, first_seed)
);
CREATE INDEX batches_by_seed ON batches (result_set_id, last_seed, first_seed);
CREATE INDEX small_batches ON batches (result_set_id, revision, first_seed) WHERE failure_kind IS NULL AND verdict_count < 16;
CREATE INDEX merged_batches ON batches (result_set_id, revision, first_seed) WHERE LENGTH(members) > 0;
CREATE INDEX failures_by_revision ON batches (result_set_id, revision, first_seed) WHERE failure_kind IS NOT NULL;
CREATE INDEX failures_by_seed ON batches (result_set_id, first_seed) WHERE failure_kind IS NOT NULL;

-- What a report needs of a campaign's passes, and the merged expectations of all its verdicts as JSON.
CREATE TABLE campaign_totals (campaign_id BIGINT PRIMARY KEY, expectations TEXT NOT NULL, passes BYTEA NOT NULL);

-- The number of its decided seeds that still needed a comparison at its end.
ALTER TABLE campaigns ADD COLUMN reopened_count BIGINT NOT NULL DEFAULT 0;
ALTER TABLE campaigns DROP COLUMN next_seed;
ALTER TABLE campaigns DROP COLUMN timed_count;
ALTER TABLE campaigns DROP COLUMN timed_wall_us;
ALTER TABLE campaigns DROP COLUMN known_failure_counts;
ALTER TABLE campaigns DROP COLUMN pass_histogram;
ALTER TABLE campaigns DROP COLUMN median_pass_ms;
ALTER TABLE campaigns DROP COLUMN expectations;
ALTER TABLE campaigns DROP COLUMN has_expectations;
ALTER TABLE result_sets DROP COLUMN last_pruned_seed;
-- While a prune has deleted only some of its passes: the revision at which it continues.
ALTER TABLE result_sets ADD COLUMN next_pruned_revision BIGINT;
CREATE INDEX receipts_by_campaign ON receipts (campaign_id);

-- The size of the compressed build, or 0 if an earlier release stored it.
ALTER TABLE builds ADD COLUMN byte_count BIGINT NOT NULL DEFAULT 0;

-- 1 if its seeds are the indexes of a list of trials.
ALTER TABLE result_sets ADD COLUMN has_trials BIGINT NOT NULL DEFAULT 0;

-- The inputs of the active lists of trials.
CREATE TABLE trials (
    result_set_id BIGINT NOT NULL,
    trial_index BIGINT NOT NULL,
    trial BYTEA NOT NULL,
    PRIMARY KEY (result_set_id, trial_index)
);

-- The rows of `verdicts` that the import could not read. Each stays as it was, until a prune deletes its result set.
CREATE TABLE damaged_verdicts (
    result_set_id BIGINT NOT NULL,
    seed TEXT NOT NULL,
    revision BIGINT NOT NULL,
    failure_kind TEXT,
    verdict TEXT NOT NULL,
    checksum BIGINT,
    PRIMARY KEY (result_set_id, seed)
);
