# Exhausted memory gave a wrong verdict, or none

Found by the independent test of the guard, and by the review of unsafe code.

Under `ulimit -d`, 200 processes failed with `panic: cannot map a stack`, and the bundle replayed as a pass. The guard passed the kernel's
`ENOMEM` from `mprotect` to the caller. Inside a known mapping that error can only be a refusal, so the attempt now ends without a verdict.

More than 3 GiB of modified statics filled the side heap, on which the report of that failure then failed too. The last 64 MiB are now
reserved for the end of the run, and the failure is an `unsupported` that names the limit. That reserve is the only cost.

The tests are `refused_stack_gives_no_verdict` and `too_many_copies_of_statics_are_a_named_limit` in `end_to_end/native_code.rs`.
