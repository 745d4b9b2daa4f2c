# The checks from outside, after the fixes

A model that wrote none of the product's code ran these, two fleets at a time, with a load of 15 to 150 on 32 cores. Every run is listed. Those of the promise check had 20 to 120 s of faults.
No run showed a lost fact, or an answer that was false, early or withdrawn.

## What they found

| finding | in | state |
| --- | --- | --- |
| A tally node that was cut off gave an older `expired_through` than the others had given (R4, P2). An earlier record has a stale list of versions, which the judge now names as such | the product | such reads get 503 since 40081f42 |
| After a replacement shortens a window, a row that the new rules make final after its time can bear the old, longer need (B7). The row is right, and no `progress` passed it | the product | fixed: a resumed run took over its own rows. See [W3](w3-a-shorter-window-lost-alerts.md#attempts-to-break-it) |
| `ingest --history`, run again after a load that had ended, exits with 1 and says that the history would be late. Nothing is harmed | the product | mended in d316398c |
| A subscriber that reconnects more often than it takes to read the answers between two `progress` events never advanced. No promise says that it does | the product | a cursor keeps its places at other nodes since ce230347, but each node may still repeat such a stretch once |

## The promise check

| build | seed | scenarios | result |
| --- | --- | --- | --- |
| 13ac1998 | 401 | `clocks`, `dates`, `versions`, `retention`, `upgrade` from 08e68a77, `wall`, `restores`, `write-off`, `disks`, `memory`, `secure` | no finding |
| 13ac1998 | 403 | the check as it was first written: `versions`, `retention`, `wall`, `memory` | **failed:** 176 times "an answer comes from a version that began after the answer's time", and nothing else. These are [rows that fall between two versions](w3-a-shorter-window-lost-alerts.md). Today's judge has no finding on the same records |
| 13ac1998 | 411 | `connectors`, `history` | no finding |
| 13ac1998 | 411 | `limits`, `moves`, `large` with 10 depots | **failed,** each on a fault of the new check: a kill was taken for calm, a fleet on one machine cannot move a node, and only three depots had scanners |
| 13ac1998 | 412 | `calm`, `limits`, `large` with 10 depots | no finding |
| 13ac1998 | 412 | `retention` | **failed:** the stale `expired_through` |
| 13ac1998 | 412 | `history`, `moves` | **failed:** the check ran a load again that had ended, and met the refusal above; it used the name of a disk's copy twice |
| 13ac1998 | 413 | `history`, `limits`, `moves` | no finding |
| 97f8fced | 421 | `versions` | **failed:** four rows with the old need |
| 18b4bf32 | 421 | `upgrade` from 08e68a77 | no finding |
| 9d9da19e | 441 | `versions`, `retention`, `moves`, `clocks`, `restores`, `history` | no finding |

It now also exercises R4, L3, S4, H10, C6, the Kafka sink, `ingest --history`, `move-node` and restores of the catalog. Taken together, these runs exercised all 99 promises. It still leaves out the console.
The judge holds every line of a list of versions or tables against the calls, at every node, and each `start` against the one that was asked for.
There are 30 new forgeries, and each was caught. So were the older ones of `calm`, `clocks` and `connectors`; those of the other scenarios were not tried again.

## A hundred depots

`bin/long-checks hundred-depots` is the promise check's scenario `large`. It ran once, on 82b89455 with seed 431 and 120 s of faults, and had **no finding**.
100 depots founded the fleet and one joined, so there were 202 depot processes, four tally nodes and the fault proxy. The load was 70 to 125.
There were 27 kills, 14 pauses and 17 cuts, of up to ten sites at once or of tally nodes. The fleet healed within 18 s each time.
44 programs were deployed, and there were 25 replacements and 13 new tables. Of those, 7 programs and 12 replacements overlapped a fault.
All 229,718 answers that were read were held against the models. The rate was low: 11,106 facts in all.

## The independent check

All with seed 402.

| build | scenarios | result |
| --- | --- | --- |
| 13ac1998 | `pairs`, `twins`, `spares`, `outages`, `roster`, `sharing`, `retention` | passed |
| 13ac1998 | `rot`, `spill`, `overlap` | **failed:** with no limit on its moves, one subscriber never advanced |
| 97f8fced | `backlog`, `moves`, `starts`, `burst`, `midway`, `delivered`, `resumes`, `deadlines`, `versions`, `interface`, `wall`, `quotas`, `holiday`, `priorities` | passed |
| 97f8fced | `splits` | **failed:** two subscribers connected twice. They hung up after 8 s of silence, where 15 are allowed, and the audit log shows a quiet stretch of about 8 s. Their events were not kept. They now wait 15 s, which is [reviewed below](#the-changes-that-followed-a-failure) |
| 18b4bf32 | `rot`, `spill`, `overlap` and `splits`, with the changed subscribers; `lookback`, `blinding`, `writeoff` | passed |
| 82b89455 | `rewrites`, `rolling`, `questions`, `growth`, `reasons` | passed |

## Changes to the checks, read a second time

| change | verdict |
| --- | --- |
| The models of `trail` and `handled` list later derivations | Right. On 3,000 small random inputs they equal a search for all derivations |
| Another program's cursor must get 410 | Stricter than before, and what the interface says |
| `site_alone` also sends a scan with the old columns | As strict. It does so only if the schema grew during the cut, and the demand is the same |
| A fact far ahead may get 400 | Narrow enough, but it also let such a fact be taken. That is now a finding |
| The admin closes for ever | Right, but nothing showed that a depot's token may not. The promise check now tries it |
| `timeline.py` allows rows that fall between two versions | Only rows that both versions derive, and it demands them |

## Excuses

| excuse | now |
| --- | --- |
| Subscribers moved at most three times between two `progress` events | It hid the subscriber that never advances. With no limit three scenarios failed, on a demand that nothing promises. The limit is 30, and the report says when it is reached |
| `timed` let a missed limit pass on an overloaded machine | Removed. The scenario is then inconclusive, and the check exits with 2. No limit was missed in these runs |
| A row from before a `start` "may come, and need not" | Removed. It must come if it has a later derivation, and must not otherwise. Five models list only first derivations, so the second half is not checked for them |
| A cap of 0 had an empty ledger only before the faults | A crash does add a reservation. After the faults, ten more questions must now add nothing |
| `rebuilding` | Kept. It allows one reason for a suspension, which H5 promises, while the fleet heals from the loss of two tally disks. Every answer and the resume are still demanded. It excused nothing in these runs, which had ten such losses |
| A subscription to a short-lived program is dropped if it took over 1.5 s | It hid a bug: a node that is cut off may serve the name's earlier holder. The rows of such a subscription are still not judged, but its `Tallymark-Origin` now is, so the bug is a finding under P2 and P3 |

## The changes that followed a failure

A second person, who wrote neither the product nor these checks, read every change to `checks/` since 13ac1998.

| change | verdict |
| --- | --- |
| In `splits`, a subscriber waits 15 s for a silent stream, and not 8 | **The test was wrong.** A12 allows 15 s, and a node that has just sent an event sends its next keep-alive up to 10 s later, as at 08e68a77. On a fleet with no fault, after one answer, the old subscriber hung up by itself at 8.7 s and the new one stayed. With the node paused for 16 s the new one connected twice, so it still catches a broken A12, and any connection that a node ends. In the failed run the stream had nothing to say for 7.0 to 8.6 s, since a new table waits for a silent depot, and no keep-alive was due. That run's events are lost, so for it this is an inference |
| Subscribers move at most 30 times between two `progress` events | **It stays, and is stricter than the 3 of 08e68a77 and 13ac1998.** The test with no limit was wrong. In the three failed records the subscriber got 153,000 to 192,000 answers on 323 to 450 connections, and was never left waiting for over 2.2 s. They were repeats that A4 allows. Such a subscriber sleeps 0.1 s after every 500 answers or so, which for a burst of 100,000 at three nodes is all of the 60 s that it has. That it never advanced [was mended](a-restless-subscriber-never-got-through.md), and has a test of its own. `spill` reaches the limit and says so |
| `history` stopped running the load again once it had ended | **Put back.** It hid the refusal above, and no longer tried that such a run is safe (C5). The load is now always run once more. It must exit with 0, and the audits and marks must show no change |
| `limits` does not note a healing in the middle of an episode | The test was wrong: it killed a node in what it had called calm. But it also went on without a word if the fleet did not recover, as did `history`. That is now a finding |
| `moves` runs on several hosts, and names each backup anew; `large` has a scanner at each depot | Faults of the harness. No demand changed |
| Every command got 900 s, and not 300 | **Put back.** Only `large` gets 900 |
| After a flipped bit, the check waited up to 30 s before the 90 s for healing began | **Put back.** It looks at the damaged store after the healing |
| The rule for `start`, the exit code of `timed`, and the new checks of lists, expiry, sinks and ledgers | Stricter. Each row that was owed before is owed by the same time |

The slow subscription to a short-lived program hid a bug of the product. On 1889762b, `p` was deleted and added with other rules while t2 was cut off. After 2 s, t2 answered `/rows` and `/answers` with 200 and the old program's row.

### The second person's runs

| build | seed | check or scenarios | result |
| --- | --- | --- | --- |
| 1889762b | 701 | `differential`, `power-cuts`, `depot-model`, `no-barrier` | passed, with 260,954 answers, 15 faults, 17 faults and 271 programs |
| 1889762b, with the fixes of the next few minutes | 701 | `small-limits` | passed, with 171,120 answers |
| 1889762b | 702 | `versions` | **failed:** once, a node that was cut off served the earlier holder of a name |
| 1889762b | 702 | `limits`, `history` | no finding then. Today's judge fails `history`, rightly: that build refused the finished load |
| d8b8601f | 703 | `history`, `upgrade` from 08e68a77, `restores`, `write-off`, `retention`, `disks`, `secure`, `moves`, `clocks`, `dates` | no finding |
| d8b8601f | 703 | `wall` | **failed,** on a fault of the check, which follows |

In `wall`, a window was shortened 3 s before the end. Three rows fell between the two versions, and became final 1 to 2,000 ms after the `progress` at which the last reader of t0 left. The wall clock went on, later readers got them, and the judge missed them at t0.
It now demands such a row of each last reader whose `progress` covers it. The same record then has no finding, and has one if the row is taken from a reader that had come that far. Nobody else has read this change yet.

## Why `bin/test` ran none of these

It [now runs two](checks-from-outside-a-second-time.md#the-other-checks). Every scenario demands things within seconds of real time. `splits` has no fault but a cut, is among the shortest, and still failed under load in its one run.
To show that a scenario fails less than once in a hundred takes some 300 runs under load, which we did not make. A single such failure would refuse a good commit.

## The last runs

| build | seed | check | result |
| --- | --- | --- | --- |
| 02fc6616 | 704 | the promise check's `memory` and `connectors`; power cuts, the differential comparison, and `splits` | passed |
| 34d5483c, which has the last fix | 711 | the promise check's `versions`, `retention`, `wall`, `restores`, `write-off`, `upgrade`, `disks` and `clocks` | no finding. The other seven scenarios were not run |

The check now reports [a node that serves the earlier holder of a name](p2-a-stale-node-described-programs.md). These runs did not meet it, and it has been fixed since. [Later runs](checks-from-outside-a-second-time.md) have an entry of their own.
