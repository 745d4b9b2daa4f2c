# M3: the suspicions about recovery and load

**Found by** the review of 08e68a77, as suspicions and smaller points.

| suspicion | verdict |
| --- | --- |
| Rests grow with a pause, without a limit | **Confirmed and fixed.** One stalled write put the next checkpoint off for minutes (`StalledCheckpointTest`). A step now counts as 200 ms at most. The rests after a cut, a preview and the dropping of rows have limits too, with no test |
| Held answers have other ways to grow | Mended with [N5](README.md), by reading: every held answer passes through `Notary.hold`, whatever it waits for |
| A receiver forgets a twin that is down while the other restarts 256 times | Not reproduced. With retention, two shards and 300 restarts, both nodes became whole and facts expired once the twin was back |
| A depot that greets but opens no flow stops every backfill of an arrangement | Mended before: `RowFrontier.hasStalled` stops waiting for it after 10 s |
| Readers do not move during a checkpoint, which may wait without limit | Dismissed by reading. The old arrangement is now fed for as long as it has readers, so this costs only memory |
