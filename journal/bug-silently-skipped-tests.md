# A test or a regression schedule was skipped without a message

Found by an independent test of the build and of local campaigns.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `cargo test` ignored a schedule whose first line omitted the module path, began with an option, or named a renamed test | The first word was compared with the full name | The line is parsed and matched like the command. A schedule whose own command selects no test fails |
| `run NAME` stopped running `tests::NAME` once another target had a top-level `NAME` | A full name in any target disabled the suffix match in all | It is decided per target, and a note names each omitted test |
| Tests with one name in separate `const _` blocks ran as one | The harness took the first | It is a usage error |
| An invalid `--known-failures` file left the previous `junit.xml` | The argument parser read it before the reports were removed | It is read afterwards |
| The nightly script's full-size run exited with 2 if one test did not read the parameter | Both runs had the same selection | `FULL_SIZE_OPTIONS`. The error stays, because it catches a misspelt parameter |

**Cost:** if a schedule matches no test of the current target, `cargo test` builds the packages and features of its first line.
Guessing from the current build was tried first. An independent test showed that it missed moved tests and renamed packages, and refused
valid schedules of conditional tests. That test also found that `--skip` was ignored in a first line, and matched too much after a test name.

**Tests:** `cargo_test_runs_seeds_in_the_simulation_build`, `no_test_is_omitted_because_of_a_reexport_or_an_equal_name` and
`invalid_known_failures_remove_the_previous_report`. The first used to expect success for a schedule of a target that did not exist.
