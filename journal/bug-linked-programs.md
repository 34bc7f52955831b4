# Programs shared constructors and C symbols

Found by the independent test of programs. Both faults were false passes, and come from linking all programs into one executable.

**Constructors.** A program found the `inventory` entries of every listed program. The build now pairs each constructor with the entry point
that has the same crate hash, and it runs only when that program starts.

The constructors of a library still applied to a program that does not link it. Cargo's graph cannot decide that, because rustc links only the
dependencies that a crate names. The wrapper therefore lets rustc print the link command of an empty binary that uses the program, which costs one
more rustc process per program. The build searches those archives for each constructor's symbol.

If a constructor that a program lacks has changed a static, that program's processes start from the values before all constructors of Rust, and
run their own. Repeating them in every process was rejected: each host would then modify those statics, which can be `shared_static`.
A constructor that has changed a shared static cannot run again, so every program keeps what it has changed; at first, that stopped all reverting.
An attempt also reverted the shared static while a program ran its constructors, and restored it afterwards, unless it held an address. It passed
`program_lacks_a_constructor_that_changes_a_shared_and_an_isolated_static`. But in an independent test, two programs took their indices from a shared registry; both
then got index 0, and one silently counted into the other's entry. It was undone, and that test is expected to fail. Nothing is
reverted if a constructor of Rust has changed a variable of C.

A first version exempted the reverted statics from `shared_static`, and an independent test of the fix showed a false pass. Now only a write after the constructors
counts as a modification. That test also found that `linkme` slices still hold the entries of all programs: the linker builds one section.

**Slices.** The build now lists the entries of each program, and edits linkme to ask the guard for the extent of a slice. Entries that are not adjacent are
copied once, if an object file shows that they are constants; bitcode for LTO does not. An independent test found that a copy breaks `ptr::eq` with an entry's static, so
nothing is copied if a relocation refers to an entry. Code that reads `__start_NAME` itself has that address as a constant, so it cannot get a value per process.

A named error was built for such a raw section: the build failed if a program's crates name `__start_NAME` and the section has an entry of a crate that
the program does not link. It named a program that counts the entries. It also rejected a correct one that only looks up its own entry, and passes today,
so it was not kept. Both read the same bytes, so a trap at the read would not separate them either.

`program_lacks_the_section_entries_of_a_library_that_it_does_not_link`, `program_lacks_foreign_linkme_entries_*` and
`program_that_names_a_linkme_entry_lacks_foreign_ones` are expected to fail.

**C symbols.** Two releases with one C function both called the first definition. The build now lists each strong unmangled symbol that
two packages from a path or git define in object files whose code or data differ. The guard traps such a function, and a call is `unsupported`.
A variable fails the build. A first version failed the build for functions too, which stopped the package's unrelated tests. The object files of two binaries
always differ, so for a `#[no_mangle]` in a binary only the symbol's section, its constants and the names that it refers to are compared. The check misses two
releases of one binary that differ only in a callee, and does not read LLVM bitcode.

Fat LTO refuses a `#[no_mangle]` name that occurs twice, so `--release` failed for every test of such a package; an independent test found that. The build
now repeats without LTO after that error, which also gives the check its object files. Such a package is compiled twice, and its runs lose the speed of LTO.

The cost is that a rolling upgrade across a changed C file needs other symbol names in one release.

The tests are in `end_to_end/programs.rs`.
