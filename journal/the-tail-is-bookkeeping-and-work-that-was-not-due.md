# The tail of a backfill is bookkeeping and work that was not due, so turns stay as they are

**Problem.** [At the full size](where-the-time-goes-at-the-full-size.md) nine programs in ten were live after 474 s, and the last after 687. We took that for single programs on one core each.

## What the second run's records show

**That guess holds only for the last minute.** From 493 to 583 s, 80 to 270 programs were behind. In a turn all eight workers were busy, but turns had only half of the twin's thread.

| at one tally node | 474 to 624 s | 624 to 684 s | calm |
| --- | ---: | ---: | ---: |
| cores of the twin's own thread | 0.8 | 0.7 to 0.8 | 0.37 |
| of its workers | 1.9 to 2.7 | 1.2 to 1.3 | 0.27 |

| that thread in the tail | share | the programs' CPU in the tail, at two nodes | share |
| --- | ---: | --- | ---: |
| turns of programs | 52% | searches for witnesses in batches | 23 to 34% |
| other twins' statements and tuples | 10% | engines | 28 to 30% |
| its own statements and tuples | 9% | reading a batch's own columns, partly within the other rows | 13 to 15% |
| making cuts | 6% | counts in batches | 9 to 15% |
| reviews that visit each depot for each program | 6% | | |

## What changed

1. **Candidates are sifted at most 20 minutes ahead.** It was a sixteenth of the wait, so up to three hours. A new count by the hour thus sifted half an hour that was due, and two that were not, before it was live.
2. **A candidate whose wait was over when it came is searched for once.** The engine looked for witnesses when it arrived, and again at its verdict. It is now told which cut the arrangements have reached, and marks the candidates that this covers at every depot. The marks are not saved.
3. **A cut looks only at the gates that it may open.** A program that waits for each row's own depot has 600, and every cut of a close read them all. That was 11% of a calm normal lane's CPU at the full size. Their earliest times now lie in one array.
4. **A join of facts keeps the guard of its start.** `forbidden_steps`, of the unseen programs, is about consecutive scans. It judged every pair in a day of look-back, and its answers were then withheld as too early. No other plan changed, of 186 shapes and variants, `lost` and the complete alert.
5. **Four loops on the twin's thread no longer visit each depot or byte for each program or step:** in `ReadWindowReview`, `ProgramBudgets`, `Twin.worthKeeping` and `StatedCuts`. They were about 9% of that thread in the tail. We did not measure them afterwards.

## What each gained

`SharingCosts examples/northgate PROGRAMS 85 3000000 65 start all`, with the night's pause in the traffic, on a quiet machine. The programs were `losses_by_period`, `lanes_losing`, `left_on_the_floor`, `stuck_by_route`, `stuck` and `lost_from_a_floor`.
c53fc3e67 and 2fcc68b38 ran in turn, three times each, and each with and without the limit of 20 minutes. All runs gave the same number of answers, 8,213. This meter does not check them.

| ns of the programs' CPU | before | change 1 | change 2 | both |
| --- | ---: | ---: | ---: | ---: |
| a stored fact, with a cut each hour | 421, 420, 389 | 296, 300, 304 | 402, 452, 370 | **276, 302, 257** |
| the same if they get one cut at the end, as when they lag | 469, 431, 436 | 255, 295, 284 | 409, 448, 390 | **259, 286, 253** |
| of that, `losses_by_period` | 132, 117, 122 | 144, 166, 158 | 104, 118, 103 | 140, 160, 138 |
| a live fact in the first 20 minutes, in thousands | 20, 22, 23 | 36, 46, 39 | 21, 19, 19 | 39, 45, 40 |

- **Change 1 takes three tenths off these backfills, but it only puts that work off.** The first live minutes used to find it done. Over four live hours on a busy machine, these shapes and the narrow anti-joins cost 12% more, of which about a third is the work that was put off. The rest is a backfill's segments, which are now read more often. A calm fleet of the full size has not been measured with that.
- **It does not help `losses_by_period`,** which was the last program. Where that lags it was a quarter slower, and we did not find out why. Each JVM is cold, and its compiling is charged to whichever programs work.
- **Change 2 gains about 5%, which is within the noise,** and about 10% for `losses_by_period`. It halves the engine's searches, but here those mostly hit the cache. At the full size the verdicts' searches were about 8% of the programs' CPU in the tail. A first pair of runs on a busy machine showed a third, and that was noise.
- **Change 3:** 70 programs whose rows wait for single depots took 87, 92 and 90 µs a live fact before, and **67, 71 and 65** after. That is 900 closes of one second each at 600 depots, with 35 facts and one cut a close. All gave 896 answers.
- **Change 4:** three such programs took 4,712 ns a stored fact before, and **29** after, in one pair of runs of 640,000 rows on a busy machine. Their 2,562 answers from after the start were equal.

With all five, a real fleet of three depots and two shards ran Northgate's programs and 120 of such shapes, and all 30,274 answers were right. Only six of those 120 had answers to check.

## Longer turns gained nothing

A model-written driver, which is not in the repository, gave two twins eight quiet cores in a fleet of virtual time with 600 depots. Beside 1,000 live programs, 200 broad ones worked through 26 hours of 6 million stored facts. Each figure is one run, in a warm JVM.

| turns of long programs | the twins' seconds | of those, outside turns | turns and other phases of the queue |
| --- | ---: | ---: | ---: |
| as they are: up to 24 ms | 18.1 | 5.4 | 1,679 |
| with time that is owed carried over | 18.3 | 5.6 | 1,724 |
| [and up to 48 ms](alternatives/longer-turns-for-long-programs.patch) | 19.1, 18.0 | 5.7, 5.1 | 1,690, 1,568 |
| and up to 4 ms just after a close | 18.6 | 5.2 | 1,239 |
| and ended only by the clock | 17.4 | 5.0 | 1,243 |

The work outside turns goes by the second and by the tuple, and not by the turn. With 48 ms the live programs' median wait went from 39 ms to between 41 and 66.
We had also suspected that a turn's allowance of steps ended it early. It ended about one turn in a hundred, and no long one.

## What stands in the way

- **Workers idle for half of the tail,** while the twin's thread does anything else. Only running long programs beside that thread would end this, and then every append, poll, tuple and checkpoint would have to wait for the programs that it touches. It was not built.
- **One engine has one core.** `losses_by_period` hands its engine 2 to 6% of the facts, and that is two thirds of its cost. With a window of a day it has up to 24 hours of rows that are really due.
- **A negation across two streams searches two indexes for each candidate.** That was 5 to 10% of the programs' CPU in the tail.
- **Some unseen broad programs cost microseconds for each live fact:** `forbidden_steps` 7, `all_activity` 4, `dwell_percentile` 4, `wanderers` 2 and `losses_by_region` 1.7, on a busy machine. All but the second hand their engines from a fifth of the facts to all of them. In the last, a test of the status stands one rule after the negation, where the sift does not see it.
- **The calm wait was not measured again at 600 depots.** Apart from the gates, a close costs the twin's thread a poll of every reader with new rows, and a round of cuts and statements for each stage.
