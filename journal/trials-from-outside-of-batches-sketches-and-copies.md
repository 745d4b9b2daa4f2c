# Trials from outside of batches, sketches and copies

A model that had written none of this code tried it on real processes, at afec641a1. All ran on loopback, on five cores of a machine whose load was 70 to 300, so they say nothing of speed.
**No answer was wrong, lost or doubled.** Each row below is one run.

## The script
It is model-written, has its own model in NumPy, and is not kept. It plays ten days at three depots, under a manual clock.

- The gaps between a parcel's scans lie on a window's edge, give or take 1 or 2 ms or a [sketch's](a-row-keeps-a-sketch-of-its-next-row.md) step of 65,536 ms, or are 0. Half of the parcels begin on a step's edge. Windows go from one step to 80 h, and one is just as long as a sketch reaches.
- There are 3,000 routes, so most get no code. Statuses include the empty one, and two of 65 bytes that differ in the last.
- Each four hours come shuffled. 5% of the scans come up to four days early, and 3% late, on both sides of a lateness of 6 h.
- Anti-joins spell their bounds in twelve ways, and compare the witness's status, route or depot. Three busy parcels have sliding distinct counts, percentiles and `top`. A fourth has 20,000 scans or more.
- Every program is read at all three tally nodes, up to a `progress`. A seal's marks must equal the model's counts at every node, and `verify` checks one seal a round.

With one scan in 2,000 hidden from the model, nine of its sixteen programs differed.

## What held
| build | scans; programs | faults | rows compared |
| --- | --- | --- | ---: |
| plain | 868,000; 31 | Two tally nodes were killed, twice. One was emptied, and killed again in mid-copy | 358,506 |
| plain, critical lane | 2.9 million; 48 | A tally node and a depot's member were killed at 1% of the backfill, then two tally nodes. The third was emptied, and both twins were killed as it started | 1,369,836 |
| small limits, times on both sides of 1970 | 306,000; 32 | Two full disks, a power cut of two tally nodes, and an emptied twin that lost power as it caught up | 247,455 |
| eae64049a, killed and upgraded; two shards | 858,000; 28, then 47 | All tally nodes were killed. One was emptied, and kills followed as it caught up. 21 old cursors went on. No total of the ledgers fell, and the author's rose afterwards | 1,117,755 |
| plain, not blinded | 1.7 million; 20 | The backfill ran with 60 or 120 MiB free on each tally disk, and the nodes kept serving. Then all tally nodes lost power, and then one with a depot's member | 629,949 |
| plain | 1.1 million; 14 | Three times a twin was emptied, and a quarter of a second into its copy were killed: both other nodes, all three, and the twin with its source | 373,449 |
| `differential.py`, small limits, seed 4101 | 56,000 facts; 58 | One old disk, and a depot joined. The load left no time for more | 297,405 |
| the same, seed 4102, with facts and answers that expire | 37,000 facts; 44 | Every node was killed three times, and all tally nodes once more. Two disks were emptied | 71,479 |
| `upgrade_campaign.py` from eae64049a, seed 7 | 114,952 facts compared | None. Facts had expired. Versions, evidence and 72,822 rows after old cursors were equal too | 186,330 |

With one site killed and no close, the other sites' streamed rows came within 0.7 s, in three trials.

## What was found
| find | state |
| --- | --- |
| `small_limits.txt` had three stale quotations, so `bin/long-checks small-limits` could not start. Nothing runs its `--check` | They fit again, and seven of the new limits are shrunk too. It can still go stale unseen |
| `upgrade_campaign.py` crashed in its last step with eae64049a, whose README no longer has the example | Fixed. That step was then run alone, and passed |
| A twin that restarted soon after a large deploy served, but said `whole` only 40 to 90 s later. With 5,000 scans it took at most 8.1 s | Open, and only a delay. By our reading it waits for a checkpoint, whose period grows with the time that the last one took. We did not show that, or compare it with eae64049a |
| A `top` over 24 h of a parcel with 6,000 scans, under a lateness, had no answer after 168 million steps | [Known](a-window-moves-where-its-parts-do-not-add-up.md). We removed that program from the second run |

**Our wrong guess: that anti-joins use sketches.** The first run had none on its heap. Its candidates had constants, so they lay in other arrangements than their witnesses.
Later runs first deployed a program that reads every row and column, which the others then shared. A histogram of the heap showed 25 to 582 segments of sketches, and 6 to 24 moving windows.

## Not reached
- Batches near their greatest size, merges of three large runs, and the 3 GiB that those leave alone. No store had over 3 million facts.
- We saw that a kill fell within a backfill only once, and never whether a spare thread was merging just then.
- A copy's six connections with TLS, with delay, or with one of them broken alone. The largest copy that we saw had 34 MB.
- A moving window beyond its 32 MiB, the wall clock, hundreds of depots, and the thousands of programs with which rows wait longest for a close.
- The ledger's totals were not held against a model.
