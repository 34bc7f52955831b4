-- The totals of the passes or the failures in a range of seeds, up to a revision. A row exists while a submission needs it.
CREATE TABLE partial_totals (
    result_set_id BIGINT NOT NULL,
    first_seed TEXT NOT NULL,
    last_seed TEXT NOT NULL,
    has_failures BIGINT NOT NULL,
    revision BIGINT NOT NULL,
    totals BYTEA NOT NULL,
    PRIMARY KEY (result_set_id, first_seed, last_seed, has_failures)
);
