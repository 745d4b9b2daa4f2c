# Flink is compared with a full window, and we lose on total CPU and on disk

Would a carrier do as well with Apache Flink and Kafka? `bin/versus-flink` runs both on one machine, in turn, and
prints their figures side by side. `bin/versus-flink flink --help` runs Flink's side alone, with its tuning as options.
Other entries have [the figures of that time](figures-of-the-single-threaded-twin.md#against-flink), and [the newest](flink-and-the-baseline-still-take-less-cpu.md).

## Making it fair

The first comparison, below, had almost empty windows and was unfair in both directions. Now:

- Flink runs under the real-time benchmark (`RivalBench`), with the same history, sample and check as our fleet.
- Kafka always syncs, and its records are compressed. Each producer is given the scanners' JSON and parses it, and both sides' clients are metered.
- What our depots use beyond a run with no program is booked as evaluation. We chose that over counting the feed threads, which leaves out sending and collection.
- The 100 programs are one job. Those that look for a silent parcel share one shuffle and one operator, which drops a candidate as soon as it is cancelled.
  Written separately, each would shuffle every scan, and we would have beaten a job that no expert would write.
- Flink takes no checkpoint while it is measured, and one is metered afterwards. The interval is a matter of taste, since Kafka can replay, and it decides the result.

Two of our first settings were unfair to Flink. Its live heap read as 16 GiB, not 2.8, because a class histogram counts the gaps that the parallel collector leaves.
And with a heartbeat timeout of 3 s and a larger heap, the job of 100 programs never finished its checkpoint. It does with Flink's default of 50 s; we did not find out which change mattered.

It is still in Flink's favour that scans leave their depots, that no HTTP call comes before the producer, that nothing looks for repeats, and that answers are stored nowhere.
It is in ours that Flink's programs read all 25 hours of history, while ours start now.

# The first comparison, with small windows

## Results

`bin/versus-flink` at commit d185982, on a machine of 32 AMD EPYC cores that ran nothing else. 100 depots at 11,112
facts/s; the peak is 20 depots at about 290,000. A cell has every run, oldest first. Every answer was right on both sides
(147,259 and 94,289 checked). Flink's second run at the peak was not made, and the faults had one run each.

| | Tallymark | Flink | ahead |
|-|-|-|-|
| alert p50, ms | 31, 38 | 15, 19 | Flink |
| alert p99, ms | 50, 46 | 234, 46 | unclear |
| alert p50, Kafka syncing to disk as we do | 31, 38 | 31, 36 | level |
| alert p99, Kafka syncing | 50, 46 | 56, 44 | level |
| regional count p50 | 26, 29 | 15, 18 | Flink |
| regional count p99 | 35, 40 | 233, 44 | unclear |
| evaluating cores at 11,112 facts/s | 0.24, 0.28 | 0.43, 0.50 | Tallymark |
| ingest cores at 11,112 facts/s | 1.68, 1.86 | 0.81, 1.02 | Flink |
| depots paused: alert p99 | 1,923 | 1,991 | level: both must wait |
| depots paused: alert p99 past its floor | 45 | 15 | Flink |
| depots paused: p99 of regions that were not | 60 | 1,986 | Tallymark |
| the same, Flink with its own tracking of closes | 60 | 37 | Flink |
| evaluating process paused 2 s: longest alert, ms | 84 | 832 | Tallymark |
| evaluating process killed: longest alert, ms | 213 | 706 | Tallymark |
| peak: alert p99, ms | 156, 174 | 228 | Flink is tuned for CPU here |
| peak: evaluating CPU-s for a million facts | 4.5, 5.1 | 2.4 | Flink |
| peak: the same, busiest process alone | 2.3, 2.7 | 1.8 | Flink |
| peak: ingest CPU-s for a million facts | 18, 19 | 2.5 | Flink |

**We win when an evaluating process fails,** because the other twin already has the answer, and when another region
pauses, unless the Flink job gives up watermarks.

**We lose on CPU at the peak. The target of half of Flink's is missed: we take twice as much.** One twin alone costs more
than Flink's TaskManager, and there are two. A twin's profile (at 200,000 facts/s) is flat: joins 38%, taking in flows 14%,
forgetting 14%, waking answers 13%. Ingest costs seven times Kafka's: a hub tuned for size spent 17% on JSON, 17% in the
regional count's engine, 12% on SHA-256 and 11% on RocksDB reads to find repeats, none of which a broker does.

**We lose on the median wait,** by about the cost of syncing to disk: once Kafka syncs too, the two are level.

These are short runs. A p99 over 20 closes is the worst close, and in an earlier run it was 69 ms for us and 24 for Flink.
Our lead in cores at 11,112 facts/s is measured while both JVMs still compile, and with Flink tuned for its wait. The
peak is short of saturation: a twin used 0.7 of a core, and the TaskManager 0.5.

## The set-up

Both sides get the same generated traffic, timetable, pauses, definition of the wait and DuckDB judge: the classes in
`bench`, not copies. The programs are `missing` and `scans_per_region`. Both run on JDK 25.

- **Tallymark:** two processes for each depot, and one shard on two tally nodes. The subscriber is attached to both.
  The only tuning is `--busy-depots` at the peak.
- **Flink 2.3.0:** a JobManager, a TaskManager that runs the whole job, and a spare. **Kafka 4.2.2:** two brokers, a
  partition and a producer for each depot, two replicas, `acks=all`. A close is a record in the depot's partition, and
  becomes that partition's watermark at once. There is no idleness, which would trade right answers for time.

The job is model-written, and tuned: one Kafka record for a whole batch, with the columns that it needs at
fixed offsets; barcodes packed into a long; a record that serializes itself; object reuse; one `long[]` of heap state
and one timer for a parcel; counts added up before the shuffle. It is some 600 lines. Our two programs are three rules.

### What differs

In Flink's favour:
- Kafka acknowledges from two page caches. We sync on both members first. The rows "Kafka syncing" make it sync too.
- Its producers do work that our depots are charged for: they encode the facts and decide what is late. Nothing
  parses JSON, and nothing looks for a fact that a scanner sent twice (the traffic has none).
- Answers go from the sink to a socket, at least once, and are stored nowhere. Ours are stored with their evidence,
  and a subscriber resumes without repeats.
- Checkpoints go to one local disk. There is one JobManager and one Kafka controller, and neither is ever killed.
- Every scan leaves its depot, `signer` included, which Northgate forbids. So ingest is two warm processes, not 200.
- A paused depot is a producer that holds back its records. Ours gets `SIGSTOP`, which also catches a close in flight.
- It is tuned anew for each scenario, and its spare has run the job during the warm-up.

In ours:
- Our depots filter, project and count before the evaluating tier sees anything. That CPU is in the ingest row.
- Both twins compute everything, and both are counted. Flink's row counts its idle spare and JobManager, which cost
  far less. The row "busiest process" compares one twin with one TaskManager.

## Tuning Flink

One run each, on a quiet machine of 32 cores, with 100 depots, at commit edaf558 (a 4 GiB heap, checkpoints every 10 s).

At 11,112 facts/s, with G1:

| settings | alert p50 / p99 ms | evaluating cores |
|-|-|-|
| parallelism 1, buffer timeout 0 | 23 / 34 | 0.39 |
| parallelism 1, 1 ms, timers moved with each scan | 23 / 35 | 0.58 |
| **parallelism 4, 0 ms, timers moved with each scan** | 19 / 24 | 0.51 |
| parallelism 1, 0 ms, Kafka syncing with its default threads | 82 / 154 | 0.61 |
| Tallymark | 42 / 69 | 0.26 |

At 389,000 facts/s, two or three runs at a time:

| settings | alert p99 ms | evaluating CPU-s for a million |
|-|-|-|
| G1, buffer timeout 100 ms | 1,463 | 4.3 |
| **Parallel collector, 100 ms** | 445 | 3.3 |
| Parallel, 1 ms | 469 | 3.6 |
| Parallel, 0 ms | 366 | 3.4 |
| Parallel, 100 ms, timers moved with each scan | 611 | 3.7 |
| Parallel, 100 ms, parallelism 4 | 197 | 3.3 |
| Parallel, 100 ms, a quarter of the state (`--speed 14400`) | 279 | 2.4 |
| Tallymark, depots tuned for size | 48,890 | fell behind |

At 775,000 facts/s Flink with parallelism 1 fell 33 s behind, and our run did not end within its 130 s.

Four of my first settings were unfair to Flink, and each flattered us:

- **Memory.** Its profile was cache misses (`CopyOnWriteStateMap.get` 23%, the timer heap 20%) and checkpoints. Huge
  pages, a pre-touched 8 GiB heap and a checkpoint every 30 s took it from 3.6 to 2.1 CPU-s for a million (300,000
  facts/s, a busy machine, the first run under a profiler). Huge pages did nothing for our tally nodes (4.7 against 4.3, one noisy run each).
- **A cold spare.** The gap after a kill was 1,645 ms, and 1,515 ms after a pause with a heartbeat timeout of 500 ms.
  With a spare that had run the job, they were 515 and 544 ms (20 depots, a busy machine). The heartbeat is every 200 ms,
  the first that fails counts, and the restart delay is 50 ms. With a timeout of 3 s a pause costs its whole length, 2,079 ms.
- **Syncing on one thread.** A follower syncs partitions one after another. With 16 fetchers the alert's p99 fell from
  154 to 44 ms (a busy machine, and less state).
- **One watermark.** An operator has one, so a region waits for a pause anywhere. But a job can ignore watermarks, pass
  closes as data and keep each depot's close in keyed state, which is our seal written for Flink.
