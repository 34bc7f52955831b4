# tokio's listener received a signal after its handler was replaced

**Found by** an independent comparison with Linux: after `ctrlc::set_handler` or `SIG_IGN`, a graceful shutdown still started in 20 of 20 seeds.
On Linux it never does.

**Cause.** A signal woke the task that runs the process's action and tokio's listeners alike, through one counter.

**Fix.** Each has its own counter. Once a process has set an action, only the stand-in for tokio's handler advances that of the listeners, so they
receive a signal if that handler is installed, or if its replacement calls it.

**Cost.** In such a process a listener is woken one poll later, in the same instant.

**Test.** `listener_of_tokio_gets_a_signal_only_through_its_handler` in `end_to_end/sources/processes/signals.rs`.
