# TLS without a certificate to distribute

**Problem.** The manual's recipe for a second machine was `--listen 0.0.0.0:7400` and `--farm http://HOST:7400`. It sent a token that can execute code on
every worker in clear. A test with a recording proxy showed `authorization: Bearer ...` in the second request.

**Constraints.** Operators choose their tokens, which can be short. A farm has up to four with different rights, and several coordinators that share only the
tokens and the ledger. A client has one token and nothing else.

| Option | Existing tokens | Offline guessing | Impersonation | Judgement |
| --- | --- | --- | --- | --- |
| The certificate's fingerprint in the token | All must be replaced | None | None | The strongest, but `openssl rand` no longer makes a token, and coordinators must share a key |
| One key derived from the token | Work | By anyone who connects | By a read token, if roles share the key | Rejected |
| A key per token, selected by SNI | Work | By anyone who sees the SNI | By the same token | Rejected |
| A random key, and Argon2 codes of it in an extension | Work | Slowed, not prevented | By the same token | Costs each client tens of MiB and ms, and needs an X.509 parser |
| A random key, authenticated by SPAKE2 per token | Work | None | By the same token | **Built** |

**Design.** `POST /api/certificate` carries five independent SPAKE2 messages, because the client does not know the index of its token and one state must not
be finished twice. The answer has the certificate, and per token a message and a keyed hash of the certificate. The first design bound the proof to the TLS
connection. That is unnecessary: the proof authenticates the certificate itself, so a relay gains nothing, and the client then opens an ordinary connection
with that certificate as its only root. No custom rustls verifier is needed. The exchange runs only after a certificate error, so a replaced coordinator
is verified again, and one with a public certificate is not affected.

An `http` URL beyond loopback becomes `https` instead of being refused. Workers' configurations and the bundle URLs in old reports then keep working.

**What does not hold.** The holder of a work token who can redirect another worker's connections can pose as the coordinator. That now also applies to a farm with
a public certificate, unless its clients set `RELAYSIM_CA_FILE`. The `spake2` crate states that it has had no independent audit. The path-restricted token that
a bundle URL's server receives still permits offline guessing of a weak token (`bug-token-sent-to-bundle-url.md`), but that server now needs a public certificate.

**Open.** An optional fingerprint suffix in generated tokens would exclude impersonation by the same token.

**Tests.** `farm::default_tls`, whose three tests failed before the change, and `proof_holds_only_for_its_token_certificate_and_request`.
