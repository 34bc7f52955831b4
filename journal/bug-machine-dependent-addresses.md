# The vDSO and `GLIBC_TUNABLES` changed addresses

Found by the independent tests of the guard and of replay under every command.

After a formatted backtrace, a failure did not replay under qemu-user. std allocates an entry for each object that `dl_iterate_phdr` lists,
and that list had the vDSO, with its random address, and the temporary directory of the archived libraries. The guard now defines that
function. It lists the executable and the libraries, by their file names.

With `--runner`, the caller's `glibc.rtld.optional_static_tls` changed the size of each thread's block, and so the stack's and the heap's
addresses. glibc reads it before the harness clears the environment. The runner now removes `GLIBC_TUNABLES`, and a build that still sees
a `glibc.rtld` tunable gives no verdict.

The fixes have no known cost. The tests are `loaded_objects_are_sent` and
`replay_ignores_the_search_path_of_a_library_and_the_tunables_of_the_caller` in `end_to_end/native_code.rs`.
