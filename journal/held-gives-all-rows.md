# `held` gives all rows, from a copy that sifts on every core

**Problem.** After an hour of one site's silence, `held` should give all the alert's rows within 2 s. It was `incomplete`.
We had blamed the sifting of that hour's seven million scans a shard. But the benchmark's alert also has some 120 answers a second, so an hour holds about 110,000 rows at each of four shards. A shard gave up at 1 MiB, which is 13,000.

| limit | was | is |
| --- | --- | --- |
| rows from a shard | 1 MiB | a 64th of the heap over all shards, up to 24 MiB each |
| sifting | one core | all, by the same `SiftAhead` that helps a program |
| naming the depots that a row awaits | visited all 600 | visits those that are behind |
| the reply | at the next repeat of the inquiry, up to 250 ms later | when it is made. Until then the twin says that it is at work, so it may take 6 s where it had 2.4 |
| disclosure | 1,000 rows at a time | four such requests at once |
| merging the rows | on the node's first thread | on a worker |

The copy now runs for 2 ms between the twin's turns, beside up to 6 of sifting, where it ran for 20. Previews still get a fifth of the time. They may save 12 s of it, since with 3 s a third large call got 503.

## Measured
`lab/bench/held_after_silence.py`, with one shard, 25 hours of scans and a heap of 3 GiB. These are successive calls in single runs, on eight cores with about three threads waiting for each. Every row was checked.

| scans an hour; held rows | before | after |
| --- | --- | --- |
| 1.4 million; 20,000 | 13,311, 321 and 12,232 rows, in 2.6 to 3.1 s | all, in 1.8, 1.2 and 0.6 s |
| 3 million; 111,112 | | 86,694 in 7.7 s, and then all in 5.1 s |

**So the target is met at a fifth of a full shard, and missed at its full number of rows.** No run had quiet cores, and no change was measured by itself.

For 100,000 rows, the twin's thread took 1.2 s of CPU, a depot 0.15 s, and the node that was asked 0.6 s. Two thirds of the first were the engine, and half of that was the search for each row's key.
On eight cores that work would take 0.25 s, but an engine has one thread. The next step is to keep the copy during a silence and give it each new close, so that a call only reads its rows. That needs a hold of its own on the arrangements, and was not built.
