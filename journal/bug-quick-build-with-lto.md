# Fat LTO crashed the compiler in a quick build

Found by an independent test of the build. With `CARGO_PROFILE_RELAYSIM_LTO=fat` and without `--release`, rustc got SIGSEGV in
LLVM's `DwarfDebug::finalizeModuleInfo`, on `examples/relay-chain`.

The first guess was the quick profile's incremental compilation, but it crashed without that too. The trigger is
`-sanitizer-coverage-gated-trace-callbacks`, which only quick builds have. It saves calls that LTO inlines anyway, so it is
now omitted whenever the profile has LTO. The fault within LLVM was not isolated.

**Test:** `quick_build_has_the_gate_only_without_lto` checks the flags. The example was built once with those settings, which
takes minutes.
