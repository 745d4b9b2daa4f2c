# W2: a scan that was dated ahead lost another depot's count

**Found by** the review of 08e68a77.

**How it showed.** One depot took a few scans that were dated hours ahead. When that hour came and another depot closed it first, that depot's final count was 0.

**Cause.** Once `FutureRows` has moved a window's first row, `WindowCounter` folds nothing more into it, and counts it again when one of its partitions falls due.
A depot whose rows all came after the move had no partition, so nothing fell due at its close.

**Fix.** A row of a moved window still makes its depot's partition.

**Test.** `MovedWindowTest`, and its mutant.

**Cost.** None.

## Attempts to break it

The differential comparison ran once at the small limits, with 51,695 facts and 82 programs, and passed. Later, 3,324 trials ran edited variants of every folded count and of the steps that are recomputed by key, two programs to a twin, beside plain engines.
In half of them a fifth of the facts came long before their time, and the twin saved itself and crashed. None differed.
