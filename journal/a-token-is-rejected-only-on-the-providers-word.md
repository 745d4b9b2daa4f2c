# An OIDC token is rejected only on the provider's word

**The problem.** Two standard kinds of token were refused. A roles claim that is named by a URL was split at its dots, and so was never found. The type `application/at+jwt` was refused, although `at+jwt` was accepted.
Reading the rest of sign-in showed more. These were found by reading, and not reproduced on the old code.

| fault | now |
| --- | --- |
| Once the library's limit on fetches was reached, a token with a new key got 401, "sign in again". A stranger's made-up key ids could use that limit up | it waits for the next fetch, which begins within a second unless one is under way |
| With the provider down, a token with a key that the node had not seen got 401 | 503, which names the provider |
| A fetch ran on the one thread that checks tokens, so a provider that hung held up everybody | it has its own thread, and only the tokens that need it wait |
| An issuer with or without a final `/` that differed from the provider's gave every person a 401 | the discovery document's `issuer` is compared, and the 503 names both spellings |
| A password in the issuer's address could be quoted in a 503 to a stranger. `config/oidc.json` could name keys over plain http | both are refused, at founding and at each start |
| `scope` was taken for one role | it is split at its spaces |
| `WWW-Authenticate` had no `error` | `invalid_token` or `insufficient_scope` |

**Claims.** A name is first looked up whole, and then split at each dot in turn. So `realm_access.roles` keeps working, and so does a path through a client id with dots. An escape for dots would have needed a change to every configuration that has a URL.
Only `scope` and `scp` are split at spaces. Splitting any string would make an admin of somebody whose one group is called `former tallymark-admin`.

**Keys.** Nimbus still parses and verifies. Its chain of cache, rate limit and outage tolerance is replaced by `ProviderKeys`, because the chain hides whether the keys that it returns are fresh, and that decides between 401 and 503.
Answering 503 whenever the rate limit is reached was the smaller change. But then a new key does not work for as long as the limit lasts, and a forged token is told to try again.

**Not done.** EdDSA needs a further library, so it is refused with that cause. No real provider was tried: `OidcSignInTest` has a mock on loopback.
