# The benchmark runs in real time on a loaded history, and checks a sample

**The problem.** The benchmark ran event time at 3,600 times the clock, so the 24 hours of `missing` held 267,000 facts where Northgate's hold 960 million.
It reported a p99 of 156 ms for 3,000 programs. With about a billion facts really stored, five of the eleven example programs had done six hours of 26
after 13 minutes. A second driver did load a history, but ran only `missing`, with a hub a fifth of its size, and sent the closes itself.

**The decision.** There is one driver. It loads the history, hands closing over to the depots, and deploys the programs while the traffic runs.
[benchmarks.md](../docs/performance.md#running-the-benchmark) describes a run.

## A depot's clock setting is an entry of its log

History has to be loaded under a manual clock, so a depot must be able to change its mode.

| where the setting could live | why not, or why |
| --- | --- |
| each node's configuration | the members could disagree, and a change would need a restart |
| the catalog | it would not be ordered with the closes, and a depot that is cut off could not be told |
| **the depot's log** | it reaches both members and the spares by the path that exists, and a close after it is committed only if it is |

Two things needed care. Retention drops old entries, so the log's base keeps the last setting. And unlike a fact or a close, a setting is not harmless
to repeat: a forwarded `wall` that the network delivers again after a later `manual` would close the history for good. So a call first reads the setting's
revision, and then sets the next one. Each has a mutant.

## Checking without a ledger

| option | cost | what it checks |
| --- | --- | --- |
| keep every fact | 2 billion rows, for each of 3,000 queries | everything, but not in our lifetime |
| one bag in 1,000, as before | 2 million rows | only answers about a single parcel: not containers, and no count |
| **some journeys, some routes and some depots** | about 9 million rows | 58 shapes of 66, where the answer names a sampled one |

A barcode is a permutation of its journey's number, so the subscriber can tell whether an answer is in the sample without a table, and keeps only those.
The eight other shapes, and three of Northgate's programs, are checked in runs small enough to keep everything.

## Timing without the check

Waits used to come out of the check, which would now time one answer in 600. A sealed answer's label says which close it needed, so all are timed as they come.
That has a blind spot, since a program that is hours behind gives no answer to time. So the report also times every close to the `progress` that covers it,
for every program, and counts one that never comes as a day.

## The broad programs

A list of missing parcels has more than 100 answers a second, so 300 such programs would give 30,000 and measure only delivery. Broad programs that list parcels
therefore ask about something rare, such as 44 hours of silence, and the others count by route or depot. We ran the shapes' SQL over one journey in 200
of the full traffic: the shapes that list parcels come to 1,530 answers a second. We estimate 100 more for the counts, which come in bursts when a period ends.

## What is still kinder than life

- The history is in the logs as batches of up to 2,000 facts, with a close every ten minutes. A real log has a small batch and a close each second, and takes longer to read back.
- The traffic is even, with no night wave. `--peak` adds one.
- Uploads are at most 3 s late, apart from one in 500 that is hours late and is refused.

## The old design on it

This is 8e78b66 with only the clock call added, one run each, with seed 1 and one shard. It has no `start`, so each program was given a `since` that goes back
by its spans. That is kind to it: `reached` and `moved_while_held` read no history at all.

| | 12 depots, a fiftieth of the fleet | 60 depots, a tenth |
| --- | --- | --- |
| machines | 6 cores of one busy machine, two tally heaps of 7 GB | three of 8 cores for depots, two of 4 for the hub, two of 8 with tally heaps of 24 GB; TLS |
| facts stored; in the window | 39.7 million; 19.0 million | 203.6 million; 97.1 million |
| programs | 11 and 60 | 11 and 300 |
| backfill of `missing` | 394 s | **no headway in 13 minutes** |
| backfill of the slowest program | 591 s | 131 programs were still behind after 13 minutes |
| wait for `missing`, p50 and p99 | 29 and 219 ms | it gave no answer |
| close to progress, narrow analysts, p50 and p99 | 29 and 314 ms | 6.5 s and never |
| ack p99 | 64 ms | 163 ms |
| cores at depots; at tally nodes | 1.8; 1.3 | 9.4; 2.4 |
| tally nodes' memory; disk | 18.0 GiB; 8.9 GiB | 35.4 GiB; 15.0 GiB |
| answers checked, none wrong or missing | 4,635 | 3,683 |

So the old design finishes a fiftieth of the target, and already needs 9 GiB a twin for it. The cores are mostly those of backfills, since ten programs are replaced each minute.
On the separate machines the clocks were up to 45 ms apart, which is half of the budget of `missing`: without the correction, a wait there means little.

```sh
bin/tallymark bench --cluster ... --seed 1 --depots 12 --from ... --patience 900 --seconds 120
bin/tallymark bench --cluster ... --seed 1 --depots 60 --from ... --patience 600 --seconds 60
```
