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

## The second run: a few shapes, and then the page cache

It was `bench --seed 2801 --depots 600 --cluster ... --from ... --sample 4000 --patience 1800 --warmup 20 --seconds 420 --peak 5 --peak-after 240`, at 1a24f602.

| seconds | |
| ---: | --- |
| about 200 | `missing` is live |
| 600 | 2,461 programs are behind, most by 17 hours |
| 685 to 1,000 | the rows have nearly all come, but 3,010 are behind, since shard 0 holds up even those that were live |
| 1,077; 1,197; 1,377 | 91, 29 and 10 are behind |
| 1,860 | 7 are behind: six `skipped_step`, and one `throughput`, which stood at 31 hours whenever we looked |

None was refused, and none was suspended at both twins. Of 4,434 sampled answers none was wrong. The run took 217 core-hours. Until then the tally nodes had used 52,411 CPU-s, which is 13 µs for each fact of a node, half an hour of live work included. The hub had used 510, or 2.6 µs a fact.
Measured from outside, the busiest tally nodes were at 61% to 81% of their CPU during the backfill, and at 100% of their memory from its middle on.

- **Cuts fell from half of the twin's thread to about a tenth,** and the backfill went from 1.1 hours of history a minute to about 4. Appending then took most of the time, and above all the search for a row's key.
- **The files fit the disk, but not the page cache.** Shard 0 had 23 GiB of them, and the shards that gather no packings 16. The heap grew to its limit of 16 GiB, although 3 to 8 were in use after a young collection.
  One node of shard 0 took 3.5 million major faults, and those of shard 3 under 100,000. In one profile of shard 0, 65% of the lane's samples were the first touch of a key's page.
- **The last programs were few, and each used one core.** `skipped_step` kept 8.1 GB over the four shards, and `losses_by_period` 5.5. `page_once` was live after 1,611 s.
- **The steady state failed.** Once ten programs a minute were replaced, the normal lane fell behind by 100 s within two minutes, and then gave no progress in the six that followed. Shard 0 was searching keys in files that it could not cache, and the kernel's reclaiming took most of a core there. There is probably a second cause, and it may be a fault: 2,983 programs stood at one and the same close, while both twins of shard 0 said that they had read no entry of the depots' logs. One of them is the node that we had killed.
  In those four minutes, `missing` waited 127 ms at the median, and 11.4 s at p99. The lanes are not apart in the page cache. In three more minutes at the peak, with a node of another shard killed, those were 131 ms and 2.0 s. That node served again after 129 s.
- **A restart in the middle of the backfill.** We killed one node of shard 0 at 835 s, and started it with its young generation limited to 2 GiB. It served after 13 s, and was a full copy after 221. It suspended, for itself alone, 159 programs with several stages that it had not yet saved. Its heap still grew to over 14 GiB.

**Wrong guesses.** We expected the disk to run out, and not the memory: a store in mapped files had only been measured with all of them cached. We also expected the hub to be a limit.

**Next,** in this order: find out why progress stood at one close; keep the heap near what is alive, and see whether a fault reads far more than it needs; keep the critical lane's keys in memory; give `skipped_step`, `losses_by_period` and `throughput` plans that keep no rows; stop gathering packings; make the search for a key cheaper. A machine whose memory is limited to a part of its files can try the second and third.
