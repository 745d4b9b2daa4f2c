# The long checks at the end of the round

A model that wrote none of the product's code ran these, two fleets at a time, with a load of about 40 to 120 on 32 cores.
Every run is listed. Each ran once, with the new seed 1101, and no check was changed. None of these failed, but [a later run](#four-more-scenarios-on-the-last-code) did.

| build | seed | check | result |
| --- | --- | --- | --- |
| d705e0f7 | 1101 | `bin/long-checks power-cuts` | passed: 11 faults, 32,888 facts, 27,948 answers, 66 deploys and 53 revocations. `progress` stood still for 13.2 s at most |
| d705e0f7 | 1101 | `bin/long-checks differential` | passed: 134,355 facts, 69 programs and 513,545 answers. Nothing expired or spilled |
| d705e0f7 | 1101 | `bin/long-checks small-limits` | passed: 61,784 facts, 70 programs and 395,548 answers. 5 MiB spilled, and nothing expired |
| d705e0f7 | 1101 | `differential.py . --retain 10 --retain-answers 20`, since the seed had drawn no expiry | passed: 134,846 facts, of which 116,628 expired, 66 programs and 375,339 answers |
| d705e0f7 | 1101 | 20 scenarios, each as `checks/run.py NAME`: `pairs`, `writeoff`, `growth`, `rot`, `spares`, `roster`, `delivered`, `wall`, `holiday`, `retention`, `outages`, `twins`, `versions`, `rolling`, `overlap`, `blinding`, `moves`, `lookback`, `questions`, `resumes` | all passed, and none was inconclusive. All 35 forgeries of their records were caught |
| 9fbc1e40 | | `bin/tallymark demo`, in a fresh clone | exited with 0 after 99 s, with its build. Maven's cache was warm |

## What was not reached

- **The code after d705e0f7,** but for the demo. Later commits change the handover of rows from before a start, a change of lanes, the removal of a tally node, the log tails that the catalog takes, and the Kafka source.
- For lack of time, 13 scenarios: `starts`, `quotas`, `spill`, `backlog`, `rewrites`, `midway`, `burst`, `deadlines`, `priorities`, `sharing`, `reasons`, `splits` and `interface`. `bin/test` runs the last two.
- `bin/test`, the README's other command, in the fresh clone. The full suite is run apart from these checks.
- The other long checks: `promises`, `forgeries`, `depot-model`, `no-barrier` and `hundred-depots`.
- The four runs of campaigns drew few kinds of fault. Only the differential run with expiry emptied a tally node's disk, once, and none put a disk back in time. The power cuts did not hit one member alone, or just the tally nodes all together.

## Four more scenarios, on the last code

One of the authors then ran four of those 13 on the product as it is at c485757b, with the same seed. `midway`, `rewrites` and `priorities` passed, and the six forgeries of the last were caught.

**`starts` failed,** at a load of 191 on 32 cores: some facts had not expired 60 s after the faults. No answer was wrong or missing, and the record was not kept.
We ran it once more to get a record, at a load of 4, and it passed. That points to the overload, under which its recoveries took up to 23 s and not 3, but **does not prove the cause**. The scenario is unchanged.
