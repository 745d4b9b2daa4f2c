# Rows that streamed past a suspension go with the last tally disk

**Open.** Found by the model-written promise check, scenario `pair`, seed 71, at bf1417a25: "an answer that was delivered is not at a node in the end".

**How it showed.** A program that streams had a progress of 11,501, and had delivered five rows with later stamps, from a depot that was ahead. It was suspended, and then replaced from 15,750, so its first version stopped at 11,501.
Later both tally nodes lost their disks. The rebuilt logs had that version's rows through 11,501, and not those five. No row was false, and the subscribers of that time had them.

**Cause.** `Timeline.periods` ends a version at its successor's `stoppedAt`, and a rebuild plans its run up to there. Which later rows had streamed by then depended on timing, and only the answer logs knew.

**Why the simulator missed it.** We did not find out. It needs a suspension, a replacement during it and the loss of every tally disk, in that order.

| option, none of them built | against it |
| --- | --- |
| Rebuild the old version up to the change | Its rows that wait would come too, such as totals that the new version has given in their place. And it may be the runaway that was suspended |
| The same, for streamed rows only, and up to the greatest stamp that any node had at the change | It gives rows that nobody was sent before, though they are true and the definition allows them. The fence already asks every node for that stamp. This looks best |
| Tell subscribers that the answers up to the change have expired | Honest, but it withdraws more than is lost |

**Test.** `CatchUpTest#soDoesOneThatHadStreamedPastItsProgressAndWasReplaced`, as a known bug.
