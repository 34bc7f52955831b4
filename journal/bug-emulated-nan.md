# QEMU selects another NaN (open)

Known from the manual, and reproduced by the review of known bugs. If both operands of an SSE instruction are NaNs, the hardware returns the
first, and QEMU 7.2 selects by their contents. A failure that sends such a result does not replay under that emulator.

No fix was tried. Quiet NaNs raise no exception that the guard could trap, so the build would have to add code to every floating-point operation.

`sum_of_nans_is_equal_under_an_emulator` shows the bug.
