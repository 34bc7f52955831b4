# The example control-plane failed without a planted bug

**Found by** an independent run of the examples: `timeout` in 1 of 50 seeds.

**Cause.** The verdict was right. The scheduler lost power during a TLS handshake, after the gateway's data had been acknowledged.
Neither tonic's `connect_timeout` nor its request `timeout` covers the handshake, so the gateway's channel waited forever.

**Fix.** `ClientTlsConfig::timeout`, at no cost. Seeds 91000 to 91099 pass.

**Test.** The example's `request_ends_if_the_handshake_stalls`, which failed 3 of 3 seeds without it.
