# Printing logs changed the replay

**Found by** independent tests of replay under every command, and of the debugging commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `#[instrument]` and a hashbrown map, or with `span.is_disabled()`, every logged replay was another run | A printed span reported itself as enabled. `#[instrument]` then polled its body at another stack depth, which seeds foldhash | `is_disabled`, `is_none` and `metadata` answer for the host alone. The build edits tracing-attributes, so a disabled span's body is always polled through `Instrumented` |
| `Itertools::format` in a statement that the host had enabled panicked in a logged replay | Printing formatted it again. Only watched messages were cached | Whatever the host or a watcher formats is cached, `%` and `?` fields too. Printing comes last and only reads the cache |
| A later test: the same with `record_all!`; and a `Display` that logs added events to the host's log | The span printed before the host formatted; the nested statement ran only because its value was printed | It prints last too; in the print scope, a host's subscriber and logger are disabled |
| A stack overflow occurred at an earlier event | Printing used the run's stack | It uses the side stack |
| A random ID in a span differed with `--host` and with `open` | All printed arguments drew from one stream | Each use of a statement has a stream, keyed by its line, process, event count and ordinal |
| An event after an unterminated `eprint!` got that text's time, so `--last` omitted it | Events were appended to standard error | They are lines of their own |

**Rejected by reading.** Passing the real disabled span to `Instrumented` would make tracing's `log` feature emit enter and exit
records that production lacks, so it gets a span with only the printed part. If printing filled the cache, a later consumer of the
host would skip an allocation on the run's heap. Catching the second formatting's panic would call the host's panic hook.

**Remaining.** An argument that is evaluated only for `--log` still runs on the run's stack, because it can contain `?` or `.await`.
A single-use value inside an explicit `field::display(..)`, or the `format_args!` of a field, is formatted twice. Replay names such a statement, and repeats without logs.
A standalone prototype of the field macro chose the cache by the value's type, through method resolution. A correct program then no longer compiled:
it logs a variable whose type is inferred from a later line, and the method call fixed that type as `Arguments`.

**Cost.** One string for each message or field that a host formats, and an empty span around each `#[instrument]` future. Neither was timed.

**Tests.** The last eight of `crates/cargo-relaysim/tests/harness/logging.rs`.
