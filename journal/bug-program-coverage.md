# `--coverage` reported lines that never ran, or do not exist

**Found by** the independent test of the core.

**Lines beyond the end of a program.** The build appends its entry point to a copy of the program's root file, and rustc instrumented it.
Its functions are now in implementations with `#[automatically_derived]`, which rustc skips. `#[coverage(off)]` is unstable. It cost nothing.

**Lines after a call that never returns (open).** rustc has one counter for a sequence of statements without a branch, so a line after a call that
is blocked at a kill, or at the end of the run, counts as executed. The counters do not hold that information, so no change of the export can fix it.
Two executions of one small program showed that: one ended while `read_line` was blocked, the other printed the next line, and their raw
profiles were equal byte for byte.
Deriving line coverage from the edge guards instead was not attempted; they too count basic blocks, which a call need not end.

**Files of dependencies.** An independent test of the build found the macros of tokio, tracing and the simulator in the file, and one path that does
not exist. The functions that they define in the user's crates have counters. The export now keeps only the user's files, by the rule that locates failures.

**Tests.** `end_to_end/coverage.rs`. The second is expected to fail.
