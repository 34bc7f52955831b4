# Generated code saw the real machine

A documented limit, which the review of known bugs reproduced: `rdrand` in an executable mapping made 8 of 8 seeds
`nondeterminism`. `cpuid` saw the real CPU, and under qemu-user `syscall` reached the kernel. The guard trapped only the
instructions that the build had listed.

## Fix

An anonymous mapping no longer gets `PROT_EXEC` from the kernel when it asks. The first fetch faults, and the guard searches the page
for the bytes of each trapped opcode. Without a match, the page becomes executable and read-only until its next write.

A match can be part of an operand, so ending the run there would fail correct programs, and a patch would corrupt them. The guard
instead steps through such a page with the trap flag, and emulates an instruction that really starts at a match.

An independent test of this fix found that `pushf` on a stepped page, with `popf` on another, was a phantom `crash`. The guard now clears such a trap flag.

## What remains

Each step is a signal, so a hot loop on such a page would be a phantom `hang`. After 250,000 signals without a trapped
instruction, the guard stops inspecting, and only the kernel's layers remain. A decoder of instruction lengths in the guard could
remove that limit; it was not built. Executable heap memory and file mappings are not inspected, nor are the x87 transcendentals
and `vrcpps`. The two faults of each write to a page that has run count as signals too.

## Tests

`generated_code_is_guarded`, `generated_random_number_is_sent` and `long_generated_loop_completes` in `end_to_end/sources/native_code`,
natively and under QEMU. `generated_code_sees_the_simulated_cpu_after_a_long_loop` is expected to fail. The corpus's probes of the
kernel's layers now put their code on the heap, and expect the same failures.
