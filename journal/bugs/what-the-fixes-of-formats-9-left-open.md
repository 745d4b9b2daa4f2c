# What the fixes of formats 9 left open

**Found by** independent, model-written attempts to break those fixes on real processes. The causes were only read.
This is the state at 2e87376c. [Changes of values](a-change-of-values-lost-open-rows.md), [counts by `due`](a-count-by-due-got-two-totals.md), [times](w37-short-dates-and-seconds-of-other-years.md) and [guesses](x20-a-scanner-guessed-without-limit.md) have since been fixed in part.

| how it shows | cause | new? |
| --- | --- | --- |
| A shown deadline goes from `bucket(t, 1d) + 2d` to `3d`, and one day has no alerts | The versions derive those rows from different facts, and [the proof](../a-division-is-proved-pair-by-pair.md) leaves out columns that they compute differently | no |
| A table that swaps statuses by a number, as in `weight(s, h), h > 0`, loses open alerts with no warning. So does a swap where the row shows a count | `OutputCut.onlyRevalues` leaves it to the clock, although the number only selects | no |
| After 100 late facts that differ only in a private column, an honest retry gets 409 | `ScannerGuesses` counts late facts as misses, also those that are then kept | yes |
| With `--time-unit s`, `1970-01-01T12:00:00Z` is refused as a spreadsheet's date | The check sees the value, and not how it was written | yes |
| A table gives a count by the day of `due` two totals | It is refused only if the row shows no name from a fact. The wider refusal barred ordinary tables | no |
| A wrong year in every fact of the only depot bars programs that start today | Such traffic looks like [a played one](d27-the-only-depots-played-traffic-was-kept.md) | yes |
| `ingest` takes `260104` for milliseconds, and `where` takes seconds for them | No check knows those forms | no |

Two leads: a voter that lags may still say `whole`, and so let two unreadable stores be set aside. And `Member.warmed` may use up a spare's consent before a member asks for it. [The first was real](a-lagging-voter-let-the-last-stores-go.md), and the second was not.

## Ten thousand random changes

At 493a56178, `ChangesAgainstEachAloneTest` with `-Dtallymark.cases=1750` counted 10,297 changes and 332 refusals. Eight chains failed. Six were [open deadlines and a needless refusal](deadlines-that-were-open-at-a-change.md), which are fixed. The edits of 858 and 1368 are now refused.

| seeds | family | failure |
| --- | --- | --- |
| 740, 860, 1316, 1388 | daily deadlines | a deadline that was called off gave its row |
| 858, 1368 | swapped measures | a row was lost |
| 1105 | listed parcels | a row was lost |
| 741 | swapped days | refused, since nothing bounds its windows |

## What those attempts taught

They found nine regressions in their first hour, in code that had passed its own new tests, and more each time after. Two fixes were taken out for that:

- The seal of the list of depots let an answer pass a planned depot. But after a plain restart it gave a newcomer another depot's holiday, and so raised false alerts.
- Suspending a program for the sake of a lower lane let a background program cost the critical alert all of its 100,021 answers.

Both had traded a wait for a way to be wrong. Each other regression is mended, or told of in its bug's entry.
