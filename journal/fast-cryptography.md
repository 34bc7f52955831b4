# Fast cryptography

## Problem

At eed4887, `srtp-forwarder` took 7.4-9.6 µs per delivery and `quic-chain` 26-37 µs. The targets were 2 µs, and 7e6
deliveries in 60 s, which is 8.6 µs. **Both are missed**; [the results](#results) show what remains.

## Reaching the libraries

Only the last option was built.

| Option | Assessment |
| --- | --- |
| A rustls provider | Needs changes to the user's code, and misses SRTP |
| Wrap C and assembly symbols at link time | ring's modes and P-384 are Rust, its assembly entry points change within 0.17, and RustCrypto has no C |
| Patched packages, as for tokio | Changes cargo's graph and `links` keys, and an edit that does not compile breaks every test |
| **The rustc wrapper compiles an edited copy** | Cargo's graph is untouched. After a compile error, the wrapper compiles the original with a marker |

Edits are prologues, found with syn by type and function name, whose parameters bind by position. The same assertions
passed with ring 0.17.3, .7, .8, .11 and .14, and aws-lc-rs 1.6.4, 1.10.0, 1.13.3, 1.15.2 and 1.20.0. CI runs the newest.

## The stand-ins

A stand-in that one side applies and the other does not is a phantom bug, so each is equal in all libraries and leaves as
much as possible real.

| Operation | Stand-in | Rejected by analysis |
| --- | --- | --- |
| AEAD | A keyed hash and an arithmetic keystream. The key is a hash of one real tag. If opening fails, the real cipher tries | A null cipher hides a missing decryption |
| Signatures | A real signature of a fixed message, whose last 16 bytes are masked with a hash of the message. Real verifications are cached | A hash of the public key needs a table of algorithms and encodings across libraries, and DER |
| Key agreement | A hash of both public keys, so real static keys work | With a pool of real keys, a wrong key sometimes succeeds |
| HMAC-SHA1 | From 256 bytes: a hash of the message and of the real tag of an empty one | Replacing all HMACs invalidates stored credentials and tokens |

**Signatures with shards.** The table of templates was a channel between hosts: a verifier in another shard lacked the signer's template, and the
first signer in the run decided which signature was real. [The detector](shared-state-detection.md) found it in `quic-chain`, as a write to a template's
count. A template is now the real signature of a fixed message, made once per process and key, and a stand-in is that template XOR a hash of the message,
so a verifier needs only a cache. "The first message of each process is real" was rejected, because one Ed25519 key would then give one message two
signatures. A message of under 32 bytes is signed for real instead, for self-tests. An invalid signature now costs up to six real verifications.

Wrong guesses:

- All of our own tests passed, and then str0m refused to start: its DTLS library checks known answers. The first nonce of
  each key, and ChaCha20's header protection, are now real.
- AES-CTR was 13% of SRTP's profile, and 22% in cache, so a cheap keystream should have gained that. Scalar versions were
  slower than AES-NI: 458 against 204 ns per packet (e85888e), probably because store forwarding fails. With SSE2 it took
  188 against 288 ns (f708145). Side by side on one core, that gained 1% at full size (-1 to 5%, 6 machines) and 5% in cache
  (-3 to 12%, 4 pairs). A cipher without a tag cannot recognize real ciphertext, so it was removed.

## Results

CPU µs per delivery as median (range) of six one-core machines of family 26, one run each, with `--release` at 5fcc7da. Variants ran
one after another, and a machine's speed drifted by up to 2x, so the gains are medians of each machine's ratio.

| Variant | SRTP, 60 virtual s | Own gain | QUIC, 120 virtual s | Own gain |
| --- | --- | --- | --- | --- |
| eed4887 | 8.6 (7.4-9.6) | | 30 (26-37) | |
| SHA-NI, with all other changes since | 6.9 (5.0-8.4) | 1.19x (1.05-1.59) | 38 (22-42) | 0.84x (0.76-1.30) |
| Stand-ins | 4.9 (3.9-7.0) | 1.25x (1.11-1.63) | 17 (12-28) | 2.0x (1.4-2.4) |

SHA-NI was not timed alone; a prototype gained 1.74x on SRTP. Hashes of both programs are equal under
`qemu-x86_64 -cpu Nehalem`, in both modes. There, 3,700 SRTP deliveries take 117 s, because each instruction is a signal.
The HMAC of one packet takes 150 ns, against 900 with SHA-NI. In cache, that alone gains 1.63x (1.60-1.85, 4 pairs).

The roofline is the same program with 12 sessions and no faults, so its data is in cache. The simulator is 23% of that
profile for SRTP and 31% for QUIC. Profile-guided builds at f708145:

| Program | In cache | Full size, 600 virtual s | Target |
| --- | --- | --- | --- |
| SRTP | 1.7 (1.3-2.7) | 3.9, 5.0, 5.3 | 2 |
| QUIC | 2.9 (2.5-5.3) | 12.4, 14.9, 18.6 | 8.6 |

At full size, cryptography is 5% of QUIC's profile, quinn and the application 57% and the simulator 31%. The libc facade,
quinn-udp and `errno` are about 2% together. Clocks, entropy and isolated statics have no symbol above 0.4%. SRTP's hottest
instructions are first loads in a session's context, whose hash table, replay detector, cipher and keys are separate blocks.
What remains in both is therefore memory latency, not cryptography.
