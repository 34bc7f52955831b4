# Hosts lost a constructor's thread-locals, and shared floating-point flags

Both were found by the independent test of the fix for [shared C statics](bug-shared-c-statics.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `__thread` variable that a constructor had set had its initial value in hosts | Unless the constructors were repeated, only statics were copied | The bytes that constructors of C change in the thread's block are copied to the first thread of each process. If they hold an address, the constructors are repeated instead |
| `fetestexcept` saw another host's overflow | A switch saved only the control bits | It saves the flags of SSE and x87 too |

**Cost.** A switch reads the x87 status word, and loads MXCSR if the flags of the two threads differ.

**Tests.** `constructor_sets_thread_local` and `floating_point_flags_belong_to_a_thread` in `end_to_end/sources/native_code`.
