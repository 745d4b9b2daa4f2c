# Rows from before a start came after a new text

**Found by** a tester of the fix for [rows that came again after two tables](rows-from-before-a-start-came-again-after-two-tables.md).

**How it showed.** A window went from 20 s to 5 s at 130 s. A program began at 138 s, and got an all but equal text at 139 s. It then gave five alerts that had been final at 131 to 135 s. No row was lost.

**Cause.** The new text takes over from the first table, and gives those of its open rows that the new text had made final by 139 s. A program with no `start` drops the ones that it has given. `FinalBeforeStart` does that for a program with a `start`, but only in runs of the first text.

**Fix.** Every run that takes over from a table from before the start now lists the periods of the program's first text. In a run of a later text, the guards are made from the predecessor's rules, and are put only on the predecessor's open rows. They say that the first text had given the row, which is true whatever the later text derives.

**Tests.** `StartAfterTableTest` has the case, and a row that the table at the start refuted, which must still come. There is one mutant. On a real fleet, generated readers with a replacement 1 to 3 s after their start lost no row against a model.

**Cost.** Such a run pays for the guards as a run of the first text does, and keeps the same tables. No format changes.

**What is left.** The same cases as after two tables. There are also no guards if the two texts do not see the same static relations, as when one is restored from before an addition to the schema.
