# A `block_on` that waits

## Problem

`#[tokio::main]` expands to `Runtime::block_on`, and code in `spawn_blocking` calls `blocking_recv`. Both must wait while
other hosts run, on one thread.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Drawback |
| --- | --- |
| Re-enter the scheduler from `block_on` | Calls could return only in reverse order, so of two hosts' `main` functions the first could never exit |
| Make `#[tokio::main]` expand to an async function | Changes its signature; covers neither a hand-built runtime nor `blocking_recv` |
| Poll every task on a coroutine | Two stack switches per poll in every run |
| A pooled coroutine (`corosensei`) for `spawn_blocking` and the first poll of a host | `block_in_place` cannot wait in a spawned task |

## Killing a blocked process

The library's default unwinds a dropped coroutine. A destructor that panics during that unwinding aborts, and one that calls
`block_on` would suspend in the middle of it. Both would be phantom failures. A kill therefore drops the awaited future under
`catch_unwind` and leaks the synchronous frames. Their stack cannot be reused, because pinned values may live on it.

The guard charged every anonymous mapping to the 2 GiB memory limit, which allows 256 stacks of 8 MiB. It now exempts
`PROT_NONE` reservations, so the bound is its 160 GiB of address space: about 20,000 stacks. The cost is that memory which
code under test reserves and then enables with `mprotect` is not counted. The end-to-end test uses 600 stacks.

## Runtimes

A task slot has no spare byte for a runtime identifier. Instead, a task that is spawned inside an explicit runtime gets a
wrapper future that makes the runtime current. Other tasks pay one branch per spawn.
