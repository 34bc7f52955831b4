-- The campaigns whose failures the coordinators still examine for causes without a diagnosis.
CREATE TABLE diagnosis_requests (campaign_id BIGINT PRIMARY KEY, revision BIGINT NOT NULL);

-- Its bundles and its capture are stored under failures/ID, which is the ID of no result set.
CREATE TABLE diagnoses (
    id BIGINT PRIMARY KEY,
    -- 0 for an uploaded bundle.
    campaign_id BIGINT NOT NULL,
    -- The ID of the cause, or the digest of an uploaded bundle.
    name TEXT NOT NULL,
    test TEXT NOT NULL,
    build_id TEXT NOT NULL,
    requested_at_ms BIGINT NOT NULL,
    subject TEXT NOT NULL,
    original_key TEXT NOT NULL,
    -- The hidden campaign whose only seed runs it. NULL until the original bundle is stored.
    job_id BIGINT,
    is_complete BIGINT NOT NULL DEFAULT 0,
    -- 0 once a campaign has started after its cause was resolved.
    is_open BIGINT NOT NULL DEFAULT 1,
    findings TEXT,
    explanation BYTEA,
    UNIQUE (campaign_id, name)
);
CREATE INDEX diagnoses_by_test ON diagnoses (test, id);

-- The runs of a diagnosed schedule on the build of another campaign. Those of later campaigns are part of the history.
CREATE TABLE rechecks (
    diagnosis_id BIGINT NOT NULL,
    campaign_id BIGINT NOT NULL,
    test TEXT NOT NULL,
    -- 1 if that campaign precedes the diagnosed one.
    is_earlier BIGINT NOT NULL,
    -- Its list of trials, until their results are counted.
    list_id BIGINT,
    recheck TEXT NOT NULL,
    PRIMARY KEY (diagnosis_id, campaign_id)
);
CREATE INDEX rechecks_by_test ON rechecks (test);
CREATE INDEX incomplete_rechecks ON rechecks (list_id) WHERE list_id IS NOT NULL;
