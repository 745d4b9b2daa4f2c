# A twin pays for cache misses, so the operators are built to have few

**Problem.** With 3,011 programs a twin should spend 1.5 µs on a stored fact and 15 on a live one, and eight cores should be five times as fast as one. **All three are still missed.**

## The roofline

On our virtual machines a dependent miss took 200 to 550 ns. One that overlaps with others took 23 to 54 ns, not the 9 that we had planned with. Profiles were flat: no method had a tenth of the samples.
So a fact costs about the cache lines that it touches.

| | lines, counted from the code | floor at 30 ns | measured |
| --- | ---: | ---: | ---: |
| append a row to a large table | 9, and about 1 KB allocated | 0.4 µs | 1.1 to 1.4 µs; 2 at the full size, before the large batches |
| refute a candidate by a search for its key | 12 to 17 | 0.4 µs | about 1 µs |
| refute it by its next row | 2 to 3 | 0.1 µs | not measured apart |
| take a row through an engine | | | 3 to 15 µs |

The benchmark's programs together hand their engines several rows for each fact. That alone is about the live target, as long as an engine judges every answer.

## Where the time goes

`SharingCosts examples/northgate '.*' 3011 1000000 60 start chosen`, in ns a fact for all copies of a shape. Its programs now sleep as a twin's do, and get their history as a backfill.
**The columns differ in more than these changes:** the first two are from a busy machine and the old plans (`all`), and the others from a quiet one with plans that read the store. Each is one run.

| shape | copies | backfill before | live before | backfill after | live after |
| --- | ---: | ---: | ---: | ---: | ---: |
| the arrangements, with polls | | 2,235 | 6,577 | 1,357 | 3,517 |
| `least_slack` | 15 | 2,868 | 9,519 | 17 | 2,961 |
| `long_haul` | 5 | 4 | 5,699 | 2 | 3,778 |
| `skipped_step` | 5 | 831 | 5,388 | 688 | 2,143 |
| `slow_routes` | 17 | 5 | 4,467 | 4 | 3,407 |
| `lanes_losing` | 11 | 81 | 2,833 | 58 | 2,156 |
| `stuck_by_route` | 17 | 168 | 2,769 | 57 | 1,705 |
| `any_dock_overloaded` | 8 | 344 | 2,408 | 32 | 4,331 |
| `handled_too_often` | 9 | 7 | 1,935 | 3 | 741 |
| `missing_in_region` | 44 | 64 | 1,333 | 37 | 262 |
| `downstream` | 44 | 408 | 826 | 304 | 564 |
| all | 3,011 | 12,441 | 78,540 | 3,986 | 46,904 |

The first total also has 3,060 and 4,084 ns for a dearer `missing_unless_contained` than the benchmark's, and `least_slack`'s first figure is the old meter's own waste.

**Fixed costs and slope.** A narrow program costs 6 to 8 µs for each close that brings it a row, whatever the rate. With twelve times the facts, a count of groups cost half as much for each fact, and joins and recursions the same.
But each `stuck_by_route` cost 3.5 times as much, among 8 copies for 17. Members of a family whose waits differ by hours reach the same rows hours apart, so a small run, in which hours pass quickly, shows sharing that a large fleet does not have in its first day.

## What each change gained

Each was switched off alone, with all variants running at once on a busy machine: 6.4 million rows, and 2 to 10 copies of each shape. Equal variants differed by up to 15%. Shapes with a star are from the practice set, which was written with no sight of the planner.

| change | shape | without | with |
| --- | --- | ---: | ---: |
| `NextRows`: a negation first tries the next rows of its key | `stuck_by_route` | 2,261 | 1,215 |
| | `silent_after_status`\* | 1,614 | 885 |
| | its backfill | 491 | 249 |
| an anti-join is nested in a join, as "the next scan" needs | `skipped_step` | 3,540 | 1,783 |
| recomputed counts share the walk that finds keys with enough rows | `handled_too_often` | 2,355 | 1,455 |
| a list of symbols uses the segments' index, as a constant does | `region_failed_rounds`\* | 350 | 174 |
| | `region_late_deliveries`\* | 165 | 154 |
| a join looks only back from a new row, and its verdicts last | three self-joins\*, live | 4,840 | 4,568 |
| | their backfill from the beginning; only one of them gained | 1,276 | 996 |

