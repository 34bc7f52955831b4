# A statement with fields and a message did not compile with tracing 0.1.39 or 0.1.40

**Found by** an independent test of logging in replays.

**Cause.** Those versions write `::core::format_args!`, and the build's edit matched only the end of that path.

**Fix.** The whole path is another alternative of that edit, at no cost.

**Test.** `tokio_facade::overlay_conforms_with_the_oldest_supported_tokio` also compiles such a statement with tracing 0.1.40.
