# Broad programs send shares, and keep no copies of the facts

**Problem.** At the full size on four shards, 29 programs were still behind after 20 minutes, each on one core. One kept 8 GB.

**Roofline.** A shard stores about 500 million rows, so a program that has 150 s on one core may spend 300 ns on each. Testing a packed column takes a few nanoseconds. Each step along a key's rows is a cache miss, about 100 ns unless several overlap. A row that reaches an engine costs microseconds. So a broad program fits only if its engine sees a few rows in a hundred.

All local figures are nanoseconds of one thread's CPU for a fact, from **single runs on a busy machine**. They vary by up to a quarter. Answers were equal in number before and after.

## The stragglers

`SharingCosts examples/northgate SHAPES 40 3000000 52 start all`. History is summed over a shape's programs. The other columns are for one program.

| rule | shape | history | live | state |
| --- | --- | ---: | ---: | ---: |
| steps recomputed by key allow for a start | `handled_too_often` | 1,190 → 2 | 5,821 → 88 | none left |
| a state that only its own stream deletes is searched in the facts | `skipped_step` | 346 → 1 | 938 → 606 | 3,195 → 14 KiB |
| results are aggregated before an exchange, and a sender keeps no copy | `losses_by_period` | 110 → 130 | 267 → 242 | 1,467 → 865 KiB |
| | `lanes_losing` | 55 → 68 | 501 → 491 | 862 → 585 KiB |
| | `least_slack` | 27 → 26 | 231 → 206 | 1,227 → 513 KiB |
| none helped | `throughput` | 123 → 124 | 202 → 216 | |
| | `late_by_region` | 92 → 85 | 90 → 60 | |
| | `moved_while_held` | 42 → 44 | | |

`throughput` was slow, and not stuck: a count's progress stands at its window's start until the window is folded.

A recursion through time for each depot, such as `page_once`, now stays at the depots. On the shards it took 1,611 s. It is now live after 145 s, and costs the hub about 1 µs a fact.

## Other programs

`SharingCosts examples/northgate practice-broad 40 3000000 36 start chosen` gave a median of 426 with the rules above, and 230 with those below. The store's index changed in between too, so some of that gain is not theirs.

| change | evidence |
| --- | --- |
| a key's walk stops by time (`ClockPeaks`) | 21 programs: 5,332 without it, 3,840 with it |
| gates remember their earliest times | 4,665 without it |
| a count puts rows off until a segment or window ends | 4,201 without it, which is within the noise |
| a percentile of coarse values sends counts | `median_slack`: 1,180 → 497, and 7,634 → 317 KiB |
| a pattern such as `NG[0-9]+` on a blinded value is a flag in the shared rows | not measured alone |
| a backfill's turns last 12 ms, and the longest go first | not measured |
| a depot runs an extract of several steps as one selection | not measured alone |
| `start_of` limits a search from below | a depot's first scan of each local day was quadratic, and now costs what it does with `bucket` |

On the held-back broad set (`unseen-broad 40 800000 36 chosen`) the median fell only from 594 to 487, against a target of 100. Its history rose from 26,076 to 29,468, mostly because a bounded `min` is now searched. Two of its shapes were read to find the quadratic search, so they are no longer unseen: `opening_hours` and `dwell_percentile`.

With the held-back narrow set, four depots and 556 facts a second, 3,000 programs take 1.01 cores and 30 take 0.32. That is 3.2 times as much, against a target of 3.

## What was wrong

- Walking all of a batch's keys together to find a count's repeats should have overlapped the misses. On 8 million rows it cost 218 against 184, so it was [taken out](alternatives/counters-look-for-repeats-in-batches.patch). The two were not compared at the full size.
- The 53 copies of one `.state` take only 120 MB, so they stay.

## What is left

The history of all 3,011 programs costs 2.8 µs a fact at ten million facts a day, half of it in the store. The target is 1.5.

In one run at the full size, the rows had arrived after about 560 s, and 184 programs were behind at 611 s. All programs then had 7.2 GiB of state, of which `lanes_losing` had 3.2. All were live after 781 s, against a target of 600. The last were `losses_by_period`, `throughput` and `lanes_losing`.

A candidate that names the depot it waits for falls due by the depot that is furthest ahead. By the code, once a small depot has finished its backfill, some hours of dispatches reach the engine before the scans that would refute them. `SharingCosts` keeps all depots level, so it does not show this. Such rows should stay in the store until their own depot has closed.
