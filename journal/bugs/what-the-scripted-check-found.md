# What the scripted check found, run by run

[The check itself](../../lab/checks/README.md#the-scripted-check) is described beside its code.

## Promises and evidence

[The latest runs](checks-from-outside-a-second-time.md) are of all 33 scenarios, with seed 803, on builds from 5acff63e to 489f12c3. Each has passed, one of them only after the check itself was changed. The rest of this section is older.

At 3d495b83, with seed 1, nine scenarios ran, one at a time. `wall`, `writeoff`, `blinding`, `rolling` and `questions` passed. `rewrites` and `interface` failed on faults of the check, which are [mended](#what-it-found).
`holiday` failed twice, since a site was never told that it may be switched off while programs kept being deployed. `growth` failed, since a replacement with an earlier text was refused after the schema had grown.
No answer was seen to be untrue, early or lost.

**At 381830cd, 14 of the 16 scenarios that were run passed. No answer was seen to be untrue, early or lost.** Each ran once, as `lab/checks/run.py NAME --seed 51`, two at a time, with a load of 11 to 53 on 32 cores.
Together they had 330,079 facts, 1,380,766 compared answers, 237 replacements, 63 new tables, 142 finished questions and 282 explanations. All 41 forgeries of their records were caught.

| commit | seed | scenarios | result |
| --- | --- | --- | --- |
| 92fe36a2, after the last change to replacements | 61 | `splits`, `versions`, `rewrites` | passed |
| 381830cd | 51 | `splits`, `versions`, `rolling`, `growth`, `questions`, `reasons`, `blinding`, `pairs`, `twins`, `retention`, `moves`, `priorities`, `writeoff`, `delivered` | passed |
| 381830cd | 51 | `rewrites` | failed on a gap in its own model ([finding 9](#what-it-found)) |
| 381830cd | 51 | `backlog` | **failed:** a program was suspended for memory (finding 8) |
| 698166d6 | 42 | `spill` | **failed** in the same way |
| 698166d6 | 42 | `quotas` | passed |
| c519e35d | 41 | `interface` | passed |

For lack of time, the other 14 scenarios have not been run since 49809668. These promises are new since then:

| promise | name | evidence |
| --- | --- | --- |
| Each version gives the derivations with a fact in its stretch, by its own rules and tables, also in a program that is deployed later | `right`, `complete`, `replace`, `divided` | `versions`, `rewrites`, `rolling`, `growth` and `splits` |
| Each answer has its `version`, an equal row comes once, and subscribers stay connected | `version`, `no-repeat`, `api` | every answer of a replaced program; the connections in `splits` |
| A replacement or a table gets 409 once an answer or a `progress` is past its time, and the fleet picks the earliest time | `api`, `not-withdrawn` | `splits`, also with every tally disk emptied |
| The schema only grows. Old facts have the default, and a retry is the same fact with it or without | `schema`, `once`, `right` | `growth`: sums over the new column, a negation over the new stream, and an audit of every member |
| A removed node exits, and nothing is lost with it. A voter cannot be removed | `remove`, `complete` | `growth` |
| `ask` gives final answers up to `through`, says `done` only after all of them, and leaves nothing deployed | `ask`, `ask-done`, `programs` | every question that got a reply |
| `why` has the right verdict, takes in what was acknowledged before the call, and shows deciding facts with no private value | `why` | verdicts for 26 programs at rest; for `missing` under faults, the facts and `awaits` too |
| Local days, weeks and months, percentiles, distinct counts and an unbounded `min` are right, and have the least need | `right`, `labeled`, `not-early` | `questions`, in four zones |
| A parcel number leaves its depot only for an answer | `blinded` | the proxy's tap, all logs and the tally nodes' files, searched for parcels that were in no answer; the tricks |
| A ledger is never too low, and never falls | `ledger` | read before and after each loss of disks |
| A cap bounds what a person or a program is shown. A capped program misses nothing once it is resumed | `cap`, `complete` | every reply of `ask`, `why` and `held` to two capped analysts |

### The run before that

**At 49809668, with seed 31, 24 of the 25 scenarios passed, and no promise was seen broken.** They ran once each, two to five at a time, with a load of 10 to 45 on 32 cores.
Together they had 761,658 facts, 1,936 programs and 257 recoveries. No time limit was missed.

**`spill` failed, because no state went to disk, so that it proved nothing about spilling.** Its 476,204 answers were right. Its flood of parcels was meant for `reached` to keep,
and `reached` is now recomputed from an arrangement. `backlog` rests on the same flood, and had no such guard. Both now also run four programs that keep a row for each dispatch,
and both have the guard. No program, fault or limit was taken away, and another model has reviewed the change. In that form, on the same code and with the same seed, both passed, and state went to disk.
A first form with one such program still spilled nothing in `spill`, and its model-written need was wider than the least one. The counts below are without these further runs.

The names are those that the check prints. The counts are of single comparisons, in that run.

| promise | name | evidence |
| --- | --- | --- |
| An acknowledged fact stays, through the loss of either disk, until it may expire | `durable` | 3,585 audits |
| A fact is stored once, a batch whole or not at all, and a retry is safe | `once`, `replies` | 76,881 definite replies, and every audit |
| Nothing is acknowledged from one disk | `two-disks` | no new fact got 200 while the partner was paused, cut, lost or unable to write |
| Lateness follows the closes; `late=keep` keeps a fact once | `lateness` | each reply's `late` lines, worked out again |
| Every answer is what one machine computes, whatever its lane and whatever it shares | `right` | 3,836,988 answers |
| No answer is withdrawn, `progress` is honest, and resuming loses nothing and repeats nothing that `progress` covered | `complete`, `resume`, `progress` | at each of 167,992 `progress` events; in the end, anew at every tally node |
| No answer comes twice on a connection | `no-repeat` | every answer |
| No answer is early, and no timeout stands in for a close | `not-early` | every answer, against the model-written need and against its label |
| Each answer is final, and labeled with the least need and with any `since` | `labeled` | every label equals the model-written need |
| Monotone answers stream; others wait for their own need alone | `own-need` | with one site silent and cut off, all that was due came |
| Evidence is whole and exact, at every node | `evidence` | each mark's count, for a sample of seals during the faults and after them |
| `waiting` names who holds answers back, and `held` lists just what waits for them | `waiting`, `held` | a silent site, a cut one and a lost one; `held` once, for `missing` |
| `start` chooses answers and never facts, and the look-back is no longer than the window | `right`, `complete`, `look-back` | every program with a `start`; `reads_from` of 326 plain ones |
| A change of priority loses and repeats nothing, keeps cursors and seal ids, and stays | `priority`, and all of the above | 163 changes in six scenarios, and those of `holiday` |
| An answer that was given stays at every node, also if every process is killed as it arrives | `not-withdrawn` | `delivered`, and in the end every program whose answers do not expire |
| A resume or a change of priority needs only the look-back from the last `progress` | `goes-on` | 24 resumes and 24 changes, after the first facts had expired |
| `local_work` changes no answer and no need, and stays as it was chosen | `local-work`, `right`, `labeled` | `midway` and `burst` |
| After faults end, every node serves and every answer comes, with no operator | `heals` | within 6.4 s after each episode; the limit is 60 s |
| A spare takes over, within 3 s | `spare`, `spare-3s` | 1.0 to 1.1 s to an ack and a close; 1.1 to 2.3 s to `progress` under a wall clock |
| A lost twin delays no answer by over 250 ms, and is replaced | `twin`, `twin-250ms`, `twin-replaced` | about 10 ms at most from a close to `progress`, under light traffic |
| Without a quorum programs go on, and changes get 503 | `catalog` | two of three voters killed |
| A confirmed change to the programs stays | `programs` | every node's list, in the end |
| Depots join and leave; a lost site says so and is never taken for a quiet one | `lost-site` | also with every tally node emptied at the same time |
| A depot's clock setting outlives a lost disk | `clock` | no close came under `manual` |
| A site that has closed ahead holds nothing up while it is off | `closed-ahead` | `progress` went on, also after all tally nodes had restarted |
| A site serves again from a backup that has all that the twins saw | `backup`, `durable` | both its disks were emptied first |
| A write-off is refused while the site serves. Labeled answers are the same at every node, and all others are right | `write-off`, `right` | labeled answers that no lost fact bears on are held against the model too |
| Facts and answers go only when due, do go, and never in silence. No program runs over a hole | `expiry`, `complete`, `quotas` | each 409, 410, 422 and `expired` event |
| Every move ends, and an empty or old twin is filled from its peers | `moves`, `complete` | `moves` and `outages`, where facts expire and answers do not |
| A suspended program stands still, says so, stops no sibling, and misses nothing when resumed | `quotas` | seven suspensions and a runaway |
| No ordinary program is suspended; state that outgrows memory goes to disk | `not-suspended`, `spill` | every subscription; for the disk, only the further runs of `spill` and `backlog` |
| A revoked or expired token stays dead, through old disks; only an author or admin changes a program | `tokens`, `tokens-2s` | 78 checks |
| With TLS, nodes speak HTTPS alone, under the fleet's authority | `tls` | every node of `quotas` |
| No private value leaves its site | `private` | the proxy's tap, all logs, all errors and the tally nodes' disks |
| No node halts on a broken invariant | `no-halt` | all logs |
| The interface is as documented | `api` | no deviation in the calls that it makes |

Earlier runs:

- At 43fb6675, with seed 14, all 20 scenarios of that time passed.
- At 2450eedf, with seed 11 and a load of 190 to 255 on 32 cores, `twins`, `sharing`, `retention`, `priorities` and `lookback` did not heal within 60 s. A node then needed some 30 s to start.
  No answer was early or lost. Run again with that seed, at a load of 60 to 100, all five healed within 15 s.
- At 5ba6de78, with seed 12, 13 of the 15 older scenarios were run, and passed.
- [`bin/tallymark chaos --seconds 240 --spares --seed 12 --retain 60`](../../docs/testing.md#chaos) kept every promise at 02c4abcc, on 239,709 facts and 157,895 answers.

A time limit that is missed while the load exceeds the number of cores is printed as inconclusive. That scenario has then not passed, and the check exits with 2.

**The check can fail.** Each run forges the record of `pairs` in 16 ways (`lab/checks/doctor.py`), such as a lost fact, an early
answer and a count that is off by one. It forges `sharing` in 12, such as giving a program its sibling's answers,
and `retention` in 6, such as an answer that expires 1 ms early. It forges `priorities` in 6, such as an alert from a window that was read in part,
`writeoff` in 3, `delivered` in 1, `versions` in 4 and `questions` in 5. Each forgery must break the promise that it names. `blinding` has none, but it has failed on a real leak.

## What it found

1. **Damage to a replica's old data went unnoticed.** The replica started, reported health and took part in acknowledgements.
   When the owner's disk was emptied 20 s later, the refill met the damage, and the site had lost every copy. `rot` does this,
   and failed with seeds 1 and 2. Since 1db0a11 a node checks every block when it starts, and `rot`, unchanged, passes with seeds 1 to 4.
2. **A backlog is replayed with no `progress` inside it**, and a move to another node starts again at the last one. A subscriber
   that moved about every 500 answers did not advance in 50 s. That breaks no promise. A replay now has milestones, but they help only where `progress` rose meanwhile.
   It still happened in `rot`, with over 3,000 answers of a backfill between one `progress` and the next. So the check's subscribers stay after 30 such moves, and the report says that they had to.
3. **Catching up can get a program suspended for memory while the disk has room.** Input that goes to disk when it arrives live passed the memory quota when
   it came as a backlog. Both twins stopped the program, and with retention on it cannot be resumed. `backlog` and `spill` failed on this at 7ae8099, and `spill` at 7e40e26.
   Both pass at 08586f3.
4. **A move did not end in 66 s**, with every node healthy, in `moves` at 7e40e26. The new twin was a node that had been leaving that shard, and had come back with an old disk.
   The move ended after that disk was emptied. The load was over 150, which may be the cause.
   A twin did wait out a long rest after a slow checkpoint, which fits the record and [is mended](../a-move-is-a-third-twin.md#a-move-that-did-not-end).
5. **Nodes can differ in a streamed answer from before a program's `start`.** In `burst` at e72a4ac9, with seed 21, two nodes gave one and the other two never did.
   The first form of `not-withdrawn` failed on it, and was then taught to excuse it. That hid a bug which could lose answers and halt every tally node.
   It [is fixed](w1-a-withheld-derivation-hid-a-later-one.md), and the excuse is gone.
6. **A seal's need gave away a blinded value.** A depot's own negation, count or state could wait until `t + to_number(split_part(p, "é", 2))`, and the answer's need then showed that number.
   No ledger counted it, and a cap of 0 did not stop it. `blinding` failed on all four forms. They are now refused as `blinded-computed`.
7. **The audit log had the source of each `ask`,** with the constants that it guessed at a private column. It now counts them, which `splits` checks.
8. **A restart can get a program suspended for memory while the disk has room. This was [fixed later](n8-ordinary-programs-were-suspended.md).** In `spill`, a few seconds after tally nodes had restarted, both twins stopped one program:
   "the programs of a node may keep 12 MiB together in memory and on disk". No answer was wrong. With seed 42 it failed at 698166d6, at 381830cd without blinding, at ece61363 and at 7b21f22d.
   At 8012a839, from before all of the features above, it passed once on a quiet machine and failed once on a busy one. The scenario is unchanged.
   So is `backlog`, which fails in the same way at 381830cd with seed 51, with and without blinding, and also at a load of 13. It fails at 8012a839 too.
9. **A new version may give a row that its rules had derived before its time,** if a later fact derives it again. In `rewrites`, a parcel had passed a threshold in a window that the replacement cut, and was scanned once more.
   The five rows were true, and the same at every node. The check allows such a row, as it does after a `start`, but the model of `handled` listed only the first derivation, so the run failed.
   That model now lists them all, and the same record then passes.
   The model of `trail` had the same gap, and was mended in the same way. In the record that showed it, every node then had exactly the model's 768 rows. A second reader has compared both models with a search for all derivations.

Removing a dead tally node took 67 s in the first run of `growth`, against 11 s for a live one, at a load of 88. No deadline is promised, but nothing can be replaced meanwhile.

The first form of `blinding` wanted no values in the ledger of an analyst with a cap of 0. A crash adds an unused reservation, as [security.md](../../docs/security.md#the-ledgers) says, so it now wants that only before the faults, and after them that more questions add nothing.
That the analyst is shown nothing is checked throughout.

Two checks of `interface` were changed, because the documented interface had changed. A symbol may now have 64 KiB, so the check sends that many bytes, and one more, where it sent 200,000.
The default start under a manual clock no longer hides a fact with a negative clock, so the check now demands its answer.
A second checker has read both changes, and found each stricter than what it replaced.
A third has changed since. Another program's cursor could get 400 or all the answers, and must now get 410.

One check was wrong and was replaced. It wanted `suspended` at once after a twin's disk was emptied, but the interface says that only when both twins have stopped
the program. It now wants a stopped twin at once, `suspended` within 10 s, and no `progress` meanwhile.

"Its state is lost" is excused in two cases, as in [faults.md](../../docs/guarantees.md). One is in `quotas`, once facts have expired and both twins are emptied.
The other is with every fact kept, from the loss of both twins' disks until 5 s after the fleet has healed, and only for want of what other shards had sent.
The program must have resumed by then. A check that allowed only the first failed `twins`, on suspensions of a tenth of a second.

## Changed fault tests

Another model, which wrote none of these changes compared each with its form at 93bcd7a8, and ran the mutants.

| test or mutant | verdict |
| --- | --- |
| `RecoveryTest` | Stricter. More of the log is erased, an old fact is retried, and the stored entry is compared |
| `StoredPlansTest`, where no fact may expire | As strict. It now holds copies and saved progress back, which keeps the twin unrepaired, and its mutant is still caught. It then also demands the repair |
| `StoredPlansTest`, where no twin can run a program | The same steps, and a second case |
| `IsolationTest` | One expected wording changed, and two tests were added |
| `AnswersBeforeStartTest`, the sealed answer | New. It first expected one answer and now expects exactly two, after the same steps |
| `LifetimesTest`, `ArrangedReadsTest` | As strict. Their rule is now searched in place, which a new test demands. The old demands are kept, on a rule that still stays with the engine |
| "a backfill passes a stateful part" | As strict. The defect and the test are the same, and the mutant slows one more path |
| "a depot's copy of the catalog replaces plans", "a program sleeps while its candidates fall due" | As strict. The defects are the same, and new scripted tests catch them. The old tests remain, and no longer do |
| "a harvest serves programs that came after it" | As strict. The code was replaced, and two unit tests catch the same defect in the new code. The old test of a whole fleet remains, and no longer does |
| "a twin that is too old is given up" | **Weaker, and restored in part.** A scripted test catches the same defect, but no mutant showed any more that the simulator notices lost state. "A twin gives its state up, though it lacks nothing" now does. The simulator's random runs still miss the original defect |

The changes from 8012a839 to 381830cd were compared in the same way. No limit, deadline or seed was changed. `DepotLagTest` is untouched, and `WallClockTest` and `SpareTest` only gained tests.
No mutant was removed, or lost a test that must catch it.

| test or mutant | verdict |
| --- | --- |
| `CopyTest`, a copy that has taken long | As strict. Its names are random and longer, so that they still fill several pieces when compressed |
| `CopyTest`, a twin that is copied | As strict. Requests are lost instead of pieces, with the same times and the same demand. Its mutant is caught again, and another case still loses pieces |
| "a repeated row opens a window" | As strict. The code has moved, and the same test catches the same defect |
| `LogReaderTest` | Slightly weaker. It counts the same number of tuples, and no longer demands one item for each, since they are now sent in batches |
| `ConvoyTest` | One case was deleted with the behaviour that it tested: a convoy no longer tells followers apart by their extracts |
| The simulator's `Judge` | As strict for a program with one version, and it also checks each version's time. It takes those times from the catalog, and asks the analyzer whether a row may come early |
| The simulator's `Moves`, `Simulation` and `Operator` | **Three new excuses,** which arise only with versions. A new version does not count as a rebuild. A program that is left partly without quotas is removed, so its remaining answers are not demanded. A deploy may be refused on the node's own word that facts have expired |
| The simulator's seeds | The same numbers now also grow the schema, replace programs and remove nodes, so they are other runs. Blinded seeds never grow the schema; `growth` does both |
| `ScriptedFleet`, and most tests with real processes | They keep the schema without blinding, so their workload is unchanged, and says nothing about tokens |
| "a resume skips a millisecond too much", changed after 381830cd | As strict. Only a name in its quotation differs |
| The fuzzer's `Bounded` | As strict. The limit is the same, and an excess that repeats always fails. A first excess was always excused, and now is only if a class was loaded |

## An attack as an analyst, a scanner and a stranger

Another model, which wrote none of the code attacked small fleets on loopback, through their ports alone: two or three depots, and two or four tally nodes with heaps of 512 MiB or 1 GiB.
They read the source to choose their attacks, and then wrote the fixes below, which nobody else has attacked yet. The scripts were throwaway code; each fix has a test of its own.

**The earlier defects are gone.** All eleven scripts that reproduced them end with 0 at d08df15. From a client, a daily count that is deployed at 21:00 has the whole day,
a threshold near overflow gives no false answer, time literals work, `substr` keeps characters whole, and a quiet stream is silent for 10 s at most.

| as | attack | what happened | now |
| --- | --- | --- | --- |
| analyst | a join of two scans with a `start`, and then a restart | The twins differed in which earlier answers they gave, and **every tally node halted** on a broken invariant | the first fix only excused the difference. [The cause is fixed now](w1-a-withheld-derivation-hid-a-later-one.md): `AnswersBeforeStartTest` |
| analyst | 30 ordinary programs that keep all that they read | **Both tally nodes ran out of memory.** The separate limits of programs and arrangements came to 98% of the heap | bounded together: `KennelTest`. A first bound still lost one node. With a reserve as well, both lived in two runs of two |
| analyst | 200 callers ask for 20 s who holds a critical `missing` back | Its `progress` stood still for the whole minute that we watched | fixed: `WaitingRepliesTest`. It was late by 1.1 s, once |
| scanner | one scan with the clock 2^53 | No row left its arrangement again, and `missing` in the normal lane was suspended | fixed: `FutureScanTest` |
| analyst | 50 small arrangements that grow for ever | Another author's `missing` was suspended, since its arrangement was the largest | fixed: `ArrangementFairnessTest` |
| analyst | 36 programs with 3,600 different constants to search for | The normal lane stood still for over a minute. The critical lane was not delayed | fixed: `RowFeedTest` |

**What held.**

- **Answers.** In each of ten runs, over 140 random programs of some 20 shapes ran to the end, while others were deployed, removed and moved between lanes, and in six runs while tally nodes were killed.
  They had various guards, columns, `start` and `since`, and windows from 1 ms to 2^63 - 1. The facts had extreme numbers, far-future clocks, and empty, long and non-ASCII keys.
  Of about 400,000 answers none was wrong or repeated, and none was missing, by comparison with `eval` on all facts. `eval` shares the fleet's analyzer and engine, so this checks `start`, sharing and recovery, and not the rules' meaning.
  Three programs with `tick` did differ at first. The comparison was at fault: it gave `eval` a `since` of 0, and the fleet had facts from before 1970.
- **Private values.** 23 rules that try to read one out were refused: through ranges, aggregates, witnesses, states, static relations, recursion and text tests. No error or log line quoted one.
- **Rights.** Another analyst, a scanner and a caller with no token each tried 23 calls, some with odd paths and repeated parameters. None changed another's program or reached the critical lane.
- **Scanners.** A million scans of one parcel, numbers beyond 64 bits, ill-formed Unicode, malformed closes and 10,000 closes in 6 s stopped nothing.
  Nor did 375 MiB of 64 KiB keys, although `progress` was up to 15 s late while they came.
- **Strangers.** About 200 malformed messages to each port of a depot and a tally node, and 50 callers guessing tokens, ended no node and wrote no log line. TLS was not attacked.

## Chaos on separate machines

One run of `tallymark chaos --no-faults` had real power cuts, which drop every write that was not synced. It was on 381830cd, with `--seed 81 --depots 6 --seconds 300`, TLS and blinded parcels, on seven machines.
Of its twelve cuts, four took every depot's machines at once, five every tally node's, and three one machine. All 17 checks held, over 286,460 acknowledged facts and 226,869 answers.
