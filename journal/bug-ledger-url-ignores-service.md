# `--ledger-url` ignored `PGSERVICE`, and refused forms of libpq

**Found by** an independent test of the operator's tools.

**Symptom.** With a service that has `sslmode=verify-full`, psql refused a server without TLS and the coordinator connected.
`hostaddr=A,B`, `port=P,Q`, `password=a+b` and `postgres://USER@/DB?host=H` failed.

**Cause.** The list of security variables lacked `PGSERVICE`, and also `PGREQUIREPEER`, `PGSSLCERTMODE` and `PGSSLNEGOTIATION`.
Only the hosts before the path were split, and the query was decoded as an HTML form.

**Fix.** Those variables are refused by name unless every connection satisfies them, as the manual promises. Lists in parameters
are split by host, `+` and `#` are literal (a later test found that `#` hid a following `sslmode`), and credentials without a host become parameters.

**Cost.** A coordinator with `PGSERVICE` in its environment no longer starts.

**Tests.** The unit tests of `relaysim-farm/src/server/ledger_url.rs`.
