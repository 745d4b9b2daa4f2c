# W62: a late read of a reference dropped true rows

**Found by** an independent, model-written test of what the project's own records admit. Two others found the needless refusals and the scheduled version.

**How it showed.** Facts were kept for a day, and two parcels were booked two days after their scans. Their rows never came, though nobody was deleted and nothing was purged, and the progress passed them. The only trace was a count of undefined results.

**Cause.** That was [the design](../the-plan-bounds-a-late-read-by-the-retention.md): erasing and a read with no bound cannot both be had, and we had given up the rows. The program can be given up instead.

**Fix.** `NewRules` turns the warning into a refusal, which spells out bounds on both sides. A program that runs already keeps its plan, and `IS_KEPT` now suspends it where it used to count.

| option for the programs that run | why not, or why |
| --- | --- |
| suspend them at the upgrade, and delete the rewrite | most never meet a late read. And no compiler would then take their text, so each would bar every table that it reads |
| **keep the rewrite, and suspend at the first late read** | every row that was given is true, and no progress passes a missing one |

**Two bounded reads were refused** by the check of the plan.
- A read as of `w = max u : { …, t - 6h < u, u <= t }`. A step's timing kept nothing of an extreme's body, so `w` had no lower bound. Plans that read a reference now keep those bounds. Others do not, since each bound is work for every row.
- A state with a start. One of its waits ends at a constant, which is any length after an early enough purge. `PurgeWaits` knew that only for a read as of a constant, and now takes any constant that bounds the read from below.

**A scheduled version hid its predecessor** from the check of a first retention, which looked at each program's newest run. The catalog knows no progress, so the call now checks the other runs before it proposes. One that ends within a retention of the progress is let through.

**Tests.** Five scripts in `PurgeTest`, with mutants, and `ErasureIT` for the replies.
`PurgeCampaignTest` held late readers against a text that spelled the lost rows out. It now wants their whole model, unless the model has a late read and they are suspended and whole up to their progress. It also wants the whole model of four bounded readers.

**Cost.** Under a retention, a rule that joins two streams with no bound and reads a reference as of one of them must be given a bound, also at its next edit.
