# Where the known bugs stand

A review of 08e68a77 listed 65 bugs, with 141 reproductions on real processes. All of those have run three times on a busy machine, once at each of three commits. Some more fixes followed the last.

| id | state | at 3d495b83 | at 296679a9 | at 1889762b |
| --- | --- | --- | --- | --- |
| W1 | fixed | 6 held | 6 held | 6 held |
| W2 | fixed | 1 held | 1 held | 1 held |
| W3 | open in part, after two attempts: a row with no time, for which no fix is possible, and over eight predecessors whose waits nothing bounds | 1 held | 1 held | 1 held |
| W4 | fixed | 2 held | 2 held | 2 held |
| W5 | fixed | 5 held | 5 held | 5 held |
| W6 | fixed | 1 held | 1 held | 1 held |
| W7 | fixed | 1 held | 1 held | 1 held |
| W8 | fixed | 3 held | 3 held | 3 held |
| W9 | fixed | 7 held | 7 held | 7 held |
| W10 | fixed | 2 held | 2 held | 2 held |
| W11 | open in part, and no fix is possible without a barrier: a live subscriber can see the later version's number | 2 held | 2 held | 2 held |
| W12 | fixed | 3 held | 3 held | 3 held |
| W13 | fixed | 1 held | 1 held | 1 held |
| W14 | fixed | 1 held | 1 held | 1 held |
| W15 | fixed | 4 held | 4 held | 4 held |
| W16 | fixed | 3 held | 3 held | 3 held |
| W17 | fixed | 4 held | 4 held | 4 held |
| W18 | fixed | 2 held | 2 held | 2 held |
| D1 | fixed | 2 held | 2 held | 2 held |
| D2 | fixed | 1 held | 1 held | 1 held |
| D3 | fixed | 3 held | 3 held | 3 held |
| D4 | fixed | 2 held | 2 held | 2 held |
| D5 | fixed | 1 held | 1 held | 1 held |
| D6 | fixed | 1 held | 1 held | 1 held |
| D7 | fixed, but for whole machines that are rolled back, where no fix is possible | 2 held | 2 held | 2 held |
| D8 | fixed | 2 held | 2 held | 2 held |
| D9 | fixed | 2 held, 1 broken | 2 held, 1 broken | 3 held |
| D10 | fixed, but for both members moved at once, where no fix is possible | 2 held | 2 held | 2 held |
| D11 | fixed | 3 held | 3 held | 3 held |
| D12 | fixed. An operator is still needed if the facts have expired or a site is written off | none | none | none |
| D13 | fixed | 3 held | 3 held | 3 held |
| D14 | fixed, as far as the catalog has room | 1 held | 1 held | 1 held |
| N1 | fixed | 5 held | 5 held | 5 held |
| N2 | open in part, after two attempts: a silent depot once memory and disk are used up | 2 held | 2 held | 2 held |
| N3 | fixed | 1 held | 1 held | 1 held |
| N4 | fixed | 4 held | 4 held | 4 held |
| N5 | fixed | 3 held | 3 held | 3 held |
| N6 | open in part, after two attempts: ticks under a manual clock keep much state, but suspend nothing | 5 held | 5 held | 5 held |
| N7 | fixed | 1 held | 1 no result | 1 held |
| N8 | open in part, after two attempts: twins that cannot resume a program, after expiry | 4 held | 4 held | 4 held |
| N9 | fixed | 1 held | 1 held | 1 held |
| N10 | fixed | 1 held | 1 held | 1 held |
| N11 | fixed | 4 held | 4 held | 4 held |
| N12 | fixed | 3 held | 3 held | 3 held |
| N13 | fixed | 2 held | 2 held | 2 held |
| N14 | open in part, after two attempts: the two round trips before the commit. Its reproduction holds by timing | 1 broken | 1 held | 1 held |
| N15 | fixed from version 2 on. A rolling upgrade from version 1 is refused | 1 held | 1 held | 1 held |
| N16 | fixed | 1 held | 1 held | 1 held |
| N17 | fixed | 2 held | 2 held | 2 held |
| N18 | fixed | 2 held | 2 held | 2 held |
| N19 | fixed | 3 held | 3 held | 3 held |
| N20 | fixed. A small depot with an empty disk can still end on a large catalog | 3 held | 3 held | 3 held |
| X1 | fixed | 1 held | 1 held | 1 held |
| X2 | fixed | 3 held | 3 held | 3 held |
| X3 | fixed | 1 held | 1 held | 1 held |
| X4 | fixed | 6 held | 6 held | 6 held |
| X5 | fixed | 2 held | 2 held | 2 held |
| X6 | fixed | 2 held | 2 held | 2 held |
| X7 | fixed | 1 held | 1 held | 1 held |
| X8 | open in part: fleets with a manual clock | none | none | none |
| M1 | fixed | 1 held | 1 held | 1 held |
| M2 | [fixed in part](m2-lesser-broken-promises.md) | none | none | none |
| M3 | each suspicion has a verdict, in the entries that begin with `m3-`. Many are by reading alone | none | none | none |
| M4 | [fixed in part](m4-the-simulators-excuses.md). CI still runs none of `checks/run.py` | none | none | none |
| M5 | [a cause is fixed](m5-heavy-programs-held-up-light-ones.md). The standstill of two minutes was not reproduced | none | none | none |

