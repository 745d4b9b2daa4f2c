# A table held its readers back while they were planned

**Found by** a model whose run is not on record.

**How it showed.** A table with no `from` stopped the answers of all its readers for as long as the costliest took to plan, which can be 40 s for each of its versions.

**The cause.** A plan depends on the table's time. The earliest time is known only behind a fence, so the fence stood through all the planning.

**The fix.** With several readers, the fence is lifted after 5 s, and the planning goes on.

- If no subscriber has passed the time when it is done, the plans are used, behind a second, short fence.
- Otherwise, under a wall clock, the fleet chooses the time of day plus twice what the planning took, and plans for that with no fence.
- Under a manual clock it plans once more for the earliest time, again with a fence of 5 s.
- Once two times have been passed, it plans with no fence for a time that is ahead by twice what the subscribers advanced during a planning. It takes the lesser of the last two advances, so one leap of the closes sets no pace, and it keeps to the usual limit of ten minutes past both `progress` and the time of day.

At first those last cases were planned behind a fence that stood to the end, which was a known bug.

**What cannot be had.** Under a manual clock the next close can be any time at all. So any time that is chosen without a fence can be passed before its plans exist. After eight tries the call gets 409 and changes nothing, where it used to stop all readers. A caller who knows better can give a `from`.

**The tests.** `SlowPlanningTest` has one for each case, with three mutants.

**What it cost.** Such a table is planned two or three times, and at worst eight, and it can begin later than the earliest time that would have done.

## Attempts to break it

While the fence was lifted, we let one node alone pass the time, added a reader, and replaced one. Each time the table was planned again, and was right (`SlowPlanningTest`). By reading, the second fence asks the questions and the depots again, so W5 holds too.

**Tried by a tester.** On real processes under a manual clock, three tables were put for 70 readers while closes came at a steady and then at a growing pace, and a tally node was killed during one. Each took 29 to 60 s, no `progress` paused for 6 s, and every answer came once and saw the table of its time. With 120 readers on a busy machine the longest pause was 11 s.
