# An inherited `panic = "abort"` was ignored

**Found by** the review of the fix that reads `panic` from the release profile.

**Symptom.** With `[profile.relaysim] inherits = "dist"` and `panic = "abort"` in `dist`, a host's `catch_unwind` caught a panic
that ends the production process, and the seed passed.

**Cause.** The build read only the profiles `relaysim` and `release`, and passed `-C panic=abort` on to the compilation of a test.

**Fix.** It follows `inherits` through the manifest, cargo's configuration and the environment, and takes the flag out of the
rustflags. It cost nothing.

**Tests.** `panic_strategy_follows_inheritance_overrides_and_rustflags` and `panic_strategy_is_removed_and_returned`.
