# W61: sums were short, beside a reference and after an upgrade

**Found by** two independent, model-written tests: one held 44 aggregates against a model in plain Python, and one upgraded a fleet of formats 9.

**How it showed.** `sum x : { scan{route: r, at: t}, fee{route: r, pence: x} @ t, … }`, where `fee` has two key columns, gave 260 for 6,500, with no warning.
And a sum that was deployed before formats 10 went on giving 250, where a question with the same text gave 500.

**Causes.** `Sums` took a read of a part of a key for a stream. That atom gave the value, so its keys were counted and the scans "only had to hold".
The second was by design: [a mark in the text](../a-sum-adds-up-facts.md) chose between two meanings, and stored texts had the old one. So did nearly all tests, which do not link their texts. No random program had ever met today's meaning.

**Fix.**
- `SumRows` tells five kinds of atom apart. A value from a reference counts for each fact of the only stream, and each key. Where it is unclear whose rows meet the keys, the sum is refused.
- A read of a part of a key that gives no value only has to hold, as it did. One page had said that it counts once for each key. We first refused it, and that barred the edits of right programs.
- `sum` has one meaning, and no new text gets the mark.
- New plans have a flag. For a plan without it, `EarlierFaults` asks whether a sum that an output rests on counts more today than in the build that stored it. Such a run is never started. Its program begins again as a new version, or stays suspended with the reason if its facts are gone.

| option for the upgrade | why not |
| --- | --- |
| compare the stored plan with a new one | most plans differ for other reasons, and a right sum over all history would be suspended |
| give the run a new plan, as for the plans of formats 1 and 2 | a depot's total that was given ahead of the progress would get a second one from the same version. Only a new version passes the gate that keeps a key's first total |

**What an independent, model-written attack found in our first upgrade.** A resume could give the same version a plan with the new meaning, and so a key two totals: now no plan is made again for such a run. An edit of comments dropped the mark but kept the plan, which then passed for one of formats 9: now it keeps the mark. And a right sum beside a derived relation was suspended as unclear.

**Tests.** `SumsOverReferencesTest` has totals in plain Java, and 60 random sums against the naive evaluator, whose `SummedRows` is written from the manual. All other random programs now run with that meaning too.
`EarlierFaultsTest` has the upgrade, the suspension and the runs that must be left alone. Each has a mutant.

**Cost.** Each start of a tally node parses the texts with a sum whose plans are from before formats 11. A program that begins again reads its look-back. Totals that were given stay as they are.
A stored sum that formats 10 would have refused as unclear still goes on, since there is no other total to give it.
