# Build scripts ran too often, or not again

Found by an independent test of the commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| In a git repository, every command reran a script without `rerun-if-changed`. With a timestamp in the build, no campaign resumed | The mirror had a symlink to `.relaysim`. Its own `.gitignore`, like any rule for a directory, does not apply to a symlink, so cargo took the ledger for an input | In a package with a build script, each directory that git ignores is a real directory of the mirror |
| `rerun-if-changed=Cargo.lock` never fired | The mirror's lock file had the time 0 | It has the time of the user's |

**Cost.** One call of git for each member that has a build script.

**Tests.** `build_script_does_not_rerun_for_a_change_that_git_ignores` and `changed_lock_file_reruns_the_build_script_that_watches_it`.
