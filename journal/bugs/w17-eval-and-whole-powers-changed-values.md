# W17: `eval` and `^` changed or dropped values

**Found by** the review of 08e68a77.

**How it showed.** `eval` left out facts from before 1970, which a fleet answers from. `3 ^ 35` was three too low. Two rows with tabs in their symbols were written as one line.

**Cause.** `--since` was 0 by default, as it was in a draft's trial and in a program's tests. Whole powers were worked out in floats. Symbols were never quoted.

**Fix.** Without a `since` every fact counts, and ticks begin at 0, as in a fleet. Whole powers are multiplied out.
A row that could not be split into its columns again has each value quoted, as RFC 4180 does.

**Test.** `WholePowerTest`, and two cases in `EvalCommandTest`.

**Cost.** A running program's powers beyond 2^53 change with the upgrade, and `0 ^ -1` no longer has a value. `eval` copies each line once more, and its `.input` does not undo the quoting.

## Attempts to break it

We read the functors, the folds, and the reading and writing of files, and found no value that changes. About 800 random programs were judged on clocks from before 1970, also with a start or an end, and passed.
