# W6: a static relation that was an output kept its founding rows

**Found by** the review of 08e68a77.

**How it showed.** After a new table, `.output region` gave the rows of the new table and those of the founding one.

**Cause.** Such an output is a derived relation that copies the later table, and it has the static relation's name. `StageEngine` loaded rows into every table by its name.

**Fix.** Nothing is loaded into a derived relation.

**Test.** `LaterTableTest`, and its mutant.

**Cost.** None. Wrong rows that were already given stay in their answer log until the program is added again.

## Attempts to break it

The 30 seeds that [attacked W7](w7-a-constant-cycle-was-derived-late.md) had a static relation as an output in an eighth of their programs, and passed.
So did 1,000 blinded programs that output both static relations under later tables, with other founding rows at hand, and with an end, a start or a predecessor.
