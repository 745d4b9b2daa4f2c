# The whole target in its steady state

## The first question for more machines

[Both earlier runs](the-first-runs-of-the-whole-target.md) failed in their backfill, so nobody has seen 600 depots feed 3,011 live programs. On 32 cores, 60 depots gave a p99 of 68 and 265 ms. One machine cannot hold ten times the senders.
**With one hour of history, so that memory plays no part, where do the waits go at 600 depots, calm and at the peak, while programs are replaced?**

With 19 machines for the depots, the slowest commit came 46 ms after a close was due, only because 63 processes shared 8 cores. That would hide the rest, so this run has 39.

## One hour of history

This was `bench --seed 2801 --depots 600 --cluster ... --from ... --sample 4000 --warmup 40 --seconds 240 --peak 5 --peak-after 150`, at c570ab4b, with TLS and the default options. It took 75 core-hours.
All 8,429 sampled answers were right, no program was suspended, and progress never stood still.

| close to progress, p50 and p99 in ms | calm, 150 s | five times the rate, 90 s, one node killed |
| --- | ---: | ---: |
| `missing` | 36, 72 | 34, 167 |
| narrow programs | 142, 341 | 170, 2,992 |
| broad programs | 181, 349 | 205, 3,035 |

- **`missing` waits for the slowest of 1,200 syncs.** The median depot had committed 11 ms after a close was due, and the slowest after 34.
- **The normal lane starts 50 ms late on purpose,** so that the critical one goes first. Its twins had decided after 117 ms, and the slowest after 193.
- **The stalls at the peak began before the kill.** The killed node served after 23 s, but was not a full copy after 69, with only 1 GB of files. So catching up was the limit, and not reading files, as we had guessed.
- **Even 40 million facts took 117 s** until all programs were live. Deploying took 40 of those.

## The second question for more machines

The heap now stays near what is alive, packings are spread over the shards, keys are cheaper to find, and the slowest shapes have new plans. Each was measured on a part of one node's rows, with all files cached.
**With two billion facts, do the files now fit the page cache, are all programs live in ten minutes, and do they stay so while some are replaced?** 19 machines for the depots are enough for that.

## Two billion facts

This was the same command with `--patience 840 --warmup 20 --seconds 270`, at 34207ce0. It took 116 core-hours.
**All 3,011 programs were live after 781 s, and stayed so.** None was refused or suspended, and all 7,103 sampled answers were right.

| seconds | |
| ---: | --- |
| 45 | all are deployed |
| about 150 | `missing` is live |
| about 560 | the rows have come |
| 611; 702; 777 | 184, 41 and 1 are behind. The last were `lanes_losing`, `throughput` and `losses_by_period` |

| close to progress, p50 and p99 in ms | calm, 150 s | five times the rate, 120 s, one node killed |
| --- | ---: | ---: |
| `missing` | 62, 165 | 57, 159 |
| narrow programs | 143, 287 | 169, 602 |
| broad programs | 160, 299 | 216, 659 |

- **It fits.** A node had 13 to 16 GiB of rows and 6 to 9 GiB of other memory, and took under 400 major faults in all. Measured from outside, the busiest were at 66% of their CPU in mid-backfill, and at 77% to 87% of their memory at the end.
- **The backfill cost a node 6.6 µs a fact,** half of what it did. While rows came, 40% of the lane was still the search for keys. In the tail, half of the workers' samples were single reads of packed columns.
  Both are random reads of mapped files. We suspect the page tables of these virtual machines, but could not count their misses.
- **Progress stood for a minute at a time** while rows kept coming. We first suspected checkpoints. In fact each turn appended more rows before it made its cut.
- **The peak no longer stalls.** The killed node served after 17 s, and was a full copy after 94. Its profiles show some 20 s of reading programs' state, then rows, then sifting them.

## The last question for more machines

Those waits are of 150 closes, with crowded depot machines, and before the collections were moved away from the closes.
**On the last build, what are the waits over the target's 20 minutes, and how long does a node need from an empty disk?** That takes the full history, and 39 machines for the depots.

## Twenty minutes

This was `--seconds 1600 --peak 5 --peak-after 1200`, at 4ad56fa2. It took 360 core-hours. No program was refused or suspended.

| close to progress, p50 and p99 in ms | calm, 1,200 s | five times the rate, 347 s, one node killed and one emptied |
| --- | ---: | ---: |
| `missing` | 98, 204 | 58, 172 |
| narrow programs | 160, 288 | 174, 521 |
| broad programs | 178, 304 | 220, 663 |

- **The backfill was quicker, but its last program was not.** The rows had come by about 480 s, and 95 programs were behind at 601. `lanes_losing` was live at 689, `losses_by_period` at 718, and one `throughput` at 812. That one counts nearly all rows on one core of each twin.
- **More machines made `missing` slower, which we had not expected.** Two of the 39 lost 30% of their CPU to their hosts, by the kernel's count of stolen time. In 248 closes, the slowest commit was always at a pair with a member there.
  It came 97 ms after the close was due, and 208 at p99. Among the pairs of the other machines it came after 21 and 38. Any real fleet has such a machine, so the table stands.
- **The killed node served after 8 s, and was a full copy after 30,** counted from its start.
- **The emptied node copied about 55 MiB a second,** and had nearly all its 16 GiB after six minutes, but was no full copy yet. Its event loops used one core all that time. We took no profile of it.
- **Memory has little slack.** Measured from outside, the busiest tally nodes were at 37% to 42% of their CPU and 87% to 92% of their memory while it was calm, and one reached 97% at the end. That one took 27,000 major faults, and the others under 400.
- **A machine of the depots was lost, unplanned, in the last minute.** This fleet had no spares, so all progress then stood still, as it must. The table leaves those closes out. **The benchmark never reached its check of the answers.**

**Next:** split one program's count over the cores; find what bounds a copy; and let any two of a site's three members commit, so that one slow machine does not set the wait.
