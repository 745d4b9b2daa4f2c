# TLS, and who may say what

**Problem.** Every node knew one secret, so any depot could take another's name and seal for it, which raises false alerts.

**A certificate for each node, from an authority of the fleet's own.** The name in a node's greeting must be its certificate's.
That was the small part. Once a name is proved, it still has to limit what is said, and reading each listener showed that
a depot could send Raft messages, propose any change to the catalog (an admin's token, say), and send another node a newer catalog.
`Mandate` now stands between the wire and the state machines, and news from a depot is believed only by a voter that asked for it.
It is outside the state machines because the catalog's fault tests propose changes from any node, on purpose.

The test has a thief with one depot's key offer a seal for another. Its control offers the same seal with the right key, and
gets the false alert. The control failed at first, for a fault in the forger; without it the test would have passed for no reason.

## The JDK's TLS or BoringSSL
Depots run without the optimizing compiler, which is where the JDK's fast AES is, so we expected a native library to win.
100 depots on four machines, the eleven programs at 11,112 facts/s, the same seed, one run each, at 6811b1a:

| | depots' cores | median depot, MiB | `missing` p50 / p99 ms |
| --- | ---: | ---: | --- |
| no TLS | 2.36 | 61.4 | 78 / 165 |
| the JDK's | 2.64 | 72.4 | 88 / 114 |
| BoringSSL | 2.66 | 72.9 | 96 / 150 |

It did not: a depot sends too few bytes for the cipher to matter. The p99s are the machines' noise. We kept the JDK's, which needs
no native library, until [backfills showed what that run had left out](tls-is-done-by-boringssl.md). TLS costs 12% of the depots' CPU and 11 MiB each, which puts
a depot over its 64 MiB.

## Tokens
They are in the catalog, so that a depot checks one with no call to anybody and goes on when the catalog is down. The price is that
a node which is cut off does not hear of a revocation. A delayed copy of "issue" could have brought a revoked token back, so it is
void if the token was revoked after it was proposed, as with programs. The audit log fails open: with a full disk the operator must
still be able to revoke a token.
