# A short pass waits only briefly for a crowd of deploys

A pass over history waited for a crowd of deploys for up to 64 times its own length. With little history a pass takes half a second, so the median program of a burst waited 16 s to save it.

Repeating a pass costs in proportion to its length. So the factor is now that length in units of 300 ms, up to 64: a pass of half a second waits half a second, one of 2.4 s waits 19, and one of 7.4 s or more the whole three minutes, as before.
A small constant factor, such as 4, would have had a pass of 5 s repeated within a burst of half a minute, and each repeat may be a further copy of the rows.

`bench --seed 29 --analysts 3000 --depots-named 600 --depots 12 --shards 2 --rate 28` has 4.9 million facts. The builds ran alternately on a quiet machine, and differ in other ways too.

| | before (a third run timed out) | after |
| --- | --- | --- |
| from PUT to live, median in s | 16.3, 15.5 | 0.29, 0.28, 0.27 |
| the slowest | 31.7, 30.9 | 10.0, 10.0, 9.4 |
| all live, s after the first deploy | 35.6, 34.7 | 30.6, 31.8, 29.2 |
| deploying all, s | 24.3, 23.7 | 29.5, 30.2, 27.9 |
| depots' CPU-s until then | 60, 60 | 107, 111, 100 |

So the depots pay 75% more for such a burst, and the deploys themselves take a fifth longer.
