# A state whose deletes read it keeps only the inserts that have held for a day

**Problem.** `skipped_step` keeps the latest status of each parcel. Nearly every scan inserts one row and deletes another, in each program's own engine, and a state reads all history.
Its five copies cost 13 µs a fact between them: nearly two hours for one twin's backfill.

**The observation.** Such a delete reads the state only to name what it deletes. So an insert holds until the first fact that the delete's rule selects, which is a plain negation over the stream.

1. **Keep no state, and search the facts.** It is simplest, but the arrangement could never forget a row, where the state had only the parcels under way.
2. **Recompute each key's state from its rows.** It has the same flaw, and needs cuts in the scratch engine.
3. **Search the last day in place, and keep older inserts in the state. Chosen** (`RecentInsertsInPlace`). Finding those has the shape of `missing`, and few parcels are idle for a day.

| each copy, one run on a busy machine | backfill, ns a fact | live | own KiB after 750,000 facts |
| --- | ---: | ---: | ---: |
| before | 2,650 | 2,840 | 4,817 |
| after | 330 | 340 to 535 | 382 |

**A step too far.** We also skipped the history of a join that leads to a negation, which cut the backfill to 86 ns. A real fleet then halted: one twin had skipped a sealed answer from before the start,
and the other gave it after the first one's progress. Excusing such answers leaves a hole if the same row has a later derivation too, so only streamed answers are skipped.

**What the oracle found.** A read looks for the last insert with a maximum, which waited only for the stream of the inserts. An insert now depends on the deletes' stream too, so an answer was lost.
That point now waits for all that the read does. No answer waits longer, since each waited for both already. Random histories last milliseconds, so the tests stretch theirs to days.
