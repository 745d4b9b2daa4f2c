# K28 and K29: two limits that stay, and one that went

**Found by** the review of 08e68a77, in the project's own records.

- **A reader of all history keeps a table from changing, once facts have expired.** Its answers under the new table are a function of all facts. Two histories that differ only in expired facts can leave the same state under the old table, as when that table joined none of them,
  and have different answers under the new one. So no fleet can give those answers. A table replaces every reader or changes nothing, and to end an analyst's program in silence is no better. The 422 names the program, and the admin may delete it.
- **No depot can join once every other is closed for ever or written off.** ([A write-off no longer does that.](n44-no-depot-could-join-after-the-last.md)) Subscribers have then been told a `progress` through all time, which says that no further answer will come. Any fact of a newcomer could give one, or refute one that was final.
  A successor must be admitted while some depot is open.
  Nor can a fleet tell that nobody was told. A program gives that `progress` as soon as the last depot has gone, perhaps at a node that has since lost its disk. A removed program or an ended question may have relied on the closes for ever up to any time, and leaves no mark, so no time is known above which the newcomer could join (G3).
  That leaves a fleet in which nothing has ever run, as in the test, and founding it again loses no answer.
- **A question with no `through` failed while a depot that had left was off,** even if it asked about another depot. The catalog now has the log's end of every depot that has left, and a twin does without that depot
  if the plan can send rows only from others that it names, or only for later facts. Any other question fails at once, since its answers may be among those facts. That cost nothing.

**The tests.** `LimitsThatStayTest` has one for each. The first two are expected to fail.

## Attempts to break it

Both arguments hold, but each shows only that some such requests cannot be carried out. The refusals are wider. A reader whose state happens to have all the rows that it needs is refused too, and so is a newcomer in a fleet where nobody has been told any `progress`.
The two tests are of that wider kind. A program that names other depots was tried beside a holiday too (`HolidayPromiseTest`), and was right.

**An attempt to let a successor join.** We had the catalog admit a depot by itself, above the newest close that it knows, when no depot is open and no program exists. The known-bug test then passed.
But where a program had relied on the close for ever and was then removed, the successor joined a day below that program's final answer, against G3 (`noSuccessorJoinsBelowAnAnswerOfARemovedProgram`). We undid it.
A mark that nothing has ever run would make it safe, but only for fleets that have never given an answer.

A later reader checked the verdict on successors, and it holds. The last depot's end is a `progress` through all time, and nothing in a catalog of an earlier build says whether a program or a question ever gave it.
