# A table inherited what an overridden version had given up

**Found by** the simulator, seeds 1710147 and 20710040: a version that a table had made gave its predecessor's open candidates up, and nobody had asked for that.

**Cause.** A program whose `start` follows a table begins with a version at that table's time, which gives up all that came before. `Timeline` keeps such a mark for any version that takes its place at the same time.
Now replace the program *before* that table. The replacement overrides the first version, and gets a version of its own at the table. Both were added in one step, so the second inherited the mark of a version that the first had just removed.
The rows that were open at the table were lost, with no fault at all. A pending `handover=false` at a table's time did the same.

We had first blamed a replacement *at* the `start`. That takes another path, and was right.

**Fix.** The replacement is added first, and its tables' versions to the timeline that results. Only a version that is still in force passes its mark on.

**Test.** `StartAfterTableTest.aReplacementBeforeTheStartKeepsTheRowsThatAreOpenAtALaterTable`, with a mutant.

**What is left.** A version that is stored with the mark keeps it. `versions` shows it as a table with an empty `divided_at`. Replacing the program before that time mends it.
