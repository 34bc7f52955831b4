# The simulator panicked at event 2^20

Found separately by the independent tests of the guard, the network and the examples.

## Symptom

With `generate_faults`, correct code failed at event 1,048,576 with `index out of bounds` in `edge_guard.rs`. The second
execution confirmed it, and the bundle replayed as a pass. In the quick build, 114 of 154 long seeds of the examples failed so.

## Cause

At that event the run [replaced disabled edge guards with no-ops](edge-guards.md). To emit the table of sites in every build, the
function first executed one site with a temporary guard of 0. The site's `asm!` was declared `nomem`, although it reads and writes
the guard, so the compiler omitted the store of 0. If the stack slot held 1, the site put a truncated stack address in the list of
hits. A replay uses the saved schedule instead of the generator, and so had other bytes in that slot.

## Fix

The patching and the assembly are deleted. Every build uses the portable guard, and nothing happens at event 2^20.
A static guard would have removed the symptom, but kept a false `nomem` and a decoder that reads instructions backwards.

The other `asm!` blocks were compared with what they access. None is `nomem`. The only `readonly` and `pure` one is a single load.
`set_fs_base` is `nostack`, and pushes only after it has switched to its own stack. Those with `preserves_flags` are moves or empty.

## Cost

Not measured again. The patching had gained 0.7 to 2.5% in optimized builds, in which guards and triggers then cost 2 to 6%.
It had gained nothing in quick builds.

## Test

`long_run_passes_with_unchanged_machine_code` compares the code of two functions before and after a long run, with and without
automatic triggers. It fails without the fix whatever the stack holds.
