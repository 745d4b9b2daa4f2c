# Four tests of one row or one fact pick what catches up

**The problem.** Versions [divided the facts](versions-divide-the-facts-not-the-answers.md): the old one went on deciding its facts by its own rules and tables.
So a pickup that a new table had cancelled still raised its alert, and so did a parcel on a holiday that had been announced. No proof about the two texts could mend that, since it was the definition.
Three rounds of fixes had each added cases, up to some 7,600 lines in the analyzer alone, and one hostile chain of changes in sixteen was refused.

**The decision.** A change at `T` [stops the old version](a-change-stops-the-old-version.md). The new one gives all that is final after `T`, and a third, short run gives the earlier rows that the old one could still have been waiting on.
Four tests pick those, for each output by itself. Each reads one row or one fact and the public tables, so they are plain rules, and the usual planner runs them.

| test | class |
| --- | --- |
| The row shows a time for which an old wait ends after `T` | `OpenWaits.boundedByRow` |
| It rests on a fact for which one does | `OpenWaits.boundedByFact`, written through the strata by `RowParts` |
| It rests on no fact, its names had an open deadline, and it is later than their last past one | `OpenDeadlines` |
| The rules were edited, and it shows no time | `CatchUpRules` |

`Derivations` writes the old rules out as ways to derive a row. Each wait of a way is then bounded by what the row or the fact and the tables fix, with the same analysis that gives needs.
A row is left out if it shows the time of a fact that the old version had finished with. `ReportKeys` names the columns by which a report keeps its first total.

## What lost
These figures are from a small model in Python, which is not in the repository: 2,460 random chains of 41 hostile shapes, in which no fact expires. A cell counts chains.

| design | loses a row | two totals | a replaced table alerts | an old row comes | second alert | besides |
| --- | --: | --: | --: | --: | --: | --- |
| Divide the facts, as before | 15 | 46 | 120 | 0 | 18 | 154 refused |
| Catch up by the row's key alone | 62 | 34 | 0 | 236 | 161 | |
| Catch up over the old look-back | 15 | 34 | 0 | 427 | 260 | kept as the last resort, below |
| Derive all history again | 0 | 34 | 0 | 875 | 298 | a list that drops old cancellations alerts on them all |
| Let both versions finish | 30 | 32 | 231 | 0 | 338 | old runs pile up |
| The first three tests | 19 | 15 | 0 | 22 | 135 | |
| **All four** | **2** | **15** | **0** | **102** | **135** | |

We ran the same chains through `Changes.catchUp` and the real planner and engines, and judged them as the model does: 2, 15, 0, 101 and 132. None was refused, and none needed the last resort.
The two losses are rows with no time that each table gives only while the other is in force. The fifteen are counts whose rows hide a part of their group.

## Where the definition had gaps
| gap | what we did |
| --- | --- |
| A way with facts has no bounded deadline, so its names are always open. An edit that adds rows of zero on ticks would give every tick since 1970 | A row on a free tick needs a past deadline to be later than |
| The fourth test gave a program that began yesterday all of history | It gives only what is final after the program's own `start` |
| A count with no key shows no time, so an edit counted the whole past again: 5 more chains had two totals | The fourth test skips a row that shows an aggregate in both versions |
| A join with no bound waits on its facts for ever, but bounds no wait. The checker lost `o(p, t)` so in 3 of 541 random chains | The fourth test also holds if the old rules can wait for ever on the fact whose clock the row shows |
| A count with no key passed for a name, which no past deadline has. A report by shifts that became hourly skipped the hours of its open shift | An aggregate is no name |
| The facts that an old threshold was counting were never tested | One member of it is part of each way |
| A fact's own lateness counted as a wait, so each table on a wait for `due` read all facts a second time | Nobody waits for a fact that has come |

**Earlier versions.** We had guessed that testing all of them would cure two quick edits that lose an alert. In 9,840 chains of the model, six lose a row. It saved one of the two parcels that one of them loses, and no other.
In the two chains that we read, each version rests on another scan, which no test of one row or fact can see. Testing only the last version of each text, and only at a further edit, saves the same one.

| tested | chains that lose a row | old rows | second alerts |
| --- | --: | --: | --: |
| The last version | 6 | 248 | 378 |
| The last of each text | 6 | 264 | 417 |
| **The same, only at an edit** | 6 | 262 | 409 |

Else a text that waits for `due` would be tested at each daily table for ever. All versions that still run at the change are tested in full, as after an upgrade.

## Wrong guesses
- **A number that a rule computes may be a time.** We tried that, to keep the fourth test from giving `t / 1d` for all history. The checker at once lost rows of `part_of(t, "day")` under another zone. An old row is the lesser harm.
- **A catch-up reads as far back as its version.** With `found` in it, the complete alert's own run read 38 days, and its catch-up 76: a late scan of a derivation is tested as if it were the first.
  Matching facts by their place in the rules would halve that, but loses a parcel that a table moves from one rule to another. No open wait rests on the older facts, so the catch-up does without them where they have expired.
- **Raise the first clock until the look-back fits.** With a daily count and a wait for `due` in one output, that needed a step of a day, and dropped the open pickups of that day. `KeptGuards` now guards each window by itself.
- **A list's windows begin at its least time.** Then one order from last year had every later table refused. `OpenListings` counts only the rows that are still open.

## What it costs
Where both versions wait alike, as with a new list of cancellations, each rule of the catch-up contradicts its own wait, and there is no third run.
The new version's own run still reads its whole look-back, which for a wait on `due` is every kept fact.

A table of over 100 rows that the row has no key for counts by the range of its numbers. As first written, a row that hid its parcel was joined with a list of 100,000 orders, twice over.
Planning a catch-up for such a list, or for a timetable of 108,000 rows, took 0.5 to 1.7 s in single runs on a busy machine.

Rules with over 512 ways, or whose tests have no plan, catch up over the old version's whole look-back, with a warning. That loses nothing that the tests would give for an open wait, but gives old rows too.
So no change is refused for being unclear.

The planner still imitates older builds (`MinWaits`, `RangeEnds`, `NumberFacts`). That can go once a resume makes a version, and a catalog that is salvaged from digests does too.
