-- Deleted submissions that still supersede the seeds of an earlier campaign of their spec.
CREATE TABLE pruned_submissions (
    id BIGINT PRIMARY KEY,
    campaign_id BIGINT NOT NULL,
    spec_digest TEXT NOT NULL,
    is_shared BIGINT NOT NULL,
    is_fresh BIGINT NOT NULL,
    first_seed TEXT NOT NULL,
    last_seed TEXT NOT NULL
);
CREATE INDEX pruned_submissions_by_digest ON pruned_submissions (spec_digest);
