# Other commands changed what a command resumed or reported

Found by independent tests of the farm and of its clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `--seeds 7 --fresh`, the night's command started from zero, beside its own active campaign | Only the newest shared campaign was considered | An equal submission resumes if it is active, or no later campaign covers its seeds | `command_resumes_after_one_of_its_seeds_ran_with_other_options` |
| After a plain `--seeds 7`, a finished `--verify all` campaign resumed nothing | The rate belonged to the campaign, and was lowered | A complete submission keeps its rate | The same |
| `farm cancel --all-tests` left two of three tests active | A repeated command gave its ID only to stopped tests | It takes over the active ones, with the rest of their command, so that attaching cannot gain a second share of the workers | `repeated_command_gives_its_stopped_and_active_tests_one_id` |
| After an upgrade from ledger version 3, `--all-tests` stopped one test, and a vacuous campaign was listed as `finished` | Migration 4 gave each submission its own command, and empty expectations | Migration 5 groups active ones by build and seeds. The next request merges the expectations from the verdicts | `upgraded_campaigns_of_one_command_share_its_id_and_recover_their_expectations` |
| A `--verify all` client printed unverified passes | While it was cut off, its campaign was cancelled and resumed with weaker options | The client compares the final options with its own, and exits with 4 | `client_does_not_report_a_campaign_that_was_resumed_with_a_lower_verification_rate` |
| A command missed a late `MISMATCH` of an earlier test, or a rollback of its verdicts | It never read that campaign again | It reads each status and cursor once more before its reports | `command_reports_a_late_mismatch_or_a_loss_of_an_earlier_test` |
| After a failover, the HTML report lacked the failure pages of earlier tests | It tried only the bundle's own URL | It also tries those of `--farm` | `report_has_the_failure_pages_of_an_earlier_test_after_a_failover` |
| `--max-failures` hid saved, unconfirmed failures | Only cancelled and aborted campaigns listed them | They are listed with the reason `failure_limit`, which does not change the exit code | `failure_limit_does_not_hide_an_unconfirmed_failure` |

The costs are one column, two requests for each earlier test, and a new value of `reason` in the JSON output.
