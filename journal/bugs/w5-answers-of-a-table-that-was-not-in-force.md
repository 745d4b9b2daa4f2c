# W5: answers came from a table that was not in force

**Found by** the review of 08e68a77.

**How it showed.** A table for next month gave a final answer at once, and could then not be corrected. A table with no `from` took force from the very beginning, behind answers of the table before it
(seeds 70160, 303758, 1300958 and 1307472). If no program read the relation, a table began in the closed past, and a question had other final answers than before.

**The cause.** An answer from tables alone has no stamp, so every version admitted it at any time, and for a first version it raised no high water. Only deployed readers were asked how far they had come.

**The fix.**

- Such an answer waits on disk, in `EarlyAnswers`, until `progress` or the wall clock has reached its version's time and the program's `start`. It is dropped if the version is overridden first. Copies between nodes carry it along.
- Once given, it counts as 1 ms after that beginning. For a program with no `start` that is the least clock, -2^53.
- A table asks the depots first, and begins no earlier than their closes (`ClosedPast`). A depot that has closed ahead, or past the time of day, counts only if all have.
- A question that is overtaken by a table while it waits for closes ends with 503.

**The tests.** `TableInForceTest`, and `QuestionsTest` for the question. The simulator no longer lets any version give a row that follows from tables alone: the version must be in force for some time.
In turn, its rule that an answer waits only for its need now lets such a row wait for its version.

**What it cost.** History cannot be corrected by a table. A table needs replies from half of the open depots, and waits up to 3 s for a silent one.
Under a manual clock, a program whose `start` is ahead of the closes gives its answers from tables alone only when they reach it. The answer store has a new kind of key.

## Attempts to break it

Three more ways were found, and are mended.

- The depots were asked before the fence, seconds ahead of the commit if one was slow. A question that ended meanwhile had its answers rewritten by the table. They are now asked again behind the fence,
  and a question that reads a static relation ends only after it has confirmed the catalog and waited for such a fence to go. That costs the question a round trip and a quorum at its end. It holds the table's readers for a round trip more, or 0.8 s if a depot is silent.
- A question with a `start` in the future gave the rows of a table that was only scheduled. If it reads any later table, its answers from tables alone now wait for its `start`, as a program's do.
- In traffic that is played ahead of the time of day, one depot that had closed for ever opened the closed past of the others to a table.

`QuestionBesideTableTest` and `TableInForceTest` show them, each with a mutant.

The simulator's allowance for such a row was wider than the rule: it asked for the closes of every stream, and ignored the time of day. It now goes by the streams that `progress` waits for, and by the wall clock.

A second attempt found two more.

- A tally node whose clock was fast gave a scheduled table's rows early, and the table could then not be corrected. A version now begins by the time of day only when half of the sites that the node has heard have reached it too. After a restart that takes one report, within 5 s.
- A question that waited for closes streamed rows, and a table then began behind them. A table now asks the nodes of the open questions that name its relation, from behind its fence, and a question hands on no row while its node knows of that fence.
  So an open question can get a table a 409, as a program can, and its node must reply. Its rows from the founding table alone now wait for a `start` in the future too.

The tests are in the same two classes. A question that has ended, like a program that has been removed, protects only what the depots have closed.
