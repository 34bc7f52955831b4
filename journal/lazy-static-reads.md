# A client read its own empty copy of a metric, and passed

## Problem

`assert_eq!(relay::ERRORS.get(), 0)` in a client passed while hosts counted errors, if `ERRORS` was a `LazyLock`, and so did a check of
`prometheus::gather()`. [The rule for clients](bug-wrong-copy-of-static.md) names a static that a client only reads. But the first read of a lazy
static writes to it, and a metric's value is on the heap. That entry had concluded that no rule can tell this read from that of a lazy configuration.

## The rule

The build redirects `Once::call` and once_cell's counterpart to the guard, which records the blocks that an initializer allocates. The *value* of
the static is its bytes and those of the recorded blocks to which it leads. Once all clients of a type have returned, the run is `shared_static` if:

1. They have initialized the static, and none has changed its value.
2. Another process has *filled* it: a 32-bit word that its initializer left 0 is not 0, now or at the end of that process.
3. They have changed no other lazy static of the workspace, outside initializers.

It covers the workspace's statics and prometheus's default registry, for which condition 3 is omitted. It costs a switch nothing, apart from one
client of each type, whose small values are compared after its polls until one changes.

| Without | The correct program that would fail |
| --- | --- |
| Condition 2, with any change instead | A client reads a configuration that hosts reload, or an `Arc` that hosts have cloned |
| Condition 3 | Clients and hosts call one function that registers all metrics, and each updates its own |
| The comparison after polls | A client increments a gauge, and decrements it before it returns |
| The list of blocks, with a conservative scan instead | A constant whose padding holds a stale pointer to a block that changes |
| The limit to one dependency | A client reads a default that hosts set, such as rustls's provider |

The rule needs no sample and no threshold of time. It fails a client that reads a constant field of a lazy struct in which hosts count, or a lazy
`Option` that hosts set. `isolate_statics` is the remedy.

## Options that were not built

| Option | Assessment |
| --- | --- |
| Replace `LazyLock` in the facade of std | It needs copies of three types, and misses once_cell |
| Apply the rule only to test code that names the static | Inlining moves code between crates, and an accessor of the library is as wrong |
| Edit prometheus's `get` | It misses a `LazyLock<Mutex<HashMap>>` |

## Tests

`client_reads_a_lazy_static` was a known bug. The other tests of `sources/statics/checks.rs` whose names contain `lazy`, `metric`, `registry` or
`once_cell` are new. The first version passed `client_reads_a_cell_of_once_cell` in an unoptimized build, whose prologue it could not move.

## Open work

- `with_label_values(..).get()` creates the child that it reads, which counts as a change.
- A value that the initializer has not allocated, as with `OnceLock::set`, is compared only by the static's own bytes. So is all beyond 256 blocks.
- tokio's `OnceCell`, AArch64 and builds with bfd have no hook.
