# A table made a version of a text that was never in force

**Found by** the promise check, scenario `moves`, seed 5401, as a breach of V5.

A program with the start 3,000 was replaced at that start, and a table then began at 2,749. The list of versions showed the first text again, from 2,749 to 3,000. It gave no answer.

**Fix.** `Timeline.versionsFor` passes over a version that was replaced by the program's start. The judge is unchanged.

**Test.** `CatchUpTest#aTableMakesNoVersionOfATextThatWasReplacedAtItsStart`, and its mutant.
