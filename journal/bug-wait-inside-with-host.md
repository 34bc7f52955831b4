# A wait inside `with_host` redirected the files of all hosts

**Found by** an independent test of threads under restarts.

**Symptom.** While a client waited for a host's lock inside `with_host`, another host's completed write went to the inspected host's
disk. If that host restarted during the wait, the client never woke, and a correct program was a `timeout`.

**Cause.** The inspected host was one field of the world, although a wait suspends the closure. After a restart, the suspended frames
referred to a freed thread.

**Fix.** The field belongs to the thread's state, which each coroutine carries with it. The end of a process in which another
process's task waits is `unsupported`. The closure cannot continue in the next process, because it can hold guards of the old one's
statics, and delaying the fault would make reading a value change the run.

**Cost.** One map lookup per blocking wait.

**Tests.** `wait_inside_with_host_does_not_redirect_the_files_of_other_hosts` and `restart_during_a_wait_inside_with_host`.
