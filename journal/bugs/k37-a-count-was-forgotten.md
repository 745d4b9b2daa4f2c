# K37: a count was forgotten, and `explain` accepted too much

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** The count of undefined results fell to 0 once a depot and the twins had restarted. `explain` and `test` accepted programs that every fleet refuses as `too-large`.
The third part, rows that `eval` wrote alike, was [W17](w17-eval-and-whole-powers-changed-values.md).

**Cause.** A twin kept the depots' counts only in memory, and so did the operators in front of its engines. Only a node checked whether a plan can be stored and started.

**Fix.** A twin's checkpoint has the depots' counts, and the operators pass theirs to the engine before it is saved. `explain` and `test` make the node's checks.

**Test.** `UndefinedResultsTest`, `LesserPromisesTest` and `ExplainCommandTest`.

**Cost.** A checkpoint has one more field at the end of a section, which older builds pass over. `explain` builds each stage once.
It still cannot know what depends on a fleet: the rows of its tables, its room and its caps. The count stays a warning light: what a depot counted just before it crashed can be lost.
