# Builds crashed under valgrind

Reproduced by the review of known bugs: with `--runner valgrind`, a panic became `crash` and a passing test `unsupported`, also with the two
`--px` options that [an earlier entry](core-layers.md) names.

`--trace-signals=yes` showed a fault on a protected static whose instruction pointer was that of the preceding `call`. valgrind translates a
call and its target as one block, and had not updated the pointer. When the guard resumed the access, the call pushed a second return address.

`--vex-guest-chase=no` prevents that. The runner puts all three options into `VALGRIND_OPTS`, which slows only valgrind.

The test is `hash_is_equal_under_valgrind`. Its first scenario passed without the fix, so it now has such a call in assembly.
