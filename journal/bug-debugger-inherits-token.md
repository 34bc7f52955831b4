# `replay --debug` gave the token to the build

**Found by** an independent test of the operator's tools: `RELAYSIM_TOKEN` was in `/proc/PID/environ` of the debugged run.

**Cause.** The debugger starts the run, and was the one wrapper that did not pass through `remove_secret_variables`. The other
commands that the CLI starts are the runs themselves, the workers of `farm up`, and build tools on the user's own sources.

**Fix.** That call. It costs nothing.

**Test.** `debugging::debugger::debugger_inherits_no_secret`.