N7's reproduction showed nothing at 296679a9, since [D6's fix](d6-one-wrong-year-expired-the-facts-of-others.md) had put each step of expiry off. That is mended in part.
A fourth run, at c1800f11 with a load of 60 to 120 on 32 cores, was not complete when this was written: 117 had held, none was broken, and N7's again showed nothing, since no fact expired within its five seconds.

Eleven reproductions also ran at 062ae31f with other sizes or delays. Ten held. The other could not set itself up, since a depot of 128 MiB refused its 10 MB of facts in one call with 413.

## Bugs that were found on the way

Each has an entry in [the list of bugs](README.md#bugs). The worst were [five waits that were too short](waits-that-were-too-short.md), which gave wrong answers with no fault,
and [a backup that passed although it lacked streamed facts](a-backup-can-lack-facts-that-streamed.md). Those are fixed. [The README](../README.md#known-issues) lists the ones that are open.

## What has not been checked

- **Attacks.** Each journal entry says what somebody other than its author tried. Many fixes were only read, among them W13, D13, N3, N9, N10, N15, N16, N18, K30, M5 and X8. Nobody has attacked the fixes that the last attacks led to.
- **Tests.** Many new tests have a mutant or were run without their fix, but not all.
- **Campaigns.** [The simulator](simulator-campaigns-after-the-fixes.md) has run about 10,000 new seeds of the 50,000 that we want. [The checks from outside](promise-check-after-the-fixes.md) have had one new seed of five on the last code.
- **The promise check as it was first written still fails,** on the rows that [W3](w3-a-shorter-window-lost-alerts.md) hands over and on nothing else. That entry shows why no product can pass it and also give those rows.

These changes to checks still need a second reader: `nothing_withdrawn` in the promise check's judge, the shorter wait in `CopyTest.aMoveDoesNotWaitOutTheRestAfterASlowCheckpoint`, and the mutants that were given other tests.

Two new tests had replaced older ones of the same name, `IsolationTest` and `OldCopyIT`. Both are back, unchanged. Two known-bug tests had been eased so that they passed, and are back as they were, still marked.
The changes to `PrivateWireTest`, `SortedHistoryTest`, `DamagedDirectoryTest` and the simulator's check of `waiting` were read by a second person, and are as strict. The first now leaves out the digest of the log in tuples, as it did in seals.

## Earlier runs of the promise check

At 296679a9, with seed 307, nine scenarios had no finding, and `retention` failed on [a stale list of versions](p2-a-stale-node-described-programs.md), which is fixed.
Runs before that found that `may_switch_off` never came during deploys, that an earlier text was refused after the schema grew, and that a rolling upgrade halted old nodes. Fixes had caused all three, and they are mended.
