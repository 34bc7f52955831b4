# No runtime is first in, first out (deliberate)

**Found by** the review of known bugs: a test that expects a spawned task to have run after `yield_now` failed in 5 of 8 seeds. On tokio's
current-thread runtime it passes.

**Cause.** The seed selects the next of the runnable tasks, in every runtime.

**Why it stays.** That choice is how a campaign finds races between tasks, and [the manual](../docs/tokio.md#task-order) promises it. tokio
does not promise its order: the documentation of `yield_now` says that the same task can be polled again at once. Code that needs the
order can await the task's handle or a channel.

**Test.** `current_thread_runtime_has_both_orders_after_a_yield_and_fails_by_seed` requires both orders.
