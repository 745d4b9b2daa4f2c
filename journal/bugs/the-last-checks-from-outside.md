# The last checks from outside found no lost fact and no wrong answer, and left a part undone

A model that wrote none of the product made these checks. They shared one machine of 32 cores with builds and tests, at a load of 30 to 270.
Every run is listed here, the failed ones too. A fleet takes about three cores, which is why much was not run.

## What the promise check lacked

It had damaged and missing files, full disks, widening, expiry, hand-overs, late scans and modules. These are new:

| addition | what it does | forgeries caught |
| --- | --- | --- |
| `conditions` | Rivals race to change a module, a program and a cap with `If-Match`, and their old tries arrive again. Each change sets a value of its own, so a read shows who won | 9 of 9 |
| `teams` | Six people of two teams call on restricted programs and granted relations during faults, while two of those are opened and closed | 15 of 15 |
| `large` | It gains 300 programs, 500 facts a second, and emptied disks | no new judge |
| `files` | A file of rows can get an older file's contents | no new judge |
| `campaigns/upgrade_campaign.py` | One fleet goes on twice from the same disks, under the old build and the new, and the two are compared | none tried |

## On 4ad56fa2, where the product was frozen

| check | result |
| --- | --- |
| the promise check, seeds 9201 to 9203 | No finding in 31 of its 34 scenarios, and **`unusual-dates` failed** (below). `no-handover` and `conditions` were not run. **Each ran on one of the three seeds, not on all.** Together they exercised all 108 promises |
| an upgrade from 1803a769, with expired facts, a replacement and a pending table | Held: 114,730 facts and 182,901 answers, counted at each node, and all cursors, versions and tables. The commands under "By hand" in its README work |
| 165 reproductions of earlier bugs, which are not in the repository | 163 held. **One failed:** 64 of 800 punctual scans became late while a member was cut off. One had no result: a PostgreSQL sink had written nothing after 12 s. Both have time limits, and ran at a load of about 150. Run once more, at a load of about 10, both held, and the worst wait was 594 ms. Six scripts were first given the changelog's steps, `accept-loss` or `--spares=0` |
| three reproductions of later bugs | Held |
| the differential comparison, seed 9201 | Passed at the usual limits. **Not run at the small ones** |
| power cuts, seed 9201 | Held |
| 100 depots | No finding (`--only large --seed 9201 --seconds 120`): 74,275 facts, 344 programs, 39 replacements and 563,327 answers read. 61 faults killed, paused, cut off and emptied nodes. The rate was steady and the windows were seconds long, so this is far from the full size |
| the scripted check, `lab/checks/run.py` | **Not run** |

One change to the analyzer, a74c25c5, came after these runs.

`unusual-dates` with seed 9203 had two findings. Neither the product nor the judge has been changed for them, so it can fail again.

- **Eight rows were flagged under B2 and V1. By a reading of the record, the judge is wrong.** A text whose wait is for the depots in a table replaced a program at its very start, so it began as if it had been deployed.
  The rows are true, and final after the start. The judge divides that text from itself at the start, and expects them under the earlier version. No second reader has checked this.
- **A replacement got 409 for an answer that was never given (V2).** The program was suspended, and a tally node had just been emptied, so the fleet counts all that it could have given.
  The refusal's time was one wait after a scan that was dated 72 years ahead. This is listed in [Known issues](../../docs/known-issues.md).

## On earlier commits

| commit | passed | failed |
| --- | --- | --- |
| 88e390c9, seed 9100 | power cuts and their control; the differential comparison at both sizes; scripted `splits` and `questions` | scripted `reasons`, `blinding` and `growth`, and `large` with 12 depots (1); `conditions` (2); the upgrade, twice (3) |
| cad571b6, seed 9100 | `teams`; the upgrade; `large` with 12 depots and 345 programs; scripted `reasons`, `blinding`, `rolling`, `rewrites`, `versions`, `deadlines`, `delivered`, `resumes`, `burst`, `writeoff` and `midway` | |
| 34207ce0, seeds 9101 to 9103 | `planned-stops`; the analysts' campaign at both sizes of limits; the differential comparison at the small ones; a bounded `min` across an upgrade, with six kinds of change after it | `files` at the small limits (4, 5); the analysts' campaign on 52 new shapes (6) |
| c9fae623, seeds 9101 to 9104 | `unusual`, `connectors`, `write-off`, `limits`, `versions`, `races-wall`, `memory`, `disks` and `starts`; the 52 shapes, against this build's `eval` | the analysts' campaign (6); `moves` (7) |

So 19 of the 33 scripted scenarios ran on none of these commits.

1. Five fleets ran on eight cores, and missed their time limits. `growth` then also reported wrong answers, because it was stopped before it read the lists of versions that its judge needs.
   With the same seed and fewer fleets, `growth` passed on the same commit, and the others on cad571b6.
2. The new judge was wrong. It demanded 412 for a stale replacement of a removed program, which gets 404. It now holds both to the same rules.
3. The new script was wrong. It took the old build's `expired` for a loss, although that named a time before any fact.
4. **A bug, fixed in 9c49e17f.** The last page of `/rows` could have an old `through`, if no answer followed that progress. No row was lost.
5. The check was wrong. A table whose call had timed out took effect between a deletion's 428 and its repeat, which rightly got 412.
   The judge now accepts that only if the program has gained a version. Another model checked this change.
6. The reference was the `eval` of 88e390c9, for which a bounded `min` waits for its whole bound. Such a row is now final sooner, so it can lie before a `start`.
   Only programs with such a `min` and a `start` differed. For seed 9104, the new `eval` has all three rows final by the start.
7. **A bug that is open (G6).** `move-node` moved a node that was alive, at a load of 150. By its code, it takes one failed health call for death. No fact or answer was harmed.

## Teams

On cad571b6, an analyst and a reader of another team, and a monitor, made every call of `routes.txt` at a tally node and a depot. The analyst also tried 19 commands, the Python package, modules that import modules, and a subscription during a replacement.
None was shown a restricted program's source, answers or meters, or a granted stream's facts. Totals over all streams do show, as the manual says: a monitor reads a granted stream's exact number of late facts, if no other stream has any.
Groups from OIDC, and the console in a browser, were not tried.

## Changed judges and tests

The changes to the simulator's judges and to existing Java tests since 88e390c9 had a second reading. One judge had become looser: it took the product's word for which programs a write-off may strand. A mutant now covers that.
Two tests changed with the design. An idle site of three may send 900 messages in 100 s, and not 800, and two cases of `OverloadTest` switch the new rule for holding programs off.
