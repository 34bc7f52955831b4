# Fast cryptography rejected valid results

**Found by** the independent test of the facades.

| Symptom | Cause | Fix |
| --- | --- | --- |
| HMAC-RIPEMD160 of 256 bytes or more was a stand-in | SHA-1 was recognized by its length | The name of the digest's type must match too |
| ring rejected its own ECDSA signature after a conversion to DER | The template was found by all of the encoded prefix | It is found by 10 bytes within `s`. The real algorithm verifies the caller's encoding, with the template's suffix restored |
| A signature that was normalized to a low `s` was rejected; the manual listed this | `order - s` changes those 10 bytes and the suffix | If no template matches, the last 26 bytes are negated for each of four curves. Generating only low values was rejected, because it would hide a missing normalization |

**Cost.** A search in a constant string per HMAC key, and a copy of the signature per verification.

## Peers with another implementation

A documented limit, which the review of known bugs reproduced: chacha20poly1305 rejected ring's second packet in 8 of 8 seeds.

The build now adds a marker to each crate of a list, and `use_fast_crypto` leaves the ciphers, or the public-key algorithms, real if the executable
has such a marker. The stand-in of HMAC-SHA1 was deleted: every user of it links the sha1 crate, so nothing shows a second implementation, and a
stored tag cannot be recognized.

| Rejected by reasoning | Why |
| --- | --- |
| A usage error that names the crate | Many programs link it for something else, and pass today |
| Confirm a failure with real cryptography | That run draws other entropy, so it would discard real failures |

**Cost.** Such executables, and SRTP with HMAC-SHA1, lose [the measured gain](fast-cryptography.md#results): 2.0x for QUIC and 1.25x for SRTP. It was
not measured again.

**Still open.** An implementation outside the list, such as a C library that a build script links. No fix exists that keeps the stand-ins:

1. Such a peer accepts only the real tag, so the sender must compute the real one for each message that the peer will verify.
2. The sender seals a message before it is known who verifies it. The choice must therefore be made from the executable.
3. Whether arbitrary code computes a given function is undecidable, so the only sound choice is the real algorithm everywhere. That is a run without `use_fast_crypto`.

A named error needs the same knowledge: the peer's rejection is an ordinary comparison of bytes in its own code.

**Tests.** `signatures.rs`, `mixed_ciphers.rs` and `mixed_public_keys.rs` in `end_to_end/sources/fast_crypto`.
