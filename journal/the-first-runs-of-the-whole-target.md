# The first runs of the whole target on the store of files

## The question for more machines

One machine of 32 cores holds neither 1,200 depot processes nor two billion facts twice over. [The last run](the-burst-of-3000-programs-on-the-store-of-files.md) had 600 depots with little history, and the largest on one machine had a tenth of one node's rows.
**With 500 million facts at each tally node, do 3,011 programs fit and become live, and what runs out first: disk, memory, the hub, the depots' cores or one of a twin's threads?**

The smallest fleet that can say has the target's eight tally nodes of 8 cores, two machines for the hub, 19 for the other depots, and one for the benchmark. Ten depot machines were too few even with little history.

## The first run: the twin's own thread, and then the disk

It had the default heaps and quotas, TLS, and 24 GiB of free disk at each tally node. The history of 2.0 billion facts loaded in 372 s, which was the hub's time; the others took about half that. The run took 93 core-hours.

| seconds after the first deploy | |
| ---: | --- |
| 55 | all 3,011 are deployed, and none is refused |
| about 235 | `missing` is live |
| 600 | 2,463 are behind, most by about 40 of the 48 hours |
| about 800 | we stopped, at 28% of the backfill. No answer was checked |

Measured from outside, the tally nodes were at 78% to 81% of their CPU while `missing` backfilled, and at most 62% afterwards. Their memory, page cache included, was full at the end.

- **Half of each tally node was idle.** The normal twin's thread was 86% busy, and each of seven workers 23%. About half of that thread's samples were cuts between shards, for programs that were two days behind.
- **Appending took 2 µs a row,** ten times the trial's. Over half was the search for the row's key.
- **The normal lane ordered two copies of the scans,** because the first was ordered 22 s into the burst, before a program asked for another flag.
- **It would not have fitted.** A node had 17.6 GiB of files at 28%, of which 4.0 were the critical lane's. The 44 `downstream` programs kept 5.8 GB over the four shards, and did 45% of the engines' work.
- **The hub and the depots were no limit.** The hub's owner used about one core.
- **The wait of `missing` is mostly an artefact of sharing machines.** The slowest depot committed a close 46 ms after it was due, at the median, since 63 processes fill their 8 cores for the first 20 ms of each second. The hub, alone on its machine, took 8.

## The question for a second run

Cuts of backfills are now few and cheap, batches are larger, the second copy of the scans is small, and the store can use each machine's second volume. None of that can be tried at this size on one machine.
**Do all programs now become live, and if so, what are their waits, calm and at the peak, and how long does a killed node need?**
The fleet stays the same. Twice the depot machines would shorten the wait of `missing`, but that question needs no history.
