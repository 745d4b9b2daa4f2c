# Rows from the far future move to the new end of their arrangement

**The problem.** An arrangement drops its rows oldest first, a segment at a time, once every clock in the segment is below its floor.
A depot accepts any clock up to 2^53. So one scan with a wrong year kept its segment, and every later one, for ever.
With a window of 3 s and a heap of 512 MiB, `missing` held a steady 29 MB without that scan. With it, the arrangement grew by about 3 MB a second,
and the program in the normal lane was suspended after about 3 million ordinary scans. The checkpoints kept the same rows.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Refuse future clocks at the depot | The interface accepts them, and under a manual clock there is no present to compare with |
| Drop segments from the middle | A scanner with a wrong year keeps scanning, so every segment has such a row. Links would also cross the holes |
| Hold future rows back until their time | A monotone rule must answer for them at once |
| Append them again, and drop the old segment | Chosen. Readers already cope with a row that comes twice |

**What the first designs got wrong.**

- Moving only the oldest segment is not enough. A scanner can put a row for each coming hour into every segment, and then one segment leaves in each window.
  So every segment is looked at once, when the floor passes the time at which it arrived.
- "Later than the slowest depot" is the wrong test for a future row. After a long outage of one depot it would copy days of ordinary rows, just when memory is short.
  The test is "later than any depot has closed", and at most one row is moved for four that arrive.
- The old place cannot go at once. A search that was paused for lack of fuel would miss both copies. It goes when every reader has settled a later cut.
- A windowed count remembers positions. It passes over a window whose rows have moved, and counts again when that window falls due.

With the fix the same attack leaves `missing` at 26 to 29 MB. `FutureScanTest` shows the bound, and `ArrangementsTest` that no answer changes.
