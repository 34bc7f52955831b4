# A printed line had the spans of other threads

**Found by** an independent test of the debugging commands, with a thread per session: `--log-matches session_id=3` selected the lines of
every session.

**Cause.** The stack of entered spans was kept per process. A task leaves its spans at each `await`, but a thread waits inside them.

**Fix.** The key is the thread whose thread-locals are selected, as for the host's own subscriber. An exit prefers the entry of its own
thread, because several threads can be in one span.

**Cost.** None without `--log`.

**Test.** `logging::a_line_has_only_the_spans_of_its_thread` of the harness.
