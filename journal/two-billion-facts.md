# Two billion facts

We loaded 50 hours at the real density into 600 depots, and backfilled `missing` over them. The figures are in
docs/performance.md as of 93bcd7a8. It took four tries, and each found something that no small run had.

1. **An even share starved the large depots.** A twin rations what backfills may send, and divided that evenly. But depots go in step,
   so each step waited for the largest while the twins were 70% idle: 3.1 hours of facts in 5.7 minutes. Shares now follow the facts that
   each depot has passed, and 0.5 hours then took 10 s. Our first version gave a depot almost nothing until its first close, which took
   the hub three minutes to reach. Until then it now has an even share.
2. **The window is much larger than we thought.** We had sized and tested for 20 million pending parcels. After ten hours the twins of the
   four shards held 7.5 GB between them, which at 57 bytes each is some 130 million.
3. **State on disk is for what is seldom touched.** With the default quota, a heap of 20 GB spills from 3.2 GB on. The sieve touches
   its pages at random, the kernel wrote them back faster than these machines' disks could take, and the backfill fell to a fifteenth
   of its speed, with twins that did not answer for seconds. A test that fits the page cache had not shown this. We did not mend it:
   we raised the quota to 60%, added two tally nodes and moved two shards to them (23 s). **Size tally nodes so that `missing` stays on the heap.**
4. **A new tally node does not serve while a backfill runs.** It waits until each shard has caught up with every program. Not mended.
