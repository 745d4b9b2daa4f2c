# W57: a wait with no value was given a least length

**Found by** an independent, model-written test of the planner and the engine, on real processes.

**How it showed.** One row of a table of zones said `Europe/Pariss`, and a negation waited for `end_of(t + 1d, "day", z)`. One program lost an alert, one gave a false one, and a count was 2 in place of 4.
Where the row was an output, it came after the progress that covered it, and the program was suspended. A division by zero in `t + max(20h, min(30h, 24h / k))` did the same.

**Cause.** A wait with no value asks for nothing, so the engine, the lives of tables and the stamps all take its row for settled at once. `ArrangedReads` alone read the `max` as "at least 24 hours", and left the candidate in the store for that long.
[The earlier fixes](a-wait-with-no-value-hid-others.md) had looked only at comparisons of one wait with another.

**Fix.** An upper bound on a wait holds with no value too, and a lower one does not. So whoever wants a lower one asks `Order.excessOverWait`, which knows that. We read every pass that takes a bound from a wait:

| pass | bound | outcome |
| --- | --- | --- |
| the delay of a sift, and the test for a least length before a variable wait (`ArrangedReads`) | lower | mended |
| whether a count waits for its whole window (`CountedTable`) | lower | mended, though no program was found that it harmed |
| `SiftOrder`, `CatchUp`, `ExactStamps`, `StartGuards`, `EarlyChanges`, `Demand` | lower | they knew already |
| `TickRule` | lower | left alone. Such a row comes with its tick, and is true. To refuse it would refuse every report by a zone from a table |
| `RetentionLag`, `LastWaits`, `PurgeWaits`, `WaitingStep`, `UnfoldNegations`, the offsite limit, the estimates | upper | sound |

**A wrong guess.** We first drew such waits for the oracle's `Judge`, and all 245 accepted programs passed without the fix. Its fleet runs plain engines and no arrangements, which is why the earlier campaigns of odd programs never saw this.

**Test.** `ValuelessWaits` draws misspelt zones, divisions by zero and overflows. On a twin's arrangements (`ArrangementsTest`), 35 of 150 trials failed without the fix, and none of 300 with it.
The same programs are held against the naive evaluator, also with a start, an end and a split. There is a mutant.

**Cost.** A candidate whose wait has a zone from a table or a fact is handed to the engine when it comes, and no longer when its least length is over. So the engine holds it for its whole wait: for `end_of(t + 1d, "day", z)` that is 24 to 48 hours, where it was 0 to 24. That is reckoned, and not measured.
A wait that divides is now sifted as a variable wait. A twin does not save which rows it has sifted, so a run of an earlier build keeps its delays until the fleet has given its program a new version. We first suspended such runs, and that stopped right alerts whose look-back had expired. Those now go on as they were, with this fault.
