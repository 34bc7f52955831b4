# Fast cryptography rejected valid results

**Found by** the independent test of the facades.

| Symptom | Cause | Fix |
| --- | --- | --- |
| HMAC-RIPEMD160 of 256 bytes or more was a stand-in | SHA-1 was recognized by its length | The name of the digest's type must match too |
| ring rejected its own ECDSA signature after a conversion to DER | The template was found by all of the encoded prefix | It is found by 10 bytes within `s`. The real algorithm verifies the caller's encoding, with the template's suffix restored |

**Cost.** A search in a constant string per HMAC key, and a copy of the signature per verification.

**Still open.** A peer that uses a crate outside the table rejects every stand-in. The simulator cannot see that crate's check, so it cannot name
the error either. Editing more crates was not attempted.

**Tests.** `macs.rs` and `signatures.rs` in `end_to_end/sources/fast_crypto`. `fast_mac_equals_that_of_another_implementation` is expected to fail.
