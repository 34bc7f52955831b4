# A repeated hang blocked a farm on PostgreSQL

**Found by** an independent test of the farm's workers.

**Symptom.** After a campaign in which a seed hung, the same command with `--verify all` never ended. Each exchange with that verdict got status 503.

**Cause.** The comparison of a verdict ignores the hangs of other campaigns. If nothing else was recorded, it then queried an empty list of seeds, and only SQLite accepts `IN ()`.

**Fix.** The function that formats every such list gives `NULL` for an empty one. It costs nothing.

**Test.** `hang_of_another_campaign_of_the_spec_is_not_compared`, as a part of `all_tests_pass_on_postgresql`.
