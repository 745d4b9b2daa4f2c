# The checks from outside, a third time

A model that wrote none of the product's code read the promise check for excuses, extended it, and ran it. Three fleets ran at a time, with a load of 70 to 190 on 32 cores. Every run is listed.
[The earlier runs](checks-from-outside-a-second-time.md) have an entry of their own.

## What they found

No fact was lost, and no answer was false.

| finding | state |
| --- | --- |
| A depot's node took over 8 s to answer (F8). It waits up to 4 s for the catalog about a token that it does not know, and then 4 s more for its partner | new, and reported. With the tally nodes paused for a new node's first 5 s, the slowest replies of three depots took 6.5 to 8.3 s. With no pause they took 4.2 to 4.4 s |
| A question with no `through` was done through no time, while a depot joined (Q1) | known, and fixed in 4849cb36. The judge had accepted that |
| A count over `hop` windows waited too long (B7, P9) | known, and fixed in 28bba7b8 |
| `backup` gave up with "HTTP connect timed out" at a node that served (F16), and so the `restore` from it failed too (F14) | seen once, at a load of over 120, and not reproduced. The command tries once, and allows 3 s to connect |

## What the check had let pass

| it accepted | now |
| --- | --- |
| Any parcel in the open, anywhere, once `why` had been asked about one that is in no answer. That was so in most runs | only the parcels that were asked about |
| Any refusal of a question, any `through` that the fleet chose, an answer twice, and other times than were asked for if facts expire | each is judged. Questions are also put while a depot joins |
| Any 409 for a replacement or a table | it must name a later time, which some fact, close or version explains |
| An empty `held`, and any stored facts as the reasons of `why` | rows that wait only for the silent depot must be listed, and refuted ones not. The facts must decide |
| A refused page, and pages that name no time | both are findings |
| 503 for ever to `ask`, `why`, `waiting` and `held` | each must succeed in the end |
| A depot that is never told that it may be switched off | it has 30 s |
| Whatever a question left behind, since the list of programs does not show questions | their seals must get 410, and the twins must be empty once every program is removed |
| Nodes that end with different versions of a row, a `progress` that passes a close and loses no answer, and an answer after its `expired` | each is a finding |

Its scanners repeat every call and never race their own closes, so they could not show a batch that is stored in part, or a fact behind a close. No program read a `_late` stream, or had several outputs.
The three `races` scenarios do all that. Four more try `handover=false`, and mix faults that had been tried only apart.

There are 37 new forgeries. Each was caught, as were 67 older ones, of `retention`, `clocks`, `dates`, `unusual` and `calm`. One of `calm` found nothing to forge. The other older ones were not run again.

## The runs

| build | seed | scenarios | result |
| --- | --- | --- | --- |
| f5929b0c | 900 | `disks`, `clocks`, `roster`, `write-off`, `restores`, `versions`, `retention`, `connectors`, `secure`, `wall`, with the check as it was | no finding |
| f5929b0c | 900 | `unusual`, `unusual-expiry`, `moves`, with the check as it was | **failed:** `hop` in the first two, and the backup |
| f5929b0c | 900 | `limits`, `history`, `memory`, `upgrade` from 08e68a77 | no finding |
| f5929b0c | 900 | `dates` | **failed:** the question of Q1, and a fault of the check |
| f5929b0c | 901, 902 | `races` for 40 s, `races-wall` | no finding |
| f5929b0c | 903 | `roster-expiry` | **failed:** a fault of the check |
| 034b82b2 | 904 | the three `races`, `disks-expiry`, `no-handover`, `clocks`, `dates`, `retention`, `versions`, `restores`, `roster`, `moves` | no finding |
| 034b82b2 | 904 | `unusual-dates`, `pair` | **failed:** `hop`; the 8 s of F8 |
| 0234190d | 905 | `upgrade` from 08e68a77, `restores`, `no-handover`, `roster-expiry`, `disks-expiry`, `write-off`, `versions`, `races` | no finding |
| b85bb597 | 906 | `connectors`, `restores` | no finding |
| b85bb597 | 906 | `unusual` | **failed:** a fault of the check. `hop` waited no longer than it needs |
| b85bb597 | 907 | `calm` for 40 s | no finding |

