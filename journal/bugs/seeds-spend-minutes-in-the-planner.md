# Some seeds spend minutes in the planner (open)

**Found by** the simulator: seeds 20530395, 20530469 and 60530136 at 1ba85ae45 ran out of their 120 s. Seeds 1015, 10000120 and 10530206 did too, and were not replayed.

**It is not new.** [Two seeds of formats 10](../the-last-checks-of-formats-10.md) did the same, one for 470 CPU-seconds, and 9e5374a43 gives a catch-up's tests the same 180 million steps.

**Cause.** No single plan runs away. In the first two seeds, catch-ups of a large random program took 4 to 13 s each on shared cores, and 10 to 12 of them were planned in those two minutes. They came in pairs, by our reading because `NewRuns.withinKeptFacts` plans a run that would read all facts again with the ranges of its tables. Each ended within its budget.

| share of the samples | 20530395 | 20530469 | 60530136 |
| --- | ---: | ---: | ---: |
| planning changes | 63% | 65% | 54% |
| writing a catch-up's tests, `CatchUpRules` | 46% | 41% | 28% |
| of that, `OpenWaits.boundedByFact` | 33% | 27% | 15% |

`boundedByFact` infers bounds for each fact of each way to derive a row. Its results are kept for each stream already.

**Not fixed.** A smaller budget would give more programs a wide catch-up, and so more old rows. The two plans of one change could share their tests if the ranges are shown to play no part in them, which would about halve the time. That was not built. No test is marked, since the only symptom is time.
