# Hosts shared C statics without notice

Found by the independent tests of the guard and of dynamic builds. The set-up function's case and that of shared libraries were in the manual.

| Symptom | Cause |
| --- | --- |
| A session counter in C survived a restart, so a test for reused IDs passed | A constructor of any library had stored a heap pointer, which was taken for a change by the set-up function |
| Two hosts shared a counter after the set-up function had called an unrelated library | One modified variable made all of them shared |
| Two hosts shared a counter in a shared library. Its exported variable was 0 on the second host | Its segments were not paged, but a copy relocation had moved that variable to the executable's |
| A constructor's random ID was equal in all processes | Constructors were repeated only if they had allocated |

## Fix

Each process repeats the constructors of C, like those of Rust, if they leave heap memory, draw entropy or read the process ID.

After the set-up function has modified a C variable, hosts inherit the values, so its objects stay valid. A host's modification is then
`shared_static`. Sharing only the modified library was rejected: the executable does not tell which archive a variable is from, and that
library's counters would still be shared silently.

The writable segment of each shared library outside the C runtime is paged as one variable.

A first version crashed in every dynamic build. lld appends the targets of copy relocations after the aligned end of the paged
section, which shifted the page indices of the libraries. Those few variables are now exchanged one by one.

An independent test of the first version found these regressions:

| Fault | Fix |
| --- | --- |
| Hosts lost registrations that changed only the heap | Every constructor from the first that modifies a C variable is repeated |
| Hosts lost a Rust constructor's call into C | The two languages are then repeated together |
| A restart reset a variable of `share_statics` | Sharing a constructed variable stops the repetition, and hosts inherit the others |
| Lazy binding counted as a modification, so zlib's `crc32` in the set-up function was `shared_static` | Undone: shared libraries are then shared as before, and invariants may use them |
| A constructor's floating-point mode did not reach hosts | Each process starts with it |
| Linking GLib or libsystemd failed every seed | A library's constructor first reads a clock of 0, and each process repeats it with its own. libcap's `prctl` gets an error |

The build's copies of libraries now bind their functions at start-up, so only real modifications remain, and shared libraries follow the rules of
static ones. A library with an undefined symbol keeps lazy binding, because it would not load otherwise.

## The heap behind inherited variables: failed

State that an inherited C variable points to is still shared without notice, and
`heap_of_a_library_that_the_set_up_function_has_called_needs_a_declaration` is expected to fail.

A check was built. It recorded the blocks that constructors and the set-up function got from `malloc`, and copied those that inherited variables lead to.
From a host's first use of such a variable, a difference was `shared_static`. It named the shared counter in static and dynamic builds, but it failed correct programs:

| Correct program | What changes |
| --- | --- |
| OpenSSL in the set-up function and in a host: 10 of 18 programs that pass, one with only a SHA-256 digest in each | Its method store and its list of threads |
| With OpenSSL exempt, an independent test: the set-up function opens SQLite, and hosts copy a `static const shared_ptr` | A reference count that is held across a wait |
| The same test: ICU's `ucnv_open` in the set-up function and in hosts | The same |

A harmless reference count and a count of sessions are the same increment, so no comparison separates them. The check was undone.

## Cost

A test whose set-up function and hosts both modify C statics needs `share_statics("c::*")`. Repeated constructors add to each start of a process.

## Tests

The scenarios `library_statics_*`, `host_modifies_library_after_set_up` and `*_draws_in_each_process` in `end_to_end/native_code.rs`.
