# Native code that the guard did not see

Found by the independent tests of the guard and of dynamic builds. The gaps in shared libraries were already in the manual.

| Symptom | Cause |
| --- | --- |
| A shared library's constructor, or one with a priority below 100, sent the real time, and the seed passed | The entry point was a constructor of priority 100 |
| `target_clones` and libm's `cexp` gave another hash on another CPU | The loader runs IFUNC resolvers before any trap exists |
| In a shared library, `cpuid` saw the real CPU, and under qemu-user `syscall` reached the kernel. Natively, `qsort`, `gmtime_r` and OpenSSL were escapes | Only `rdrand` was trapped there, and seccomp can only deny |
| `rdrand` in assembly drew real entropy | Decoding stopped at the next label, and skipped symbols without a type |
| Replay loaded the machine's copy of a library | Another library's `DT_RPATH` precedes `--library-path` |

## Fix

- The entry point is in `.preinit_array`, which precedes the constructors of libraries too. It calls those of the C runtime itself, and
  all others under the guard, in the order of `DT_NEEDED`. A function that precedes it in that array is `unsupported`.
- The build lists the trapped instructions of each library, and the guard arms them as it does the executable's. The archived copies
  are no longer edited. Editing them cannot work for `cpuid`, which resolvers execute before a handler exists.
- Once `cpuid` is trapped, the guard clears libgcc's `__cpu_model` and glibc's FMA bits, and repeats the resolvers of the executable and of libm.
- Other shared libraries were first left out, because each has a private `__cpu_model` without a symbol. But no constructor has run by then, so the
  guard clears all of such a library's `.bss`. It repeats its resolvers, and binds the references to its exported ones again.
- A global symbol without a type is a function. A label is decoded if decoded code continues at it or branches to it. Decoding every
  label was rejected: a trap inside a table of constants would corrupt the table.
- The runner inhibits the search path of every archived library.

## Resolvers that cache or have versions

Repeating a resolver did not help if it had cached the features in a variable that starts at another value than 0. An independent test also found that
binding by name called the wrong version of a symbol, after which such symbols were skipped.

The build now replaces the first 8 bytes of each resolver under test by code that returns its own address. The guard restores them, so the resolver
first runs with `cpuid` trapped, and the address in each slot identifies the version. That replaces the clearing of `.bss`.

A static executable needs glibc's resolvers before the guard starts, and only names tell them apart. One whose name starts with `__` or ends with `_ifunc`
is therefore only repeated. [Generated code](bug-generated-code.md) has its own entry.

## Cost

A dynamic build arms the system calls of libc.so in each run, which copies those pages. That time was not measured.
A library whose constructor reads the real clock or a file now ends the run, as it does when it is linked statically.

## Tests

`end_to_end/native_code.rs` links one C++ library both ways, and compares the hashes with those on an emulated CPU.
