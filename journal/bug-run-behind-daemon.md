# The run timeout missed a run behind a daemon

A review of the farm's assumptions found it. With `--runner` and `docker run` or `ssh`, an endless or stopped seed kept its job forever, because the
timeout summed only the CPU time of the runner's descendants.

A run never sleeps while its output is read. So once the wall time exceeds the timeout, a process tree that mostly sleeps for 10 s does not contain the run,
and the runner is killed. A ratio of CPU time to wall time was rejected, because load alone can make it small.

The cost is that the remote process can remain. `run_outside_the_process_tree_of_its_runner_is_limited_by_wall_time` shows it.

## A runner that waits was killed too

A test kept one run waiting until 38 other seeds had finished, and required that it not time out. At a load of 150 this limit ended the run, and the test was split into two weaker ones.
An audit of the changed tests found that it had been right: a wrapper that waits for a lock or in a queue lost its seed, which release 0.1.0 ran.

Every build writes the protocol's preamble when it starts, so the wall time now counts from the runner's first output. Without output it counts after 10 minutes, which still ends a connection
that hangs. `waiting_run_is_named_and_neither_times_out_nor_delays_prefetched_seeds` is restored, and its wait now lasts at least 16 s. The stand-in for a daemon's client now prints the preamble, as a real one does.

An independent test of that found two more waits: after a line such as "queued", and after the run had ended. Only the preamble now starts the wall time, and the
summary ends it (`runner_can_wait_after_its_run_has_ended`).

**Cost.** An endless run behind a runner that holds back all output ends 10 minutes later.

A review found that the restored test's runner printed a line, so no end-to-end test had a silent one. Each now has its own test. A silent runner that never ends takes
those 10 minutes, so only `silent_runner_times_out_after_the_wrapper_timeout` covers it, with a shifted start time.
