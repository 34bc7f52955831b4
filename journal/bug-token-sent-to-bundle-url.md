# The token went to the server of any bundle URL

**Found by** a review of the farm's deployment, and reproduced with a mock server.

**Symptom.** `relaysim replay URL` sent `RELAYSIM_TOKEN` to the URL's server, even if `RELAYSIM_FARM` named another farm. A submit
token is access to the workers' accounts.

**Cause.** Downloads used the ordinary client, which trusts each of its URLs.

**Options.**

| Option | Judgement |
| --- | --- |
| Contact only `RELAYSIM_FARM` if it is set | Leaves the leak for everyone who uses `--farm` |
| Require `RELAYSIM_FARM` | Breaks each printed `replay` command on a laptop that has only the token |
| Let the server prove that it knows the token | Gives anyone a value against which to guess the token, and the proof can be relayed |
| Send a keyed hash of the path | Chosen, and the only one that was built |

**Fix.** A download for a bundle's URL sends BLAKE3 of the request's path, keyed with the token. The coordinator accepts that for
reading this path, with the token's rights. A foreign server can thus read one object whose key it already knew, and can guess
a weak token offline. Replay still executes the build that the URL names, as it does for an export. A proxy of a plain `http`
farm still sees the token of other commands, which only TLS prevents.

**Cost.** A new CLI cannot download from an old coordinator; the two are upgraded together anyway.

**Test.** `farm::access::server_of_a_bundle_url_can_read_only_that_bundle`.
