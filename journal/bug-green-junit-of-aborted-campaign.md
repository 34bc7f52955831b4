# The JUnit report of an aborted campaign was green

**Found by** an independent check of the farm's record: exit code 4, and `failures="0" errors="0"`.

**Cause.** The error case was added only if a seed had no verdict, but every seed can pass before the canary is abandoned.

**Fix.** An aborted or cancelled campaign, or one with an unconfirmed seed, always has that case. It costs nothing.

**Test.** `junit_report_of_an_aborted_campaign_has_an_error_although_every_seed_passed`.
