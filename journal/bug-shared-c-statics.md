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

## The heap behind inherited variables

Hosts still shared a counter that an inherited variable pointed to, because they only read that variable. The guard now records the blocks that
constructors and the set-up function get from `malloc`, and copies those that inherited variables lead to and shared ones do not. From a host's
first use of such a variable, a difference is `shared_static`. A library that only invariants use is thus exempt.

The first version was run on 22 correct programs whose set-up function calls OpenSSL, SQLite or zstd. Of the 18 that passed before, it failed 10, all
with OpenSSL in both the set-up function and a host; one SHA-256 digest in each sufficed. OpenSSL keeps its method store and its list of threads
on the heap, and a static executable does not tell which blocks are its own. Nothing is therefore compared once the set-up function has initialized
OpenSSL, and all 18 pass again. `heap_of_another_library_needs_a_declaration_after_set_up_of_openssl` is expected to fail.

## Cost

A test whose set-up function and hosts both modify C statics needs `share_statics("c::*")`. Repeated constructors add to each start of a process.
The same declaration is now needed if hosts modify only such heap memory, even if that is a harmless cache. Each `malloc` tests one more flag.

## Tests

The scenarios `library_statics_*`, `*_modifies_library_*`, `*library_heap*` and `*_draws_in_each_process` in `end_to_end/native_code.rs`, and
`openssl_in_set_up_and_in_a_client` in `examples/published-crates`.
