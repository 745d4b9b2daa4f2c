# D36: a wrong year in a close, and a retention that landed late, deleted facts

**Found by** a model-written reading of the project's own records, and shown on real fleets.

## A wrong year in one close

**How it showed.** A manual fleet kept facts for a week. One `depot close --all` named next year, and yesterday's acknowledged scans were gone within seconds.

**Cause.** `RetentionTime` took the median of the depots' plain closes, with no limit by the time of day. [A fix had been built and taken back](d27-a-wrong-close-at-most-depots-expired-fresh-facts.md), because one unit test demanded that a fleet whose facts are all of today may expire ten years ahead. That test had the bug in it.

**Fix.** The time of day bounds the age, unless most of the depots that have told of facts have a latest one that is made up: over a day ahead, or from before 2000.

| option | outcome |
| --- | --- |
| The earlier patch as it was | It took a fleet that had told of no fact for played. But a depot tells of its facts only with a step of its closes, so the two empty depots of three could raise the floor over the third's fresh scan. Played traffic now needs evidence |
| Refuse a close over a day ahead, unless the call says that traffic is played | Not built. It would also keep the year's scans from being late. But "scan now, close through tomorrow" is how the manual has users try an alert, and every such script would break |
| Count a close only as far as its depot's latest fact | Not built. A trial that closes far past its last fact would see no expiry, and one misdated scan would bear out any close |

**What is left.** A wrong close still cannot be undone, so the scans up to it are late. History that is older than the retention by the time of day still expires at a wrong close, and so do facts of the present if most depots also hold a scan that is dated over a day ahead.

**Tests.** `WrongTimeTest.aWrongCloseThatEveryDepotGetsAgesNoFactByMoreThanTheTimeOfDay` and `norWhenTheOnlyDepotWithFactsHasNotYetToldOfThem` failed first. `CallerLimitsTest.aCloseInMicrosecondsDoesNotRaiseTheRetentionsFloor` now gives its played traffic a played fact.

**Cost.** A trial whose facts are all of the present sees no expiry before the time of day allows it.

## A retention that got no reply

**How it showed.** A call for one day lay in a paused node. The operator set 30 days at another node. The first woke, and four of five scans were deleted.

**Cause.** The call had no `If-Match`, as in the manual's own `curl`. The ledger's guard covers a call only from the moment that a node has read it.

**Fix.** The ledger refuses a call with no tag that shortens a span which another call has set, and the reply is 428. A call for the retention in force used to be no change, so it left the tag as it was and voided nothing, not even a tagged call. It now stamps the retention. At first a call with an old tag did not, so that a retry would get the tag of its first try. An independent, model-written attempt to break the fix then repeated an earlier command, got 200, and saw the abandoned call land. A repeat and a retry are the same bytes, so both now stamp, and `ConditionalChangesIT` expects a new tag for this one resource.

| option | outcome |
| --- | --- |
| 428 for every first or shorter retention | It breaks every script that sets a retention once, and a first call can undo nothing |
| Date a call from the start of the node's last pause | It misses a call that waits in a balancer |
| Check at the node that takes the call | The wrong guess. A woken node has an old copy, and `Follower.propose` reads the catalog afresh before it names its basis, so the check and the guard would both pass |

Entries of earlier formats have a form of their own, and are replayed as they were decided: a new version for one of them would shift the id of every later program.

**Tests.** `LateRetentionTest`, with two mutants, and `ConditionalChangesIT.aCallThatWasGivenUpCannotShortenARetentionThatWasConfirmedSince`.

**Cost.** A script that shortens a retention which it has set must send the tag.
