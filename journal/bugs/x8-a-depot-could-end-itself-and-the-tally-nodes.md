# X8: a scanner could end its depot, and a depot could halt tally nodes

**Found by** the review of 08e68a77.

**How it showed.** Both were known by reading. `LyingDepotTest` then halted a tally node in half of its seeds, in five ways.

**Cause.** Any token of a depot could close for ever, and that was not audited. A twin checked a depot's seals and tuples with invariants, or not at all, and only after it had taken a part of them.

**Fix.** A close for ever is audited, and takes the admin's token. The depot's founding token will do only while its clock is manual, since its holder then says when the input has ended.
A twin checks a whole message before it takes any of it, and drops it. In a simulation that is still a failure (`Watchdog.sawDefect`), unless the test expects lies. An answer that a lie brings behind its progress suspends its program (W1). The fuzzer no longer excuses any halt.
A node that has been removed may no longer propose an expiry or draw on a cap, and the proxy's tap adds only to a file of its own kind.

**Test.** `LyingDepotTest`, `AbuseIT` and `TapFileTest`.

**Cost.** A script that retires a depot with a scanner's token, or under a wall clock with the depot's, gets 403. A twin reads each row and seal twice, which was not measured.
A thief can still spoil or suspend the programs that read their depot, and the tap can still create a new file.

## Attempts to break it
With a depot's token, a close just short of for ever got 400, and one for ever and ahead got 403. The wall-clock scenario of the independent check, in which a depot leaves, still passes. `MandateTest` now covers the removed node.

A depot that Kafka feeds has a manual clock in a fleet on the wall clock. Its founding token could still end it, and so could any producer, by one mark with the greatest time.
The first now gets 403, and the second is refused like any mark that is far ahead (`KafkaLossIT`).

## A close far ahead
In a fleet on a manual clock, a scanner's token could still close 1,000 years ahead, which ends a depot just as well. A token that was issued for a depot may now close at most a day past the site's time of day, whatever the clock (`AbuseIT`).

**Cost.** Played traffic that runs further ahead needs the founding token or the admin's. So does a Kafka source that plays it.

**Attempts to break it.** By reading, no documented use meets the bound: `ingest`, `bench` and `chaos` take the founding token, and the examples close in the past.
But the founding token is known by its name and by never expiring, so a scanner's token that was issued just so passed for it. That name now gets 400 for a token that never expires (`AbuseIT`). One that was issued earlier keeps its powers until it is revoked.

## What stays open
In a fleet whose clock is manual, the founding token can still close its depot for ever (`AbuseIT`, as a known bug). Whoever plays recorded traffic ends its input with exactly that call and that token, and the reproductions of D6 and N2 require its 200.
Nothing in the request or the fleet tells a thief's call from theirs, so no rule can refuse the one and take the other. The operator can keep that token from the scanners, or revoke it.

A node that was down during a revocation, and then cannot reach the catalog, accepts that token until it does. It has received just what a node has that is cut off with no revocation, and that one must go on acknowledging facts. So only a token that expires can be shut out there.
