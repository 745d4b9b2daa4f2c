# Checks from outside found a stalled lane and two leaks in the store of files

A model that wrote none of the new code tried the store, shared unions, amendments and hand-overs on real processes.
It had 8 shared cores of a machine whose load was 45 to 200. No run showed a wrong, missing or early answer, a lost fact, a refused punctual scan or a halt.

## What broke

**1. One program stalled its whole lane (P10).** An analyst's look-back of 1,000 days filled a disk of 350 MiB. Another author's window of an hour, on another stream,
then stood at hour 45 while closes reached hour 130. Nothing was suspended, health was 200, and `waiting` blamed depots that had closed. Other lanes went on.
The two tests of this case had been replaced by one whose bystander kept no rows. Mended: at fa51dd74 the long program is suspended after about a minute, and the other catches up.

**2. Rows stayed for up to twice the `offsite` limit (S4).** Under `offsite 4h`, deploy a window of 4 h over 28,800 facts of the last 4 h, and close through 7.75 h.
All 480 sampled keys were still in a file 30 s later, since a backfill made one segment of them. 17925b77 ends a segment at each step of the limit.
With two depots, 250 keys still stayed, the oldest for 7.58 h: segments leave in order of arrival, so the second depot's oldest rows wait for the first one's youngest. Mended: at 3b5428fe the oldest is 3.99 h old.

**3. A witness takes a column that only candidates need (B6, I1).** In the scenario `columns`, `unmatched` outputs the `tag` of "sent" facts, and needs only the `label` of "taken" ones.
At 2a1faa5d the tags of all 907 "taken" facts crossed the network. At 7b7aafe0 none of 798 had. The likely cause is that a union of filters has the union of their columns. **Not mended at that commit.**

## All runs

The promise check ran with `--seconds 70`.

| commit | scenario and seed | result |
| --- | --- | --- |
| 7b7aafe0 | `races-wall`, `limits` 801 | held |
| 7b7aafe0 | `columns` 801 | failed, by the checker's fault (below) |
| 74c2bd91 | `files`, `planned-stops` 802 | held, and their 8 forgeries were caught |
| 74c2bd91 | `files-expiry` 802 | held |
| b4004852 to 2a1faa5d | `disks`, `memory`, `wall`, `retention`, `races` 802 | held |
| 2a1faa5d | `columns` 803 | **B6 broken:** the third find. 6 of its 7 forgeries were caught, and the true finding hides the other |
| b4004852 | `differential.py --seed 8101 --depots 3` | passed: 126,634 facts, 64 programs |
| 74c2bd91 | six scanners, an allowance of 1 s, 16 kills, pauses and SIGTERMs | all 10,404 scans were taken and alerted on. With one node lost, a scanner that waits 250 ms for each node had its ack within 0.6 s |
| 7b7aafe0, 2a1faa5d | a program that fills the disk | the first find, both times |
| 74c2bd91 twice, 17925b77 | a search of the files under `offsite` | the second find. A removed reader's column stopped coming, and no file outlived the last program. On the build before the store, the search saw no key at all, and so says nothing |
| fa51dd74 | `versions` 803; the full disk again | held |
| 3b5428fe | the search under `offsite` again | held |

A throwaway driver compared up to 27 families of programs with SQL. They differed in constants, windows, starts and lanes, and came and went in bursts.
The facts had hot keys, symbols of up to 60,000 bytes, empty ones, NULs, extreme numbers and future clocks. Nodes were killed, paused and stopped, disks emptied and rolled back, and files flipped, zeroed, overwritten, truncated and deleted.

| seed | commit | shards | retention | facts | programs | faults | files harmed | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7b7aafe0 | 1 | | 294,675 | 74 | 4 | 0 | passed |
| 2 | 74c2bd91 | 2 | | 353,374 | 103 | 8 | 8 | failed: the SQL of one family grouped by the wrong column. The others agreed |
| 3 | 74c2bd91 | 1 | 12 h | 441,079 | 114 | 3 | 97 | failed: the same, and the driver demanded answers that had expired. It says nothing of missing rows |
| 4 | b4004852 | 2 | 12 h | 441,691 | 98 | 5 | 1 | passed |
| 5 | 17925b77 | 1 | | 353,463 | 136 | 10 | 207 | all answers agreed. The driver flagged three log lines, in which a twin survived a truncated mapping |
| 6 | 17925b77 | 1 | 10 h | 441,860 | 61 | 7 | 0 | passed |
| 7 | 2a1faa5d | 2 | 14 h | 353,502 | 108 | 4 | 139 | passed |

A restarted tally node mostly took 20 to 40 s to be `whole`, and once 83 s. That is near the 90 s that the promise check allows.
Not tried: write-offs, TLS, large fleets, old stored formats, and the purge of a removed column within its hour.

## The checker's false alarm

`columns` found the tag `MFtag001307` in a table of RocksDB, though never on the wire. It was a key that RocksDB made up for its index, between blocks that end with the answer `…306` and begin with `…308`.
The first guess, a cut symbol followed by a hash, was wrong, and its change is undone. Marks now end in a letter, which such a key lacks. No second reader has checked that.

## The changed tests, read a second time

| change | as strict? |
| --- | --- |
| The promise check judges a replacement at the start as a deployment | yes: the clock is still exact, and a millisecond either way is caught |
| `Tenure` and `Stretch` take the product's `lastTick` and `lastDeadline` | **no.** `PassedOverTest` checks deadlines exactly, but ticks only for gaps. No random test would see a `lastTick` that is too late, or a wrong `lastDeadline` from `TableProbe` |
| `Cluster.readsWrittenOffFacts` takes the catalog's bound | **no,** but only after lost tally disks: a bound that is too late is excused |
| `EarlierBuildsTest`, `RowLogTest`, `ConvoyTest`, `BackfillPacingTest`, two tests of `HistoryRowsTest`, and their mutants | they went with their mechanisms |
| `OutOfRoomTest` and `ArrangementFairnessTest` | **no:** see the first find. Since its fix, two rules of who goes first still lack tests: a backfill before a live program, and the fewest readers |
| `SpillTest` and `CopyTest` run only unarranged; `CrowdedPaceTest` limits files | nearly. `OutOfRoomTest` has the arranged cases, but "no room" now leaves 40%, and the long silence is no longer tried on a copy of rows |
| `ArrangedWeightTest` | **no:** a key stays hot until it has no rows. That concerns memory, and no answer |
| `RestartsTest`, `RunQueueTest`, `KennelTest`, `CatalogTest`, `EstimateTest`, `ArrangementTest`, `KeyWatchesTest`, `TriggerFilterTest`, `TwinFilesTest`, `TwinFetchTest`, `Copies.isWhole`, `--spares=0` | yes |

The mutants were read, and not run. `ArrangementTest` and `TriggerFilterTest` were judged by their tests' names, removed assertions and mutants alone.

**Afterwards.** Only tables with the same columns now share a union. With that change, `columns` with seed 803 had no finding.
