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

## After the step limit

Each step is a signal, so a hot loop on such a page would be a phantom `hang`. The first fix therefore stopped all inspection after 250,000 signals.
An independent test of build scripts and generated code reached that with 130,000 rewrites of a clean page, and found that `vrcpps` was missed.

Inspection now never stops, and only steps count. After the limit, a linear disassembly replaces the search for bytes. A page without a trapped
instruction runs natively until its next write, one with such an instruction is stepped again, and a long loop on that one is `unsupported`. The guard has its
own decoder of lengths, because iced-x86 would be compiled into every simulation. Heap pages, the VEX forms and the x87 transcendentals are inspected too.

Ending the run at the limit without a disassembly was rejected: a jump by 15 bytes before `xor` or `push` has the bytes of a trapped instruction.

**Cost.** Each write to a page that has run always costs two signals. After a million signals their time counts towards a `hang`.

That made a correct loop with a counter beside its code a `hang`, after 55 s on a loaded machine. Signals now never count towards a hang, and
the millionth in one poll is `unsupported`, with the remedy. Leaving such a page writable and executable was rejected, because later code on it would be
unguarded. Emulating the write would still cost a signal. `hot_counter_beside_generated_code_is_a_named_limit` gave `hang` before.

## Statics, stacks and file mappings

These were left out at first, because the pager and the file system change their protection too. Testing that gap showed a second bug: an `mprotect` made a
static writable without the pager's knowledge, so one host read the code that another had written there.

| Memory | Fix |
| --- | --- |
| A file mapping | It is anonymous memory already. Loading the file's bytes now records the protection again, which ends the page's verification |
| An isolated static | The pager restores its own protection after the call, and handles a fetch first, as a write. Each of its later changes ends the verification. Processes share the address, so one request makes the page executable and writable for all |
| A constant | As an anonymous mapping |
| The run's stack, thread-locals, the simulator's own statics | A signal handler can write there, so the page never becomes read-only. Each instruction is stepped, and 250,000 in succession are `unsupported` |

An `unsupported` at the `mprotect` was rejected, since it would fail programs whose code has no such instruction.
pcre2's JIT, LuaJIT and `dlopen` of the executable pass with equal hashes before and after. A libffi closure is `real_syscall` in both, for its `memfd_create`.

An independent test of this fix found that a loop in a constant that was made writable had become `unsupported`; constants are now verified whatever their protection.
It also found an older `crash`: after `PROT_READ` or `PROT_NONE`, the pager wrote to a page that it took for writable. It now restores its protection after every call. A forbidden
access to such a static therefore passes; before, it crashed only until the pager next changed that page. The tests are `generated_loop_in_a_writable_constant_runs_natively`
and `protected_static_belongs_to_its_process`. A counter on the same page as the code of a static now costs two signals per call, as it does in a mapping.

**Cost.** A fault and a change of a static's protection test one flag. Once a run has generated code, they also search a map. Neither was timed.

## What remains

The traps miss an instruction that a program writes over its compiled code. An attempt treated such a page like the run's stack. A test that patched one of its
own functions then gave no verdict, with `a second fatal error`: the linker had put a function on that page which every allocation calls, also the signal handler's. It was undone.
Searching the written bytes instead cannot tell an instruction from the displacement of a jump, which is what patches usually are, and so would fail correct programs.

Data between functions can mislead the disassembly, which is used only after the limit.

## Tests

The scenarios `generated_*` and `long_generated_*` in `end_to_end/sources/native_code`, natively and under QEMU. A unit test compares the
decoder with iced-x86. The corpus's probes of the kernel's layers used a static, and now hide their instruction in the operand of another.
`patch_of_compiled_code_sees_the_simulated_cpu` is expected to fail.
