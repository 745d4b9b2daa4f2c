# A question as of a time ends every clock, and guards each bound

"Where is each parcel now?" was refused as `unbounded-need`. With a typed time and a lateness it gave "0 answers", and nothing said that it was waiting six hours out.

## What `as_of` rewrites

| option | verdict |
| --- | --- |
| Close every depot for ever at `T`, in the question's engine | Every parcel that was seen in the last 24 hours is then missing |
| Add `clock <= T` only inside the points that have no bound | `count : missing(_, _, _)` reads a derived relation, whose negation is then cut short too. It counts parcels before their time |
| **End every clock at `T`, and let a point hold only if its own bound is at most `T`** | chosen. It is a pass over the checked rules (`AsOf`), so needs, privacy and plans are the usual ones |

A threshold streams, so it gets no guard. A minimum is guarded by what could be less than the value found, and not by its whole bound.
A need with no bound hides a bounded one of the same stream, so each atom of such a point is asked by itself.

A question that needs no bound is not rewritten, and so follows the changes of tables as a deployed program would. One that does cannot have run all along, so it reads the tables of its time.

## The rows that wait

| option | verdict |
| --- | --- |
| Ask the twins, as `held` does | A question's plan ends at its `through`, so they have dropped those candidates. And `held` closes only as far as the furthest depot |
| One more output in the question's own plan | Each question pays before its first answer, and a refusal of the count would refuse the question |
| **A second run, after the last answer** | chosen. It is skipped where no bound can lie after the end, as in every plain lookup. If it is refused or slow, `waiting` is `null` |

`WaitingRows` counts at the shards, so it discloses nothing. Its tests of the bounds are plain comparisons with `T`, from which the look-back follows: for `missing` it reads the last 24 hours.

## Times

Over HTTP, on 7.1 million of the benchmark's facts at four depots, with one shard. The machine was overloaded by other work. Lookups are medians of 21, and the others single runs.

| question | rows | last row | last line |
| --- | ---: | ---: | ---: |
| one parcel's scans | 2 | 20 ms | 21 ms |
| is that parcel missing? | 1 | 19 ms | 29 ms |
| its latest status, as of `closed` | 1 | 24 ms | 26 ms |
| `missing` in the last hour, with 511,289 rows waiting | 1,582 | 2.0 s | **8.9 s** |
| all of `missing` | 41,390 | 4.4 s | **9.2 s** |
| the count of those, as of `closed` | 1, which said 41,390 | | 5.6 s |
| parcels by latest status | 5 | | 13.7 s |
| every parcel's latest status | 1,121,057 | | 33 s |

So the count makes a question about a busy window four times as slow. I guessed that its test for rows already given was the cost, and wrote the count by hand without it: 7.5 to 9.2 s with the command's start, so no gain.
Each waiting row passes through the engine, where a decided window's rows are sifted in batches. `waiting=false` is the way out, and `programs compare` takes it.

## Checked by

`AsOfTest` has the cases by hand. `RandomQuestionsTest` holds the count to the oracle's model on the facts so far, and demands that a count as of a time equals the rows that are given.
On 1,000 seeds, with and without a lateness, it checked 855 waiting rows and 1,761 totals. Twenty were refused or not counted, mostly because their columns mix blinded and open values. All checks are model-written.

Those seeds found two faults before this was merged:

- An atom with a constant clock, `pack{at: 9}`, kept its need of 9 although `9 <= T` was false. The total then never came, and nothing said so.
- A refusal under a lateness reads the rules without their late facts, and so lost the ends of the clocks. It blamed an unbounded need for what was a blinded value.

My wrong guess: 19 seeds had no total, and I took that for a weak analysis. Their rules had constants such as `t <= 13`, which give the count a bound of its own. It waits, and `waiting` says so.
