# Programs shared constructors and C symbols

Found by the independent test of programs. Both faults were false passes, and come from linking all programs into one executable.

**Constructors.** A program found the `inventory` entries of every listed program. The build now pairs each constructor with the entry point
that has the same crate hash, and it runs only when that program starts. The constructors of a library still apply to a program that does
not link it. That needs each program's own dependency graph by crate hash, and was not tried.

**C symbols.** Two releases with one C function both called the first definition. The build now lists each strong unmangled symbol that
two packages from a path or git define in object files whose code or data differ. The guard traps such a function, and a call is `unsupported`.
A variable fails the build. A first version failed the build for functions too, which stopped the package's unrelated tests. The check does not
see a `#[no_mangle]` in a binary's own source, or one that is LLVM bitcode.

The cost is that a rolling upgrade across a changed C file needs other symbol names in one release.

The tests are in `end_to_end/programs.rs`.
