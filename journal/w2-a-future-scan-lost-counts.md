# W2: a scan that was dated ahead lost another depot's count

**How it showed.** One depot took a few scans that were dated hours ahead. When that hour came and another depot closed it first, that depot's final count was 0.

**Cause.** Once `FutureRows` has moved a window's first row, `WindowCounter` folds nothing more into it, and counts it again when one of its partitions falls due.
A depot whose rows all came after the move had no partition, so nothing fell due at its close.

**Fix.** A row of a moved window still makes its depot's partition.

**Test.** `MovedWindowTest`, and its mutant.

**Cost.** None.

## Attempts to break it

The differential comparison ran once at the small limits, with 51,695 facts and 82 programs, and passed. No case was aimed at this fix alone.
