-- The blocks of 256 seeds in which the row has a verdict, as JSON ranges. NULL stands for every block between its bounds.
ALTER TABLE batches ADD COLUMN seed_blocks TEXT;
