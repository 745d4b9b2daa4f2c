# W5: answers came from a table that was not in force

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
