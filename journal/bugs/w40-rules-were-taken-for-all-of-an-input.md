# The rules of an input were taken for its whole definition

**Found by.** An independent, model-written test of the planner.

**How it showed.** `eval` counted 0 in a window from a file that began at half past, and called it empty.

**Cause.** A rule added whole hours to the same relation, so `AlignWindows` took all its rows for whole hours. By reading, `StreamClocks` assumed the like.

**Fix.** `InputUnions` gives the file a relation of its own, which one more rule copies. No pass now meets an input with rules.

**Test.** `EvalCommandTest.aRuleThatAddsWholeHoursToAnInputSaysNothingOfTheRowsOfItsFile`.

**Cost.** `eval` copies such a file's rows once.
