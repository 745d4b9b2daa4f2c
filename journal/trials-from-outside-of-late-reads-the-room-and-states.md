# Trials from outside of late reads, the room and states

A model that wrote none of the product ran these on 2a58139b0. The fleets were real processes on four busy cores, with a manual clock, two or three depots, three tally nodes and two shards.
Its models are plain Python, written from the manual. The room's is the existing `room_model.py`. The scripts were not kept.

## What broke

- **[A change loses a state's rows that were still waiting](bugs/a-change-loses-a-states-waiting-rows.md).** An edit of `cases` lost two of 1,330 cases. It is open.
- **A table a day after an edit of the room's alert got 422.** Its catch-up read 30.8 days, where the deploy had said 15.4. With no edit before it, a table passed with 20 days kept. So did two edits a day apart, with a warning. We did not trace the cause.
- **A tick whose rule only reads a reference `@ w` is refused,** since that need ends at `w - 1`. The help does not mention `@ w + 1`, which passes.

All three are in the known issues.

## What held

| trial | faults | result |
| --- | --- | --- |
| 20 readers of references, with 2 days kept of 10, in two runs. Reads by key, value and blinded key, negated, counted, chained and at `due`, with second bookings on both sides of the retention's last millisecond. One was edited after expiry, and one deployed with a `since` | one tally node, all of them, and the office's owner were killed, and one of each emptied. In the second run a depot did not close for five days, and a resharding was begun | Each gave exactly the rows that the manual defines, at all three nodes. None was suspended. Up to 83 true rows of a program's 720 were missing as late reads |
| Erasure in those runs | then all tally and office nodes were killed, and one emptied | No ended key or value was left in any node's data or log. The second run's took up to 70 s to go |
| 28 everyday readers, deployed under a retention | none | 25 passed. Two were the tick above, and one had a need with no bound. A first retention passed once its reader was bounded |
| The room for 56 days, in two runs. Its retention was 7 days at the deploy, then 30, and 3 at the end | kills of tally nodes and of an office member | All 1,330 alerts at each node, through edits. `cases` was replaced twice after expiry, and deployed again with a start. `current` was the model's at each reading, and empty at the end |
| States with a time in their key: 180 edits in two runs, with lifetimes, waits, a lateness and starts, and 4 days kept | kills of one and of all tally nodes | Changes alternated. They were the model's, apart from the span of the lateness before each edit, which this judge passes over |
| Waits for the tick after a deadline: 122 edits of the period, grace, filter, bound and lateness | the same | No row was false, lost or repeated. 23 more were refused: 22 for a column that an expired wait had not kept, and one edit of the lateness |
| Ten zones from a table, through the ends of summer time in 2026. Havana, Cairo and the Azores change at midnight, and Troll by two hours | the same | 295 daily counts and about 2,000 local times a run were those of Python's `zoneinfo` |

**The search** takes any 8 bytes of a value of 32 random letters, and unpacks Zstandard. It also computes the **tokens** of blinded keys and values with the fleet's key, which no earlier search did.
Before the purge it found every value at each office node, and texts and tokens at each tally node. Afterwards it still found those of the customers who stay.

## Wrong guesses

- We expected `purged_through` to follow the closes. Under a manual clock it stops at the last fact, by design.
- We expected `current` to lag by the whole lateness. A deletion at a fixed time is final at that time, so it came sooner. All 123 tuples that the first run printed as lacking were such, and the second run's judge allows it.
- We expected a difference at the change's time less the lateness. It lies 2 ms after the change, as the manual says, and that is how the rows get lost.

## Not tried

A wall clock, power cuts and cut lines. Late reads of facts that are late themselves. A table of zones that changes, and the start of summer time. Large references, and backups.
The resharding moved 2 of 19 programs and did not end. It cannot move a reader of all history once facts have expired.