| appending, ns a row on one core | before | after |
| --- | ---: | ---: |
| short texts copied by the word, and buffers sized at once; 11 million scans | 1,283 | 1,099 |
| batches of 350,000 rows for 45,000, with small pieces joined; 42 million synthetic rows | 1,707 | 1,415 |

These mend what only a large fleet shows. We found them by reading and by its profile, and did not measure them apart.

- **A long backfill lost its skipping of history.** The filter of early keys was full at half a million, and `RecomputedInput` had a million bits for its new keys. Three minutes of live rows fill the first.
  Every join and `reached` would then have evaluated the rest of the history. `RecentKeys` replaces both, and is built by the programs' workers, not at each append.
- **Every selection was woken at every close,** since its empty window made its step for releasing rows a millisecond. It now borrows the arrangement's window, up to an hour.
- **A cut waited for rows that were only sifted early,** a segment at a time. It now goes first.
- **A merge that had no room kept all smaller ones from beginning,** so runs would have piled up on a full disk.
- The families' verdicts had 128 MiB, which one of them fills at the full size, and a new family then got one page.
- Key watches, the zeroing of segments and most writing of files moved from the twin's thread to the workers.

**Costs elsewhere.** `NextRows` takes 4 bytes of heap for a row. A large batch can keep a close waiting for a tenth of a second, and a stretched turn of long programs for 24 ms.

On the practice set a further broad program now costs 344 ns a fact at the median, against 1,106 before these changes and the planner's, and a target of 100. That is 40 programs with 400,000 facts a day.

## Cores

`CoreCosts`, on a quiet machine with a cold JVM, one run each, before the large batches:

| | 1 core | 8 cores | outside phases, of those |
| --- | ---: | ---: | ---: |
| 3,011 programs from now, 17 million facts: backfill | 81.9 s | 35.4 s | 14.7 s, with 5.8 for making engines |
| live, for each fact | 67 µs | 41 µs | 19 µs |
| 100 broad ones from ten hours ago, 8 million facts: backfill | 59.8 s | 22.9 s | 4.5 s |

The phases themselves used only 3.8 to 5.2 cores. We lost the backfill figures of a later run to a bad filter of its output. Its live work took 35 µs on eight cores, and 300 backfills moved the running programs' p99 from 56 to 85 ms, where the first run had 83 and 176.

## What failed

| tried | result |
| --- | --- |
| loading ahead for every search of an engine | no gain: the sift has just touched those lines. It stays only for candidates that have waited, where we did not measure it apart |
| a cache of partners' words for each worker | joins gained nothing, and `handled_too_often` went from about 1,400 to 2,046 |
| writing files 2 MiB at a time, for larger pages | 10% worse on a small table and 10% better on a large one, with half as much again on the writing thread |
| sifting ahead during the programs' turn, and not in a phase before it | ten broad backfills on eight cores took 2.9 s of phases, against 1.9, though other commits lie between those runs. The turn probably ends before the helpers have begun |
| [workers that stay awake](alternatives/workers-that-stay-awake.patch) between phases | live work took 1,833 ms, against 1,668. Its gain for a backfill is among the lost figures, so try it again |

We did not build forward links by scanning when they are wanted: the programs are at some forty ages at once, which together cover most of the history.
Links in files would survive a restart, but disk is what a full-size node lacks most.

**A wrong answer that a meter caught.** A nested search read its own rows from the segment of an unused slot. The tests of the time passed, and `skipped_step` gave 366 answers for 392 on 25 million facts.
Compare the counts of answers whenever you compare times.

## Next

1. A negation across two streams searches both indexes to compare the keys' texts, and costs 4 µs for each dispatch. One index for all streams of a key would end that, and a fifth of the appending.
2. `slow_routes` and `long_haul` hand their engines rows whose results are nearly all repeats.
3. Make engines on the workers, and append the small messages of live depots together.
