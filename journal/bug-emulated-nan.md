# QEMU selects another NaN (open)

Known from the manual, and reproduced by the review of known bugs. If both operands of an SSE instruction are NaNs, the hardware returns the
first, and QEMU 7.2 selects by their contents. A failure that sends such a result does not replay under that emulator.

## Attempts

Both were prototypes in C, run natively and under QEMU 7.2.

| Attempt | Result |
| --- | --- |
| Unmask the invalid-operation exception, and correct the result in its handler | Quiet NaNs raise no exception and set no flag, on either |
| Trap each addition like `cpuid`, and select the operand in the handler | The result is right, but an emulated addition takes 4,400 ns instead of 18 |

No other state shows that two NaNs have met, so the guard would have to trap every floating-point operation. At 240 times the cost, a poll with 40 ms
of arithmetic would take 10 s under the emulator. Correct programs would then be a `hang` or exceed the run timeout, which is worse than a mismatch that
names its cause.

`sum_of_nans_is_equal_under_an_emulator` shows the bug.
