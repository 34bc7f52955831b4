# `replay --debug` gave the token to the build

**Found by** an independent test of the operator's tools: `RELAYSIM_TOKEN` was in `/proc/PID/environ` of the debugged run.

**Cause.** The debugger starts the run, and was the one wrapper that did not pass through `remove_secret_variables`. The other
commands that the CLI starts are the runs themselves, the workers of `farm up`, and build tools on the user's own sources.

A second test of those tools found that the filter also missed `RELAYSIM_STACK_PASSWORD`, so `--runner` inherited it.

**Fix.** That call, and the suffix `_PASSWORD` in the filter. It costs nothing.

**Test.** `debugging::debugger::debugger_inherits_no_secret`.
