# K28 and K29: three limits that stay

We looked for a fix for each, and changed nothing.

- **A reader of all history keeps a table from changing, once facts have expired.** Its new version must read facts that are gone, and its old state was derived with the old table. To go on with either would give wrong answers,
  and to end an analyst's program in silence is no better. The 422 names the program, and the admin may delete it.
- **No depot can join once every other is closed for ever or written off.** Subscribers have then been told a `progress` through all time, so no fact of a newcomer could be counted.
- **A question with no `through` fails while a depot that has left is off.** Its answers may be among that depot's facts. If the depot left with a close `ahead`, the catalog knows its latest fact, and a question that starts later is answered.

**The tests.** `LimitsThatStayTest` has one for each, and they are expected to fail.

**What it cost.** Nothing.
