# Stuck clocks held a depot's closes without bound

**Found by** an independent, model-written attempt to break [the one account of calls](../closes-wait-for-one-account-of-calls.md), on real processes. It was that change's own regression.

**How it showed.** One scanner hung up in every upload. Beside it, two scanners with stuck clocks sent every 2 s and 3 s, or one every 20 ms. After 65 s the closes were 64 and 67 s behind, and no alert could come. 9e5374a43 lagged 0.8 s.

**Cause.** Three things, of which the three earlier mendings had each met one case.

- A hang-up counted as a refusal, so it began a grace for a backlog, again and again. Any old scan then passed for that backlog.
- Each such call also began the outage anew, so that every old scan was one "of the outage", and those hold all closes. A clock that was merely 5 s behind did that too.
- A stuck clock was known only if its time was that of the first queue, and was forgotten after 32 s.

**Fix.** One floor in `Closer`, under every reason to wait that a scanner can give: closes go by no time that is over 30 s old. Only the site's own outages and refusals lift it, so `MissedCall` says which it was.
While it is lifted, `ScannerQueues` gives up the hindmost queue once it has stood still for 32 s. A further refusal lengthens an outage, and begins no new one.

| option | why not |
| --- | --- |
| The floor alone, also while the site refuses calls | An overload that puts a sound scanner minutes behind would make its scans late, and raise false alerts. 9e5374a43 waited for it |
| Follow only the queue of a sender that was itself refused | Scanners share tokens and send no key, so they look alike |
| Let each time count for 32 s from its first batch | Quicker scanners pass through the same whole seconds long before the slowest, which would then count as stuck. `aQueueIsFollowedThroughTimesThatQuickerOnesKeepRepeating` has that |

**What cannot be bounded.** While the site keeps refusing calls, a clock that runs slow sends exactly what an overloaded scanner does. Closes then follow it, and health is 503. 9e5374a43 did not close at all meanwhile.

**Tests.** `FaultyScannersTest` draws mixes of hang-ups, stalls, refusals, and clocks that are stuck, slow or behind. Each of the three causes has a mutant. `ApiTest` now expects a hang-up to be told from a refusal.

**Cost.** A scanner that only hangs up, and falls over 30 s behind for that, has late scans. One more byte in a message within the site.
