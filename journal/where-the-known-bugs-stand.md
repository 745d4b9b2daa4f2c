# Where the known bugs stand

A review of 08e68a77 listed 65 bugs, with 141 reproductions on real processes. All of those ran twice on a busy machine, at two commits. No code of the product has changed since the second.

| id | state | at 3d495b83 | at 296679a9 |
| --- | --- | --- | --- |
| W1 | fixed | 6 held | 6 held |
| W2 | fixed | 1 held | 1 held |
| W3 | open in part, after an attempt: a row that the old rules derive only from a later fact | 1 held | 1 held |
| W4 | fixed | 2 held | 2 held |
| W5 | fixed | 5 held | 5 held |
| W6 | fixed | 1 held | 1 held |
| W7 | fixed | 1 held | 1 held |
| W8 | fixed | 3 held | 3 held |
| W9 | fixed | 7 held | 7 held |
| W10 | fixed | 2 held | 2 held |
| W11 | open in part, after an attempt: a live subscriber can see the later version's number | 2 held | 2 held |
| W12 | fixed | 3 held | 3 held |
| W13 | fixed | 1 held | 1 held |
| W14 | fixed | 1 held | 1 held |
| W15 | fixed | 4 held | 4 held |
| W16 | fixed | 3 held | 3 held |
| W17 | fixed | 4 held | 4 held |
| W18 | fixed | 2 held | 2 held |
| D1 | fixed | 2 held | 2 held |
| D2 | fixed | 1 held | 1 held |
| D3 | fixed | 3 held | 3 held |
| D4 | fixed | 2 held | 2 held |
| D5 | open in part, after an attempt: a Kafka that has lost everything | 1 held | 1 held |
| D6 | fixed | 1 held | 1 held |
| D7 | open in part: disks that are put back by hand | 2 held | 2 held |
| D8 | fixed | 2 held | 2 held |
| D9 | open in part: the backup of the catalog. A fix is known, and was not built | 2 held, 1 broken | 2 held, 1 broken |
| D10 | open in part: both members moved at once | 2 held | 2 held |
| D11 | fixed | 3 held | 3 held |
| D12 | open in part, after an attempt: the same old disks twice | none | none |
| D13 | fixed | 3 held | 3 held |
| D14 | fixed, as far as the catalog has room | 1 held | 1 held |
| N1 | fixed | 5 held | 5 held |
| N2 | open in part, after an attempt: a silent depot beyond 80% of the room | 2 held | 2 held |
| N3 | fixed | 1 held | 1 held |
| N4 | fixed | 4 held | 4 held |
| N5 | fixed | 3 held | 3 held |
| N6 | open in part, after an attempt: ticks under a manual clock | 5 held | 5 held |
| N7 | fixed, but its reproduction now shows nothing (below) | 1 held | 1 no result |
| N8 | open in part: twins that suspended different programs, after expiry | 4 held | 4 held |
| N9 | fixed | 1 held | 1 held |
| N10 | fixed | 1 held | 1 held |
| N11 | fixed | 4 held | 4 held |
| N12 | fixed | 3 held | 3 held |
| N13 | fixed | 2 held | 2 held |
| N14 | open, after an attempt. Its reproduction depends on timing | 1 broken | 1 held |
| N15 | fixed from version 2 on. A rolling upgrade from version 1 is refused | 1 held | 1 held |
| N16 | fixed | 1 held | 1 held |
| N17 | fixed | 2 held | 2 held |
| N18 | fixed | 2 held | 2 held |
| N19 | fixed | 3 held | 3 held |
| N20 | open in part: each change sends the depots all earlier sources | 3 held | 3 held |
| X1 | fixed | 1 held | 1 held |
| X2 | fixed | 3 held | 3 held |
| X3 | fixed | 1 held | 1 held |
| X4 | fixed | 6 held | 6 held |
| X5 | open in part: checkpoints and outboxes | 2 held | 2 held |
| X6 | fixed | 2 held | 2 held |
| X7 | fixed | 1 held | 1 held |
| X8 | open in part: the founding token under a manual clock | none | none |
| M1 | fixed | 1 held | 1 held |
| M2 | open. Most parts have a test, and no fix was tried | none | none |
| M3 | open. The smaller points at the edges and in security are done; most suspicions were not reached | none | none |
| M4 | fixed in part. CI still runs none of `checks/run.py` | none | none |
| M5 | not reached | none | none |

**N7.** Its reproduction needs facts to expire within five seconds of a close. At 296679a9 they did not, in that run and in two more, so it showed nothing. In a copy that waits longer they expired after 13 s, and no program stopped.
We think that the majority of closes, which D6 added, makes expiry miss that window, but have not shown it. `ExpiryDuringBackfillTest` scripts the case.

**Fixes that were not attacked.** Somebody other than its author read or attacked most fixes, and each entry says what was tried. Nobody made an aimed attack on W2, W6, W7, W11, W16, W18, N3, N8, N10, N19 or W17's `eval`, or on the fixes that those attacks led to.
W10, W13, W14, D12, D13, N9, N15, N16, N18 and M1 were only read. Many new tests have a mutant or were run without their fix, but not all.

## The promise check

At 296679a9, with seed 307, `versions`, `wall`, `memory`, `upgrade`, `write-off`, `restores`, `disks`, `secure` and `connectors` had no finding. `clocks` and `dates` last ran at 75e1f48a.

- **`retention` failed, with 14 findings.** A node on an old disk, with no catalog, listed the versions of a deleted program that had the same name, and the judge believed that list.
  With the list worked out from the confirmed calls, the same record has no finding. The stale reply sits badly with P2, and is not fixed.
- **The check as it was first written fails** in `wall`, with 121 answers "from a version that began after the answer's time". The present judge finds nothing in that record, so we take them for the rows that [W3](w3-a-shorter-window-lost-alerts.md) now hands over.
- Earlier runs found that `may_switch_off` never came during deploys, that an earlier text was refused after the schema grew, and that a rolling upgrade halted old nodes. Fixes had caused all three. They are mended, and `holiday`, `growth` and `upgrade` pass at 296679a9.
- `no-barrier` and the power cuts passed at 3d495b83. The differential comparison passed at the small limits, before the last fixes to the engine.

**Changes to checks that nobody has reviewed:** the model of `trail`, the 410 in `interface`, the scan of `site_alone`, the tighter rule for facts that are far ahead, two cases of `CrowdedPaceTest`, one of `WriteOffPastTest`, the program of a new case in `EvalCommandTest`, and the second edit of the mutant "a deployed program is read by the newest schema".

**Not run yet:** five new seeds of the promise check, 50,000 seeds of the simulator, all 33 scenarios of `checks/run.py`, and a fleet of 100 depots.
