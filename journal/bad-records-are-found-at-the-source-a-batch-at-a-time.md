# Bad records are found at the source, a batch at a time

**The problem.** One producer added a field, and its depot's closes fell ever further behind. A depot names only the first malformed line of a call, so each bad record cost a call or two. For an unknown column the depot also asked the catalog each time, which takes 100 ms.

| option | |
| --- | --- |
| the depot lists every bad line | it stays the only judge, but must parse on after an error, and hold an unbounded list for any scanner |
| the depot caches "no such column" | mends one kind only, and refuses a column that was added a moment ago |
| **the source reads each record with `ingest`'s reader** | chosen. It also gives Kafka the same spellings of a time, and `--ignore-column` |

The source asks for the confirmed schema at most once for a batch, after it has polled it, and likewise for the time against which marks are checked. What only the depot knows (late, expired, too far ahead) comes back as lists. So a batch takes at most four appends, however many of its records are bad. `DeliveryTest` counts the calls.

**Measured** by a model-written script: the time from resuming a paused source to the close after a backlog in one partition, with `--rejects`. The source had 256 MiB and only the first compiler tier, on six cores that other work shared, so the figures are rough. Each includes up to a second's wait for the close.

| records | before | after |
| --- | --- | --- |
| 200,000 good, three runs in turn | 6.6, 5.6, 5.6 s | 7.7, 7.6, 6.7 s |
| with an unknown column | 100 in 10.6 s | 200,000 in 9.8 s |
| another depot's | 2,000 in 13.3 s | 200,000 in 5.4 s |
| 200,000 with broken JSON, a wrong type, or late | not run | 8.6, 8.8, 7.7 s |

**What it costs.** Good records are about a quarter slower. They are now parsed twice, and carry offsets; the two were not measured apart. `RecordReader` repeats three of the depot's checks: the owner, the clock's range and the line's length. If the depot gains another, such records are still set aside, but one for each call.

**What stays.** A run under load stood still when its only tally node was killed: a record with an unknown column waits for the catalog, as it did before. To refuse it then could lose a good fact, and so raise a false alert. The log had blamed the depot, and now names the catalog and `--ignore-column`.
