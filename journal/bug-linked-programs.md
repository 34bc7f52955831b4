# Programs shared constructors and C symbols

Found by the independent test of programs. Both faults were false passes, and come from linking all programs into one executable.

**Constructors.** A program found the `inventory` entries of every listed program. The build now pairs each constructor with the entry point
that has the same crate hash, and it runs only when that program starts.

The constructors of a library still applied to a program that does not link it. Cargo's graph cannot decide that, because rustc links only the
dependencies that a crate names. The wrapper therefore lets rustc print the link command of an empty binary that uses the program, which costs one
more rustc process per program. The build searches those archives for each constructor's symbol.

If a constructor that a program lacks has changed a static, that program's processes start from the values before all constructors of Rust, and
run their own. Repeating them in every process was rejected: each host would then modify those statics, which can be `shared_static`.
Nothing is reverted if one of those statics is shared, or if a constructor of Rust has changed a variable of C.

A first version exempted the reverted statics from `shared_static`, and an independent test of the fix showed a false pass. Now only a write after the constructors
counts as a modification. That test also found that `linkme` slices still hold the entries of all programs: the linker builds one section. No fix was tried.

**C symbols.** Two releases with one C function both called the first definition. The build now lists each strong unmangled symbol that
two packages from a path or git define in object files whose code or data differ. The guard traps such a function, and a call is `unsupported`.
A variable fails the build. A first version failed the build for functions too, which stopped the package's unrelated tests. The object files of two binaries
always differ, so for a `#[no_mangle]` in a binary only the symbol's section, its constants and the names that it refers to are compared. The check misses two
releases of one binary that differ only in a callee, and does not read LLVM bitcode.

The cost is that a rolling upgrade across a changed C file needs other symbol names in one release.

The tests are in `end_to_end/programs.rs`.
