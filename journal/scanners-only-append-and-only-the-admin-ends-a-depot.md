# A scanner's token only appends, and only the admin ends a depot

**The problem.** The least token that a scanner could have was one with the role `depot`. That reads every fact of its depot, private values included, and closes it.
And in a fleet on a manual clock, the token that a depot was founded with could close it for ever, or 1,000 years ahead. `AbuseIT` had that as a known bug.

**The decision.** There is a role `scanner`, which may post facts at one depot, and read `/v1/schema` and `/v1/me` as any token may. That is all that `ingest` and the Java client's appends call.
`CloseRights` is now the one place that says how far a token may close.

| token | may close, under a manual clock |
| --- | --- |
| a scanner's | not at all |
| issued with the role `depot` | a day ahead, as before |
| the depot's founding token | 20 years ahead. It was 1,000 years, and for ever |
| an admin's | 1,000 years ahead, and for ever |

**Options.**

- *Take reading and closing away from the role `depot`.* The Kafka source, backups and audits need both, so their tokens would stop working at the upgrade.
- *Hold the founding token to a day, like the others.* That is one rule less. But whoever tries a 24-hour alert on a manual clock closes two days ahead with that token, and a played year of traffic goes further.
  The 20 years are a judgment, not a measurement. A close so far ahead still stops a depot whose facts carry the real date, so the founding token is no token for a scanner.
- *Answer 403 to a close that is too far ahead.* It stays 400, which is what every token gets for the same mistake under a wall clock. A close for ever gets 403, and is audited.

[The earlier entry](bugs/x8-a-depot-could-end-itself-and-the-tally-nodes.md) kept the founding token's power because scripts that play traffic ended their input with it. They now pass the admin's token for that one call.

**What a scanner still learns.** A fact that is held is acknowledged again after its close, and one that is not gets 409. So a scanner that knows all the other columns of a fact can test a guess at its private value. Retries need that reply.
