# Uninitialized stack bytes depend on the CPU and on the command (open)

A documented limit, which the review of known bugs reproduced with a program that sends 8 KiB of uninitialized stack.

## Another CPU model

`snprintf` saves scratch registers, and each variant of glibc's string functions leaves other values there. One word differed under QEMU.

One attempt cleared a static glibc's table of CPU features before the guard repeats the resolvers, so that every machine gets the SSE2
variants. It left `memcpy`, `memmove`, `memset` and `memcmp` alone: with all functions restricted through `GLIBC_TUNABLES`, 30 virtual seconds
of the full-size `tcp-proxy` took 29% more CPU time (8 to 74%, five pairs on a loaded machine), and `video-fanout` 3% (1 to 11%).

The test's hash still differed under QEMU, so the change was removed. Whether restricting those four too makes it equal was not tried.

## `trace`, `explain` and `--log`

A capture calls a function at each event, whose frame stays on the stack. [The side stack](machine-dependent-values.md) reduced 74 differing
words to 21. The rest needs that call in every run, or assembly at every site that appends an event. Neither was built.

## Tests

`uninitialized_stack_of_a_dynamic_build_is_equal_on_another_cpu` and
`uninitialized_stack_bytes_are_equal_while_events_are_captured` are expected to fail.
