# The checks from outside, after the fixes

Someone who wrote none of the product's code ran these, two fleets at a time, with a load of 15 to 150 on 32 cores. Every run is listed. Those of the promise check had 20 to 120 s of faults.
No run showed a lost fact, or an answer that was false, early or withdrawn.

## What they found

| finding | in | state |
| --- | --- | --- |
| A tally node that was cut off gave an older `expired_through` than the others had given (R4, P2). An earlier record has a stale list of versions, which the judge now names as such | the product | such reads get 503 since 40081f42 |
| After a replacement shortens a window, a row that the new rules make final after its time can bear the old, longer need (B7). The row is right, and no `progress` passed it | the product | **open,** with no scripted test. It was in `left_region`, whose depots come from a table, on a build that had the earlier fix |
| `ingest --history`, run again after a load that had ended, exits with 1 and says that the history would be late. Nothing is harmed | the product | the message is mended; it still exits with 1 |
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
| 97f8fced | `splits` | **failed:** two subscribers connected twice. They hung up after 8 s of silence, where 15 are allowed, and the audit log shows a quiet stretch of about 8 s. Their events were not kept, so this cause is likely and not proved. They now wait 15 s |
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
| A subscription to a short-lived program is dropped if it took over 1.5 s | Kept, and it does hide something: a node that is cut off may serve the name's earlier holder, since running programs go on without a quorum (P5) |

## Why `bin/test` runs none of these

Every scenario demands things within seconds of real time. `splits` has no fault but a cut, is among the shortest, and still failed under load in its one run.
To show that a scenario fails less than once in a hundred takes some 300 runs under load, which we did not make. A single such failure would refuse a good commit.
