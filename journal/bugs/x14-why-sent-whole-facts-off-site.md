# X14: one `why` sent most of a depot's facts off site

**Found by** an independent, model-written test of what leaves a depot.

**How it showed.** Asking why an hourly count was not 5 sent 173,000 of 200,000 facts, with a column that no rule reads, to show 25.

**Causes.** The printed plans of the probes showed three.

1. The verdict asks `!{ n = count : …, n = 5 }`. The planner split only a rule's own aggregates into shares, so this one took every fact of every hour, whole.
2. The tree asked for every binding, with every open column, and chose its few at the tally node.
3. The verdict took a key for each candidate, even where the program decides those at the depot and sends none.

**Fix.** `PartialAggregates` and `SplitMeans` also rewrite a negation that only tests aggregates.
A send can be a sample, of which a depot sends its first few tuples. That is sound only for rows that nothing joins or negates, so `SplitSearch` takes two steps.
The first asks only for the values that the planner would send anyway. Given those, the body falls into parts that one depot can find, and those are sampled. The search for facts that came too late does the same.
With over 50 such keys, `LocalValues` has the verdict treat them as private. A refuted row is then `waiting` until its closes have come.

A `why` whose program has been removed is now refused. It used to have every row of its probes disclosed. An earlier refusal had been undone, for two reasons:
it also hit a node that had yet to hear of the program, and `RandomQuestionsTest` removed programs to empty their answers. That test now deploys them again with a later start, and 300 seeds give the same counts of verdicts.

**What we dropped.** A limit on all of a probe's rows would make negations wrong. Finding each fact by its depot and clock first sends every clock, and fails where many facts share one.

**Test.** `WhatWhySendsTest`, and `WhyDisclosesTest#nothingIsDisclosedForAProgramThatHasBeenRemoved`.

**Cost.** A level of the tree may take two probes, and a further compilation for each search. A sample has the first facts of each log, not the least.
