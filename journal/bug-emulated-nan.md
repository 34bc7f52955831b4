# QEMU selects another NaN (open)

Known from the manual, and reproduced by the review of known bugs. If both operands of an SSE instruction are NaNs, the hardware returns the
first, and QEMU 7.2 selects by their contents. A failure that sends such a result does not replay under that emulator.

## Attempts

The first two were prototypes in C, run natively and under QEMU 7.2.

| Attempt | Result |
| --- | --- |
| Unmask the invalid-operation exception, and correct the result in its handler | Quiet NaNs raise no exception and set no flag, on either |
| Trap each addition like `cpuid`, and select the operand in the handler | The result is right, but an emulated addition takes 4,400 ns instead of 18 |

The third was in the product. The build listed the 16 SSE forms of addition, subtraction, multiplication and division. The guard trapped them only if a probe at
start-up got the wrong NaN, so native runs were unchanged. These are single runs of a quick build, at a load average of 150 on 32 cores:

| Under QEMU 7.2 | Without the traps | With them |
| --- | --- | --- |
| The sum of two NaNs is sent | Another hash | The native hash |
| One second of a mixer of 16 audio streams | 0.24 s, with start-up | 2.8 s |
| 20 seconds of that mixer in one poll | Passed in 1.1 s | `hang` |

So the fix is exact, but fails correct programs that have no NaN. That is worse than a mismatch that names its cause, and it was undone.

## Why no cheaper trap exists

Two quiet NaNs raise no exception and set no flag, and a NaN can come from a constant or a packet. So only a test at each operation can find them. A jump to such a test
needs 5 bytes, and an operation on two registers has 3 or 4, which leaves the signal. Exempting its time from the timeout would make an endless loop of arithmetic no `hang`.

Not built: a second replay with the traps after a mismatch. It would need the VEX and fused forms too, and would not help a campaign that runs under the emulator.

`sum_of_nans_is_equal_under_an_emulator` shows the bug.
