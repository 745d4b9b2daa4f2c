Replaced by [a change stops the old version](a-change-stops-the-old-version.md).

# Versions overlap unless a clock is shown to divide them

**The problem.** The cut between versions had been mended three times, and [seven faults](bugs/w32-w34-rows-that-were-open-at-a-change.md) were still open.
A clock is right only if both versions derive a row from the same fact. The code took that for granted, and looked for exceptions by the shapes of rules. So each shape that it did not know lost a row in silence.

**The decision.** The default is turned round. `OutputCut` leaves an output to the clock alone only if `SharedFacts` shows that one version's rule asks no more of its facts than the other's. Otherwise the versions overlap, and the facts decide.

- A `Bridge` puts the next version's rules into the *old* run, on just the facts that the next version passes over. The old run gives those of its own rows that it meets there. Each is a row that both derive, so a needless bridge costs only work.
- If a row bounds the clocks of its facts, the bridge ends by itself and loses nothing.
- If not, it covers the old version's facts up to the change, and the new version reads back.
- Where the texts do not show that two reports have the same windows, `ListedWindows` evaluates them for supposed facts, and takes the first edge that skips no time. If there is none, the change is refused.

| option | why not |
| --- | --- |
| Always overlap, and delete the clocks | A longer wait or a renamed region gives each open parcel two alerts. Each daily table reads all history |
| Decide by what the twins hold at the change | A candidate may be at a depot or between stages, and its parcel is blinded. A question or a later deploy across the same table has no twins to ask |
| Let the new run evaluate the old rules | [The hand-over](bugs/w3-a-shorter-window-lost-alerts.md) did. They then stay in a plan that never ends, and chains nest. An old run ends, and embeds one version |
| Keep each unlisted deadline that a rule on facts might take over | An order that is cancelled before its pickup gets an alert. Only the facts tell the two apart |
| Read back after each table that unlists a parcel | Each day's run would need all stored facts, and could not be resumed after the next expiry |
| Meet the next version's candidates, without their waits | Cheaper, but it gives rows that only the replaced rules derive |

**What it does not replace.** We hoped to delete `MovedDeadlines` and `WindowCut`, and could not. A bridge compares rows, and two deadlines of one timetable, or two counts of one window, are different rows. Nothing in a table says which deadline became which. So the analyzer grew.

**What was wrong at first.** An independent, model-written test on real processes found two faults in the first build.

- Reading back answered each open parcel twice, if an edit changed both a filter and a count. A version now reads back only if both compute their rows alike.
- The bridge was a subgoal of the old rules. The planner then moved them to the shards, and whole facts left their depots. Each side now decides its rows first, and only rows meet. Rows of either version that never become answers still leave. After an edit, [those from before the program's start](bugs/an-overlap-sent-rows-from-before-the-start.md) do not.

**What that test found, and is still open.** Open rows that both versions give are lost if a table swaps the statuses that count, if the scan is swapped in two edits, if a negation picks another scan, or if the scan is swapped in a rule that shows an aggregate. A count by a field such as `due` gets a row from each version. `SharedFacts` proves only that each *fact* is decided, so these still pass in silence.

**Recursions** are left to the clock, and so can still lose a row whose facts change. That is a precaution. Seed 335 of the simulator, which has large recursions, passed its 120 s on a loaded machine. The overlap is not the cause: `time bin/tallymark simulate --seed 335 --seeds 1` showed 102 s of CPU with it, and 106 s at bd54ba34 (one run each, on five shared cores).

**Expiry.** A division does not store how far back the overlap reads. Each plan takes the facts that are still kept, so an expiry bars no later table.

**W45 stays.** A bridge with no last clock would give [that row](bugs/a-row-with-no-time-falls-between-versions.md), while its first fact is stored. But the replaced rules would then never end.

We did not measure what a bridge costs. Its run evaluates two versions, and shares little with other programs.
