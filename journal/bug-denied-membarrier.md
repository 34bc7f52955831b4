# papaya ended the run as `real_syscall`

Found by the independent test of process state. Its collector asks the kernel for `membarrier`, which the guard denied. The call now fails with
`ENOSYS`, as on a kernel without it, so callers use their fallback. The test is `system_calls_of_libraries_are_served`.
