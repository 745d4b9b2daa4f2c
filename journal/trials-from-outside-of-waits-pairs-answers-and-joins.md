# Trials from outside of waits, pairs, answers, states and joins

A model that had written none of this code tried it on real processes, from the manual. Each script had its own model in Python, and none is kept. All ran on loopback, on eight busy cores, so they say nothing of speed.

## What was found
| find | at | state |
| --- | --- | --- |
| An edit of one of two rules with far deadlines dropped its open waits in silence. Found by reading, and shown in the simulator | 8912f8a72 | [fixed](bugs/one-rule-excused-the-loss-of-anothers-waits.md) |
| Two such rules with different filters barred every table | 8912f8a72 | fixed with it |
| A wait that a scan from after the change's time has refuted is not handed over. With scans 8 h ahead of the closes, edits that shortened deadlines lost 8 of 3,725 owed rows | 8912f8a72 | a known issue, with a `@KnownBug` in `WaitsOnExpiredFactsTest`. Each such parcel had been done. A cure must keep refuted candidates until the progress passes their witness |
| Once facts expire, a reader of `due` can seldom change its priority: 25 of 36 calls got 422 | 8912f8a72 | a known issue. A move does not use the hand-over |
| `apply --prune` takes an emptied file for a module, and deletes its program with the answers | 3b66069a9 | reported |
| The first edit of a comment makes a version, if the fleet uses it to move the work to the shards | f2b2321a5 | open. No answer is at stake |
| The promise check's `moves` lost 8 delivered rows. Their program was replaced twice while suspended, and then all tally disks were emptied | 8912f8a72 | [fixed](bugs/rows-streamed-before-a-suspension-go-with-the-last-tally-disk.md) |
| The same run broke V5. A program with the start 3,000 was replaced at that start, and a table then began at 2,749. The list shows the first text up to 3,000, where the judge expects the second | 8912f8a72 | [fixed](bugs/a-table-made-a-version-of-a-text-that-was-never-in-force.md) |

## What held
| subject | trial | at |
| --- | --- | --- |
| Open waits | Nine or ten shapes, 12 days with facts kept for 2, up to three changes in a row, kills, pauses and emptied tally disks. Live subscribers moved between nodes. Four runs of about 4,000 rows | 8912f8a72, and twice with the fix or its first form |
| | Both twins of a shard were emptied after hand-overs. Nine programs went on, and one stayed suspended for its expired look-back. No row was false | 3b66069a9 |
| The pair | Two sites of three, with slow syncs that came and went, and kills, pauses and emptied disks during swaps. 140,552 and 125,833 facts equalled the audits. With all three machines slow, the sites swapped 0 and 1 times in 40 s. The longest acknowledgement took 7.7 s | 8912f8a72, f2b2321a5 |
| The answer log, and bundles of seals | Eight subscribers with cursors in three lanes, under power cuts of up to all tally nodes. Three runs, and one with kills. Each had over 110,000 facts | 3ca272b0b, 3b66069a9, f2b2321a5 |
| Upgrade | 93,609 answers, with eae64049a's cursors, pages, seals and lookups. Two nodes were then emptied, and killed again 4 s after their start | 3ca272b0b |
| Aggregates | 13 programs with `top`, `bottom`, sliding windows and counts, on 100,000 facts or more: live, half backfilled, backfilled, and asked `as_of` | 07ed777be, 711386ac1 |
| States | Four shapes under edits, tables, priorities, later starts, expiring answers and faults. 235 comparisons of a subscriber's tuples and of `current` | 385e15e8a, 711386ac1 |
| Purging | 24 readers of six shapes, most deployed along the way, with lagging sites and emptied tally and office disks. 19,329 rows | 385e15e8a |
| Questions | 121, of 14 shapes, with uneven closes and a paused site: rows, `waiting`, and nothing final too early | 07ed777be |
| Joins | Six planned depots joined while the depots that were ahead were paused, mostly after all tally nodes had been killed | 3b66069a9 |
| `apply` | Nested imports, a byte order mark, CRLF, and `--prune` of an empty folder | 3b66069a9 |

The promise check broke nothing in `files` and `roster` (seed 5401, 8912f8a72), `write-off` and `disks` (5401, 07ed777be), `retention`, `files` and `races` (5402, 3ca272b0b), `late-wall` (5403, 711386ac1), or `roster` and `versions` (5404, 3b66069a9).

Its `upgrade` cannot run from eae64049a, since it restarts one node at a time. A copy that first killed all nodes reported early answers. That copy had recorded them as down until `up` returned, though they served before. With that one entry corrected, the record held.

## The changed judges and tests
These were read, and not run against mutants.

| change | as strict? |
| --- | --- |
| `VersionShare.dueFrom` | Stricter. It owed nothing after an expiry, and no later version's total |
| `FakeNetwork.send`, for pieces and for bundles | Yes. A cut meets more messages |
| `QuestionsTest`, on `why` with a silent depot | Yes, for the new promise: it pins the verdict and both lists |
| `Succession.mayBeLeftOut` | Stricter |
| `ChangeChecker.mayLoseAnOpenWait` | **Laxer.** It excuses any refusal while a wait on an expired fact is open, which was 18 of 88 changes in its family. Only "some wait was handed over" is demanded. It should demand that a new table passes for a running program |
| `WriteOffTest`, on the losing twin | Yes. It only sets the scene more surely |
| `OutOfRoomTest`, on the last room | The same assertions, 60 s later. It no longer says when `waits_for_room` shows |

## Not tried
Open waits on a wall clock, with a lateness, or across a suspension by a quota. A reader's resume after a purge, and whether purged rows leave the files. A successor after the last write-off.
Slow or lossy lines, outside the promise check. The connectors, both clients and the console. Anything after f2b2321a5.
