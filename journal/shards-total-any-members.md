# Shards total any members

## The problem

The store's counter knew one shape: distinct parcels in a window. Any other count or sum ran in an engine, at the depots or on the shards.
A model that had read only the language's manual wrote 20 broad shapes, `practice-broad`. Of 200 such programs, 61 took an engine at every depot. They guided this work, so they are no blind test.

## What we did

| option | why not, or why |
| --- | --- |
| a faster engine | A row through an engine costs 1 to 2 µs, and the aim is 0.1 |
| an operator for each shape | The next analyst writes another |
| **one operator, whose group, member and amount are any terms of a row** | Chosen. The old counter is its case where the member is the parcel |

The terms include arithmetic, calendar functions, lookups in a static table, and [a fact's place](a-facts-identity-is-its-place-in-the-log.md). Other rules bring more programs to that form, or spare an engine most rows:

| rule | what it does |
| --- | --- |
| `MergeAlternatives` | selections that differ in one constant become one |
| `NecessaryCounts` | `n = count : {...}, n > 8` gets a threshold beside it, so only parcels with so many rows are looked at |
| `ListedPairs` | a sift tests `!route_stop(r, d)` |
| `AlignWindows` | follows a window's start through derived relations |

One of the 200 now takes an engine at the depots.

## Measured

`SharingCosts examples/northgate FOLDER:'.*' 40 500000 42 start` ran on 40 of those programs, with `shards` at 016c54a5 and `chosen` after. The figures are nanoseconds of thread CPU for a fact and a program.
They are from one run each, at the same time on a saturated machine.

| shape | history before | after | live before | after |
| --- | ---: | ---: | ---: | ---: |
| `scanned_too_often` | 827 | 4 | 4,951 | 332 |
| `depot_hourly_scans` | 390 | 6 | 1,152 | 503 |
| `volume_drop` | 410 | 10 | 1,124 | 641 |
| `misrouted` | 525 | 187 | 739 | 243 |
| `night_work` | 406 | 51 | 398 | 50 |
| `median_slack` | 1 | 0 | 702 | 965 |
| `lane_transit_times` | 71 | 110 | 1,130 | 1,606 |
| `route_sliding_load` | 99 | 180 | 3,950 | 4,839 |
| all 40 together, with the store | 8,244 | 2,927 | 38,594 | 25,972 |

**The aim of 100 ns is missed:** the median went from 685 to 478. Eight shapes read over a tenth worse, and we have not told noise from regression.
The meter changed between the two builds, and five shapes count up to 8% more answers in the new one. The likely cause is that the old one left out the first live close. Four of them were run again under three layouts of the new build, with equal counts.

At this rate a window of one depot has few rows, so much of the live cost is probably that of each group. We have not profiled that.

## What is left

- A median or a percentile of most facts, and an aggregate over the results of a join, still pass each row through an engine.
- A counter that computes, or reads a static table, is not shared between programs.
- A window whose start is a plain number is not aligned, and `n <= k` has no necessary threshold.
