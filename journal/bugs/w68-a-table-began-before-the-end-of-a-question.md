# W68: a table began before the end of an answered question

**Found by** independent, model-written tests of the office and of the limits that the manual admitted.

**How it showed.** A question gave a final row, a table was then sent, and the same question gave another.

1. The question named one depot, which had closed hour 100 while the others had closed hour 10. That depot was off when the table came, so the table began at hour 10.
2. The question read only references, and ended at the office's close, which was ahead of the depots'. This took no fault. With a tick, such a question never ended, since the office's closes bring none.

**Cause.** A question leaves no mark, so [a table asks the depots](w5-answers-of-a-table-that-was-not-in-force.md) how far they have closed. That protects a question only if it has waited for all of them.

**Fix.** Any other question that reads a table notes its end in the catalog before it says that it is done (`Change.NoteQuestionEnd`), and `ClosedPast` takes the greatest. That covers named depots, references and `partial=true`.
The note comes before the question's last look for a fence, and a table reads it behind its fence, so one of the two always sees the other.

A note could let any analyst put everybody's tables off for years, by a depot that has closed far ahead. So it goes no further than the time of day, or the closes of all depots in reach, and a question that ends later is refused.
For the same reason, a question of references with a table or a tick ends by default where the depots have closed.
Our first fix overdid that: an independent, model-written test cut all depots off, and such a question was done with no row. With a table alone it now asks no depot on a wall clock, and goes without them if none has a close to show.

We did not take the closes that tally nodes remember of a silent depot. They would count a holiday's close that no question has read, and a node that has restarted may lack them.

**Test.** `QuestionAheadOfTheDepotsTest`, and a mutant.

**Cost.** Such a question writes to the catalog once, unless an earlier one went as far. On a wall clock that is about one write a second while such questions keep coming. A question that names a depot, reads a table and ends in the future is now refused.
