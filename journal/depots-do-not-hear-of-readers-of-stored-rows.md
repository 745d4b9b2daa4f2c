# One id stands for all programs that read only stored rows

**Problem.** Most programs need nothing of a depot but its closes and the rows of arrangements. Yet each was ordered, and sealed only once the depot's catalog had it.
Worse, one that was busy with its history was *held*: every acknowledgement named it, 600 depots left it behind, and it then needed a cohort, with 600 flows that carried nothing. And eight heralds told or asked 1,200 nodes about every change.

| option | why, or why not |
| --- | --- |
| Leave them out, and give them each depot's usual place | That place goes back when a pack regroups, and a flow with no program is not sealed |
| Have the twin keep the furthest place that it has heard | It needs a flag in the order too, and a second notion of coverage for expiry and write-offs |
| **Order one id, `Order.STORE_READERS`, for them all** | To seals, checkpoints and expiry it is one more program, so no format or model changes |

Nothing is derived for that id, so a depot runs it without the catalog, and moves it to the end of the log without credit. What leaves is still checked at the depot, by `Wanted.isAllowedBy`. The arrangements alone hold a reader's cut back, as before.

**What else had to follow.**
- **Holding.** A program that never rests is never saved. The twin now holds back such a reader's closes itself (`ProgramCuts.hold`). No test missed that; we found it by reading.
- **The ledger** charges rows to their readers, so a new reader was still an amendment. If nothing else changes, those now come at most every 15 to 30 s at the full size, and at once in a small fleet. The price is that rows which leave anyway are charged to a further reader that much later. Disclosed values are counted as before.
- **The catalog.** While programs keep coming and going, a fleet of 1,200 nodes hears of them every 12 s. A depot asks at once when a twin names a program that it lacks (`Catalog.expect`). So the herald need not guess who has new work.
  Our first version also put off the first program of a lane. A depot hears no twin of a lane that it takes to be empty, so it would not have asked.

**Measured** with `FleetCosts examples/northgate 600 1000 2`, one run each. With ten replacements a minute, amendments on a link fell from 0.33 to 0.18 a second, and seals from 1.35 to 1.18. The floor is 0 and 1.
A burst of 3,000 costs a warm depot's feed about 165 ms, half of it for checking and fitting the programs that do have work there. The meter has no real catalog.
On 600 real depots the 3,000 deploys took 61 s, against 103 s. That fleet also had more tally nodes and a quicker compiler, so the gain is not all this change's.
