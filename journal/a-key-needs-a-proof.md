# A report's key needs a proof, and takes nothing from the log

**The problem.** The log withholds a new version's row if an earlier version gave its key. A key that is too wide loses rows for ever ([W56](bugs/w56-an-edit-silenced-rows-beside-a-minimum.md)), and a missing one doubles a day ([W58](bugs/w58-a-change-lost-or-doubled-a-local-day.md)). The two are not equally bad: doubt may cost a true row too many, and never one too few.

| option | what spoke for it | why not |
| --- | --- | --- |
| Take every column that no aggregate flows into for the key. Withhold only within one look-back of the first total, and never once a version has given a key twice | Any label works. In a model of 3,480 chains, those that lost a row fell from 79 to 2 | It loses a row whenever a key first repeats across the change, as in a young or sparse report. Nodes could differ where stamps are inexact or a repeat is expiring. The log, `why`, `held`, questions and trials would each need stamps and repeats |
| Carry each total's hidden group | Exact for edits | A zone that moves changes the group. The same model doubled 84 chains, against 54 |
| Evaluate the label on sampled times | No list of forms | Samples prove nothing, and must hit each zone's midnight |
| **Prove it from the rules and the tables** | Never withholds on a guess. The log needs no history of repeats | Chosen |

Only the chosen one was built. The model's figures are those of a model-written study in Python, which had no expiry or planner.

**The proof.** A key is sound if one version gives all its rows at once. `ReportKeys` writes an output's rules out, and takes the columns that an aggregate flows into in every way for the totals. Then:

1. In each way the key fixes the totals, or it fixes a contest that no later fact is joined with.
2. Any two ways give the same rows for a key, or share no key, or have the same deadline.

`FixedTerms` names each fixed term by the columns that it follows from, so that ways can be compared. `FixedTables` asks the version's own tables whether a lookup has one row. `Windows` replaces the list of spellings: each rounding or label tells which period a time lies in, and a window is fixed if those periods do not straddle it.

**A label with no year,** or a week's number, is proved to be a key within a year. Its total then stands only against rows that are final within 120 days of it. `why` does not know of that, and may call such a second total derived.

**What has no key.** A label that comes round sooner, such as a weekday. A local hour within three days of a change of the clocks, since one hour is shown twice. A zone from a reference, which can change within a day.

**Wrong guesses.** A variable's type does not say whether it is a time: `w = start_of(t, "day", z)` makes a number. And a minimum with no bound waits "for ever" until the analysis rewrites it, which at first let every later fact pass for an earlier one. The checker found both within minutes.