Every promise was exercised in some run. `large` was not run. [What the check leaves out](../../lab/checks/README.md#what-it-takes-on-trust-and-leaves-out) is listed with it.

## Faults of the checks

A model that did not write them has read the first three of these changes. [The verdict](#the-second-reading) follows.

| the check | now |
| --- | --- |
| A 409 named a time 5.5 s ahead, and was called unexplained. A subscriber had had an answer with that need, which waited only for a depot that had left | After a close for ever, the bound is longer by the longest wait |
| The last question read facts that had expired, since its `start` was counted from too early a moment. Its 422 was right | It is counted from the last close |
| The judge called a need too large that came from a hand-over, since the new rules derive the row again 1.5 s later with no need. Yet it demanded the row by the hand-over's time | It takes a hand-over's need too, but only if that comes before every derivation of the version's own |
| The forgery of an empty `held` was missed, since the silence ended in the millisecond of the last look | That millisecond counts as silent |

## The second reading

**The bound on 409s** was right in its reason, and too loose: once any depot had left, every program's 409 could name any time 10 s ahead.
Now a replacement or a restore may name only the time of a row of its own program that waits for nobody but departed depots. A table, and a program that was deleted, keep the wide bound.
`roster-expiry` with seed 903 has no finding. It had a true 409 that lay 8 s ahead, and the bound explains all 191 needs that came ahead of their time. Of its two 409s after the departure, forged to lie 9 s ahead, one is now caught. The old bound allowed both.

**The last question** was right for fleets with a retention, and needlessly weak for the others. In `unusual` with seed 906 it read only the last 2.5 s of facts, so a slower ending would have left it no answer to judge.
Without a retention it again begins at least 10 s before the last fault ends. `calm` for 40 s with seed 908 has no finding, and its last questions have 392 answers.

**A hand-over's need** is right, and stays. Both versions derive such a row, it is owed by the hand-over's time, and the need must still equal that of one derivation.
In `unusual` with seed 906 it widens what is accepted for 2 of 17,384 answers. Four forgeries of the one that relies on it, with a later or an earlier time and a depot more or fewer, were each caught.
As before the change, a hand-over's need is also accepted from a version with `handover=false`. Questions still take it only if they have no derivation of their own, which errs on the strict side.

## After the last fixes

Another model that wrote none of the product ran the check again, unchanged, with five fleets at a time and a load of 27 to 200. No run was stopped or repeated. No fact was lost, and no answer was false.

| build | scenario and seed | result |
| --- | --- | --- |
| 3334237f | `restores` 950, `write-off` 951, `roster` 952, `disks` 954, `unusual` 955, `wall` 956, `upgrade` from 08e68a77 957, `secure` 958, `clocks` 959, `limits` 960, `history` 961, `memory` 962, `dates` 963, `unusual-expiry` 964, `races-disks` 965 | no finding |
| 3334237f | `moves` 953 | **failed:** a tally node was not `whole` within 90 s (H1, H3, H5) |
| 3334237f | `moves` 980, with only `tally_moved` for 70 s, and each look at health logged, to trace that | no finding |
| 814ee209 | `versions` 971, `retention` 972, `connectors` 973, `races` 974 | no finding |
| 814ee209 | `versions` 975, with the check as first written for 08e68a77 | no finding |
| 814ee209 | `retention` 976 and `wall` 977, with that first check | **failed:** 62 and 99 answers from a version that began after their time (B2, V1, V5) |

**The slow healing is the product's, and is [since fixed](steady-changes-kept-a-twin-from-being-whole.md).** After another tally node's `move-node`, at a load of 190, a twin still said `"whole": false` after 90 s, and its shard's move ended 100 s after the copy. `progress` kept up with the closes, and the fleet then healed by itself.
Programs were added, replaced, resumed or moved between lanes about once a second meanwhile. With seed 980, at a load of 70 to 80, a moved node took 18 and 40 s to be `whole`, after copies of about a second.
The likely cause was found by reading, and is not proven: a twin counts as a copy only after a checkpoint that begins while it has caught up. One begins every 10 s at best, and each new run of a program clears `caughtUp`.

**The first check knows no hand-overs.** All 161 answers are true of the version that they bear, and lie at most 8 s, the longest wait, before its start. Two were traced: the old rules were still waiting on them, and the new ones make them final earlier.
The present check expects such rows, but cannot read the first one's records.

Every promise was exercised in some run. On 814ee209 these were not: A14, B9, C5, F10, F11, F13 to F16, G5, G6, H4, H7 to H10, L2, P10, Q4, and S4 to S10.
`races-wall`, `no-handover`, `disks-expiry`, `roster-expiry`, `unusual-dates`, `large` and the self-test were not run.
