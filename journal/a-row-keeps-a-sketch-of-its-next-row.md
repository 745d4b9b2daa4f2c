# A row keeps a sketch of its next row, and a key is searched for in batches

**Problem.** At the full size, all rows had come after 480 s, and the last program was live after 672. The last were `losses_by_period`, `lanes_losing`, `left_on_the_floor`, `stuck_by_route`, `reached` and `least_slack`.
Four of those are anti-joins over all scans, with a count on top. Of the lane's CPU in that tail, 20% was the search for witnesses in batches, 18% loading rows ahead of verdicts, and 6% single searches for keys.

**How we measured.** A model-written driver, which is not in the repository, runs the benchmark's 3,011 programs on one thread over mapped files: 21 million facts of 600 depots in 50 hours, a cut each hour, and answers from the last minutes.
Other work kept the machine busy, and moved its figures by up to 30% between runs. So builds ran side by side, once each. All gave the same answers.

## What each change gained

| ns of the programs' CPU a stored fact, on traffic with no waves | all | `skipped_step` | `stuck_by_route` | `least_slack` |
| --- | ---: | ---: | ---: | ---: |
| before | 1,075 | 191 | 92 | 59 |
| sketches, and the changes to columns | 918 | 147 | 72 | 38 |
| those, and `FoundKeys` | 900 | 138 | 68 | 41 |
| another pair: before; sketches alone | 875; 881 | 161; 134 | 73; 65 | 47; 52 |

In the last pair the shapes that no change touched were a tenth slower, so sketches alone took about a quarter off the anti-joins, and 7% off the whole.
With the night's waves, the fourth change below took the seven anti-join shapes from 670 to 628.

1. **Sketches.** A read of a partner's column took 64 ns, though 61 went together on average: each is a miss in the cache and in the page tables. `NextRows` used to keep the distance to the next row. In the same four bytes it now keeps that row's clock to 65 s and the codes of two symbols, which the new row writes without reading anything.
   `SketchTests` takes for each comparison the end of that minute which is worst for it, so a sketch refutes only what its row would.
2. **Columns.** A dictionary of up to 64 words is copied to the heap, so a status costs one miss and one checksum in place of two. A filter for up to three codes compares all the codes of a word at once. And a segment with no long symbol is no longer read to find how large its rows are, which was a third of `least_slack`.
3. **`FoundKeys`.** An engine searched for the key of a handed row up to five times, mostly alone. Now the searches of a batch are exact and remembered, and load only as many rows ahead as searches follow on average. They used to load twelve rows with all their columns, where one clock was wanted.
4. **Hopeless candidates are not searched for in the sift.** If the previous row is too early and the next too late, the row goes straight to the engine. And a verdict fetches for the next 64 candidates, where it fetched for the first 1,024 of 4,096.

## Options that lost

| option | why |
| --- | --- |
| The gap alone, as in the first trial | Most of the reads were for anti-joins that also compare a status. And the gap needs the previous row's clock, which is one such read for every row |
| The distance and a sketch | Six or eight bytes a row, which is 2 to 3 GB at the full size |
| Whole bytes for codes, and the Vector API | Not built. Filters on constants were 2% of the programs in the driver, and 4% to 7% of the tail at the full size, since the segments' indexes spare most rows. It needs a new format and an incubating module |
| Sifting a 64th of a wait ahead, in place of a 16th | Built. `stuck` sifted half as many rows, but the whole fell by 2%, which is within the noise |
| Leaving out the engine's first test of a candidate that was just sifted | Withdrawn before it ran. A witness need not be kept until the verdict, so that test is not optional |

**Our wrong guess** was that refuting would be most of the cost. With the night's pause in the traffic, 3% to 7% of the sifted rows pass, and each then costs the engine about 4 µs. That profile is flat: no method has 6%.

**Costs.** An anti-join that compares a number or a third symbol of its witness, or whose window is under two minutes, no longer gains from `NextRows`, and searches for its key. So does a row whose next has a symbol beyond its column's first 1,023.

## A tenth of the target

```sh
bin/tallymark bench --seed 7 --depots 60 --analysts 3000 --depots-named 600 --shards 1 --sample 4000 \
  --up=--tally-heap=26g --warmup 3 --seconds 5 --patience 300
```

That is 202 million facts, on 32 quiet cores. The commits ran in turn, twice each, since a third pair did not fit the time. The later one also has the larger batches of rows and all else since, so this is not the gain of this entry alone.
Its 335 and 319 sampled answers were right. Those of eae64049a were not checked.

| | eae64049a | e3373c719 | target |
| --- | ---: | ---: | ---: |
| all are deployed, s | 47, 46 | 44, 37 | |
| half are live; nine in ten | not reported | 97, 80; 99, 85 | |
| all but `skipped_step` | 158, 152 | 122, 102 | |
| all | 189, 177 | **135, 114** | 60 |
| CPU-s of both tally nodes until then | 2,209, 2,252 | 1,678, 1,455 | |
| of the depots | 1,268, 1,254 | 1,350, 1,115 | |

That CPU alone is 80 to 95 s of 32 cores. So the target needs less work, at the depots as much as at the twins, and no schedule can reach it.

## What stands in the way

- **A twin's workers wait while its own thread does anything else.** In the tail at the full size that thread spent 36% of its CPU on closes, seals and outboxes, and each worker was busy for 54% as long as it was. Long programs would have to run beside that thread, and not in its turns.
- **One engine has one core.** Only its sift is spread. In the driver one `skipped_step` takes 150 ns a fact and one `losses_by_period` 56, over half of it in their engines. At 500 million facts that is at least 75 and 28 s.
- **The depots' pass is not the limit.** The hub used 1.1 of its 8 cores at the full size. With only the quick compiler, a depot of 7.7 million facts took 3.9 µs a fact: 1.4 to read, blind and pack the normal lane's rows, 0.3 for the critical lane's, 0.6 for its index of symbols, 0.5 in the feed and 0.3 collecting. With four shards and 3 million facts it took about 6. No method has 8%.
- **Compiling and planning** took a node about 72 and 38 CPU-s, whatever the history. Profiles in the class cache were not tried.
