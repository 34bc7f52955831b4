-- An epoch is a sequence of confirmed commits of one process. Its ID is random, so no other history repeats it.
CREATE TABLE epochs (id BIGINT PRIMARY KEY, last_revision BIGINT NOT NULL);
-- The epoch of `revision`, or 0 if an earlier release wrote that.
ALTER TABLE ledger ADD COLUMN epoch_id BIGINT NOT NULL DEFAULT 0;

-- The revisions of the first and the last written heartbeat of the process that has the name.
ALTER TABLE workers ADD COLUMN first_revision BIGINT NOT NULL DEFAULT 0;
ALTER TABLE workers ADD COLUMN last_revision BIGINT NOT NULL DEFAULT 0;

-- The seed after which a prune continues to delete passing verdicts. NULL if none is left.
ALTER TABLE campaigns ADD COLUMN last_pruned_seed TEXT DEFAULT '';
