# A table held its readers back while they were planned

**Found by** someone who is not on record.

**How it showed.** A table with no `from` stopped the answers of all its readers for as long as the costliest took to plan, which can be 40 s for each of its versions.

**The cause.** A plan depends on the table's time. The earliest time is known only behind a fence, so the fence stood through all the planning.

**The fix.** With several readers, the fence is lifted after 5 s, and the planning goes on.

- If no subscriber has passed the time when it is done, the plans are used, behind a second, short fence.
- Otherwise, under a wall clock, the fleet chooses the time of day plus twice what the planning took, and plans for that with no fence.
- Otherwise, or if that time is passed too, it plans behind a fence as before.

**Why the last case stays.** Under a manual clock the next close can be any time at all. So any time that is chosen without a fence can be passed before its plans exist, and the table could be put off for ever. A caller who knows better can give a `from`.

**The tests.** `SlowPlanningTest` has one for each case, with two mutants.

**What it cost.** Such a table is planned twice, or at worst three times, and under a wall clock it begins later than the earliest time that would have done.

## Attempts to break it

While the fence was lifted, we let one node alone pass the time, added a reader, and replaced one. Each time the table was planned again, and was right (`SlowPlanningTest`). By reading, the second fence asks the questions and the depots again, so W5 holds too.
The last case is now marked as a known bug there.
