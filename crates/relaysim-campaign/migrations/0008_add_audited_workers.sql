-- For the audit of an unverified pass: the worker that reported it.
ALTER TABLE jobs ADD COLUMN audited_worker TEXT;
