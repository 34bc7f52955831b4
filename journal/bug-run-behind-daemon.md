# The run timeout missed a run behind a daemon

A review of the farm's assumptions found it. With `--runner` and `docker run` or `ssh`, an endless or stopped seed kept its job forever, because the
timeout summed only the CPU time of the runner's descendants.

A run never sleeps while its output is read. So once the wall time exceeds the timeout, a process tree that mostly sleeps for 10 s does not contain the run,
and the runner is killed. A ratio of CPU time to wall time was rejected, because load alone can make it small.

The cost is that time in a runner's queue now counts, and that the remote process can remain. `run_outside_the_process_tree_of_its_runner_is_limited_by_wall_time` shows it.

A test kept one run waiting until 38 other seeds had finished, and required that it not time out. At a load of 150 the campaign took
46 s, so this limit ended the run, as it should. It is now two tests: one has a wait of fixed length, and the other no run timeout.
