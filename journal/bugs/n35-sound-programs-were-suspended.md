# N35: sound programs were suspended

**Found by** an independent, model-written test of the store, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A recall that listed a day's scans "derived more than its input accounts for". After a restart its candidates could not spill | A row earned on arrival, a rest or a restart forgot that, and the work came later | A stored row earns when a search finds it (`FoundRows`, `Debt.draw`) |
| After a restart, a count with millions of `NOREAD` scans was "a defect" | One step listed all rows of the key | It reads 4,096 at a turn |
| A count of many groups was suspended beside an empty disk | Totals, members and symbols lay in maps on the heap, and so did the engine of a `KeyCache` | They lie in pages (`WordTable`, `PageLoan`) |
| A count for each parcel spilled well, and was suspended at the day's close | An aggregate remembers up to 262,144 results on the heap | It forgets them when they crowd the memory |

**Why rows earn when they are found.** The proposal was an allowance for all rows that a program *can* read. With 100 million stored rows that is 5 × 10¹² steps, so an endless recursion would run for days.
Paying for each row found has the same flaw, since a loop may find one row for ever. So only different rows count between two rests, and all stored rows earn only once between them. What a program does not use goes back, so a second recall is paid too.

**Why a shared count stays on the heap.** Pages belong to one program and one thread. So a count that programs share is given up only when it takes a quarter of the memory for pages, and that is full. Each reader then counts again into its own.

**Tests.** `SoundProgramsTest`, two of whose programs must still be stopped, and `CountedInputTest`.

## Pairs of rows

Independent, model-written tests of the promises and of everyday use found two more. Their state was really quadratic, so more credit would not have helped.

| how it showed | cause | fix |
| --- | --- | --- |
| "The next scan" of a label with 21,600 scans in a day was suspended | Each scan was joined with every later one, and all those candidates were kept to tell repeats | The join applies the negation itself. After 16 rows, its loop bisects for the nearest refuted time and skips all beyond it (`EarlierWitness`, `Narrowing`) |
| A threshold with `bucket(u, 1h) = bucket(t, 1h)` was suspended at 10,000 scans in an hour | It had a group for each `t` | The planner names the period outside the braces. A count that waits remembers its result by that period (`OuterPeriods`) |
| So was one over the hour up to each scan | A table kept each counted pair, only to tell repeats | A join of sets finds no binding twice, so its bindings are counted as they are found (`CountedJoin`). An arrangement can repeat a row, so a threshold above 32 reads none (`LargeCounts`) |

**Why no row changes.** A skipped pair has a witness that the engine has found, so its decision would have dropped it. The period is named only for a count that must reach 1, which it cannot where the period has no value. Needs are derived before all of this.
The first and third fix lie in the engine and keep the layout of its saved state, so they also serve stored plans.

**A wrong guess.** We took a sliding count by parcel to be covered by the third fix. But where a table is joined to its result, the recomputed steps handed over every number up to the threshold, at 42 KB a scan. Those are no longer recomputed.

**Tests.** `BusyKeyTest` bounds the work in three orders of arrival, `SoundProgramsTest` the state, and `BusyKeysTest` holds such rules against the naive evaluator.
A real fleet of 2e87376c2 with 16 such programs was upgraded in mid-window, and then had a node killed, a new table and an edit. Every row equalled a model's.

**Cost.** A candidate of "the next scan" that survives is searched for twice. A newly planned sliding threshold above 32 may keep its own copy of the rows in its window.

**Open.** A sliding count still takes a step or two for each pair, and a sliding `count distinct` still keeps up to its threshold for each row. A stored plan that counts over an arrangement keeps its pairs until it is planned again.
A count's computed labels stay on the heap. Rows that an engine keeps itself still save credit by their bytes.
