# Trials from outside of resharding, deadlines and erasing

A model that wrote none of the product tried what came after 71bfe320d, from the manual, on real processes at afec641a1. The answers were held against a model in Python that takes nothing from the product. The scripts are model-written, and were not kept.
The machine's load was 40 to 330 on 32 cores, so no time here means anything.

## Found

| what | now |
| --- | --- |
| [A purge brought a deleted customer's row back](bugs/a-purge-brought-a-deleted-row-back.md), once in 6,745 answers, and then four times in a trial made for it | fixed, and tested in the engine. That trial was not run again with the fix |
| [Skipping the grace after a failover refused a punctual scan](an-overdue-close-skips-the-grace.md#why-it-was-taken-back) | taken back. It was shown in virtual time only, since this machine could not time 40 ms |

## What ran

Each fleet had two depots, an office and a wall clock. Subscribers went to another tally node with their cursors every 6 s. The check looked for rows that were false, lost, doubled on a connection or later than their progress, and fetched a sample of seals.
The programs were the missing-parcel alert, counts, sums and distinct counts over 9 s, readers of a reference by key, by a constant key and by a column that is no key, a count by tier, a state as an output, and three readers of `due`: on the shards, at the depots, and with a reference.
Edits changed a filter that no fact meets, and tables listed a route that no fact has, so that one model held for all versions.

| run | what happened | result |
| --- | --- | --- |
| Resharding, no retention. 15 programs, 15,758 scans | 2 shards to 5, towards 3 and back by a cancel, then to 1. The command was killed. Nodes were killed, and one lost its disk. Edits, tables, priorities, an added output and six questions came meanwhile. A program that a cap had suspended moved, and was resumed during the next move | every row right, and the state's current tuples too |
| Resharding, facts kept 30 s. 13 programs, 41,131 scans | towards 5 and back by a cancel, then to 1, with kills. The readers of `due` were blocked, and moved when they were resumed | every row right, and 13 questions. A fourteenth was refused, since its facts had expired. The fleet was so starved that most edits timed out, the added output among them |
| Deadlines up to 50 s, facts kept 20 s. 8 programs, 25,728 scans | edits, tables and priorities, between kills of a member, of both, of a whole site and of all tally nodes, and an emptied disk | the one false row above. The reader on the shards took edits and priorities with waits open. The other two got the documented 422, and passed once the long deadlines had ended |
| Erasing, in that run | the files of all nodes were searched for 833 replaced or deleted values, 9 s after `purged_through` had passed them | none found. **That shows little:** the same search saw just 20 of 38 current values at each tally node, and none at the office |
| Deleted keys, facts kept 8 s. 8 programs | customers were changed and deleted again and again, with no faults | with 3 changes before each deletion, 11,186 rows were right. With 150, four of 17,042 were false |
| Added outputs, facts kept 20 s | two were added. One was first added for a later time, and then for now. The sink was killed, a tally node lost its disk, and a site was down for 28 s | over HTTP, in both clients and in PostgreSQL, each of about 1,350 rows was right and came once. All gave the same `complete_from`. Dropping an output and restoring an earlier version got 422 |
| `tallymark size` | 14 bad inputs | 13 were refused with their cause. `--retain 7` is taken for 7 ms, and gives a size for 0 facts |

## Rough edges

- **One second booking stops a reader whose time has no bound.** `missing(p, t), booked{parcel: p, customer: c}, account{customer: c} @ t` gave 1,730 right rows over about 18 retentions, and outlasted a site's outage that was longer than one.
  But it was suspended at once when a parcel that had gone missing before the purge was booked again, as a return would be. That is documented, and it gave no false row. A resume got 422, and a replacement that bounds the booking's clock went on.
- A reader of `due` that was suspended for about 30 s, with facts kept for 20, could not be resumed or edited. That is documented. But its reason, like that of the reader above, went on saying that it can be resumed while the depots have its look-back, and not that they no longer do.
- A refused change of priority of such a reader says that it "reads all facts", and advises adding it again. The same call passed once the deadlines had ended, which the reply does not mention.
- One table got 409 with three possible causes, while one of its readers was suspended and the machine was starved. It was not tried again.
- `size` took 21 s of CPU for the operations room's alert.

## Not reached

The trials were ended early, to leave the machine to other tests.

- **The operations room under a retention.** `room_campaign.py` and `run.py` set none, and a run with 7 days was ended before anything had expired. So it is not known whether ordinary traffic suspends its alert for a read as of a purged time.
- A table that really cancels or moves a wait on an expired fact, and a quick resume of a suspended reader of `due`.
- Erasing during a resharding, and a search that sees into compressed files.
