# The checks from outside, a second time

A model that wrote none of the product's code ran these, three fleets at a time, with a load of 20 to 150 on 32 cores. Every run is listed. [The earlier runs](promise-check-after-the-fixes.md) have an entry of their own.

## What they found

| finding | state |
| --- | --- |
| After a depot has left and a stream is added, a question with no `through` is done without its answers (Q1) | [fixed since](q1-a-question-was-done-without-its-answers.md) |
| A count over `hop` windows waits up to a step too long (B7) | [fixed since](b7-two-waits-that-a-rule-does-not-need.md). Every run of the two `unusual` scenarios failed on it |
| `!{ hub(d, _), … }` waited for depots that the table does not list (B7) | [fixed](b7-two-waits-that-a-rule-does-not-need.md) |
| A replacement took effect after a 503 that did not say that it may have (V4) | [fixed](v4-a-call-cut-short-did-not-say-so.md) |
| A new fleet with a retention refused programs that read everything (R2) | [fixed](r2-a-new-fleet-refused-programs-for-expired-facts.md) |
| A node that was cut off served the earlier holder of a name (P2, P3). This was known | [fixed](p2-a-name-passed-to-another-program.md) |

## The promise check

"The usual 14" are the default scenarios but `unusual`, `unusual-expiry` and `roster`, which are new.

| build | seed | scenarios | result |
| --- | --- | --- | --- |
| 5acff63e | 801 | the usual 14, `pair`, `calm`, `upgrade` from 08e68a77 | no finding |
| 5acff63e | 802 | the check as it was first written, unchanged | **failed:** 225 rows that W3 hands over, and nothing else. Today's judge has no finding on those four records |
| 5acff63e | 811 | `roster`, `unusual` | **failed:** the reused name; the wait for unlisted depots; two faults of the check |
| 5acff63e | 812, 814 | `unusual`, `unusual-expiry` | **failed:** both needless waits. Today's judge also finds the refusals of R2 in the second |
| 5acff63e | 813 | `unusual-expiry` | **did not finish,** since a program that it needs met the refusal of R2 |
| 489f12c3 | 815 | `roster` | no finding |
| 489f12c3 | 815 | `unusual`, `unusual-expiry` | **failed:** `hop`, and a fault of the check |
| 489f12c3 | 816 | `versions`, `retention`, `wall`, `upgrade`, `restores`, `write-off`, `clocks` | no finding |
| 489f12c3 | 816 | `disks` | **failed:** the 503 of V4 |
| 0477976f | 817 | `upgrade` from 5acff63e, `dates`, `connectors`, `history`, `limits`, `memory`, `moves`, `secure` | no finding. A second start of `secure` stopped at once, since its directory was in use |
| 0477976f | 817 | `unusual-expiry` | **failed:** `hop` |
| 318398eb | 818 | the usual 14, `roster`, `upgrade` from 08e68a77 | no finding |
| 318398eb | 818 | `unusual`, `unusual-expiry` | **failed:** `hop`, and a fault of the check |
| e48b906f | 819 | `disks` | no finding |
| e48b906f | 819 | `unusual`, `roster` | **failed:** `hop`; the question of Q1 |

With seed 818 every promise was exercised but F13. The depot was not told within 12 s that it may be switched off, at a load of 90, and the episode then gives up. No deadline is promised, and we did not find out why. With seeds 801 and 816 it took 5 s or less.

The check now also tries unusual rules, tally nodes and spares that come and go, a depot that leaves, caps, a wrong key, filtered pages, counts and repeated calls.
It has 29 new forgeries. Each of the 149 was caught. Three found nothing to forge in the first record, and were caught in another.

## The other checks

| build | seed | check | result |
| --- | --- | --- | --- |
| 5acff63e, ca07a3ed, 489f12c3 | 803 | all 33 scenarios of `checks/run.py`, each on one of those builds | 32 passed. `reasons` **failed** on a fault of the check, and passed with the same seed once that was mended |
| 5acff63e | 804 | the differential comparison at both limits; power cuts | passed, with 372,256 and 288,756 answers, and 12 faults |
| 318398eb | 805 | the same | passed, with 482,917 and 428,140 answers, and 12 faults |
| 50d674e3 | 806 | the differential comparison with expiry, which those two seeds had not drawn | passed, with 480,069 answers |

**`bin/test` now runs `interface` and `splits`** (M4). They use fixed facts, and measure no time. Each passed all of 13 runs, at a load of 70 to 145. That does not show that they fail less than once in a hundred.
The other scenarios take one to five minutes each, and their faults depend on the machine's timing.

In a fresh clone of b4b38e0b, `bin/tallymark demo` exited with 0, and `bin/test` began to build; we stopped it there. The README's "By hand" gave its alert at 5acff63e.

## Faults of the checks

Nobody else has read these changes yet.

| the check | now |
| --- | --- |
| `reasons` called a row "not final" whose needs were closed, since its last fact came 1 ms later. A subscriber had had it as final | A row is final once its needs are closed. One verdict is still demanded, and such rows are still asked about |
| The judge refused a handed-over row in a question, and one that the new rules derive both before their time and after it | It accepts and demands both |
| The judge had just begun to demand rows across several versions, even if one in between does not derive them. V1 speaks of the two versions of one replacement | It demands them if each version derives them. Before, it demanded them only between neighbours |
| A new rule gave `hop` a number for a duration | Mended |
| The model of `hop` took `progress` to cover a row at its least need, and so reported the needless wait as lost answers too | It goes by the close that the row waited for. The need is still the least, so B7 is still reported |

## Second readings

| what | verdict |
| --- | --- |
| `nothing_withdrawn` | **The change was right:** a reader cannot owe a row that its `progress` does not cover. But it excused such a row once its earlier stamp had expired, and demanded nothing beyond the last close. It now goes by the row's real stamp, and by the reader's `progress`. A forgery shows that it can fail |
| `KafkaLossIT` | **As strict or stricter.** Three tests were added, and one lost its `@KnownBug` with its steps unchanged. With the four fixes taken out, just those four failed |
| Two rows of `OwnerNeedsTest`; the limit in `LongRepliesIT` | As strict. Each still names one exact value |
| That no product can pass the first promise check and also meet [W3](w3-a-shorter-window-lost-alerts.md) | **It holds.** That judge gives each time one source, and accepts a scan's alert only if the new source holds at its short deadline or the old one at its long deadline. If that is so of every scan, then whenever the old rules hold, they hold again later, and so never end. No label or list of versions changes that. Only a 409 for every shorter window would pass |
