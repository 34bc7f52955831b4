# A huge panic message that poisoned a lock was never saved

An independent test of the debugging commands compared two buffers of 4 MiB under a lock. The seed was reported as not run, without a location or a bundle.

The summary truncates a message. But the harness afterwards replaced a `PoisonError` with the whole message of the first panic, and the bundle exceeded its limit on values.
A destructor's message reached a note in the same way. Each panic is now truncated when it is recorded, at no cost.
`failure_is_saved_if_a_panic_with_a_huge_message_poisons_a_lock` shows it.
