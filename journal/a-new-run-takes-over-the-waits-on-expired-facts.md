# A new run takes over the open waits on expired facts

**The problem.** A pickup can be due later than facts are kept. The running version has it as a candidate on a shard, but a change starts a new run from the depots' logs, where it is gone.
So each daily table [lost such alerts](bugs/a-change-lost-the-waits-on-expired-facts.md), with a warning that came whether or not one was open.

**The decision.** Before it plans, a change asks a twin of each shard for the unrefuted candidates of old facts. It writes them into the new plan as rows, and the new rules and tables decide them.
If there is none, nothing is added and nothing is said. If they cannot be decided, the change is refused with the cause and with the time at which the last one ends.

## What lost
None of these was built, but the first. We read the plans of four such programs to judge the others.

| option | why not |
| --- | --- |
| Refuse every change that might lose one | built as a stopgap. It refuses every daily table from the first expiry on |
| Depots note the latest deadline among the facts that they expire | a pickup that was done the next day would bar changes until it was due. And all depots would have to reply |
| The new run reads the old arrangements | they keep 24 h, after which the candidate is in the engine. With a table in the rule there is often no arrangement at all |
| The old run goes on, and its rows are tested against the new tables | it needs a row that shows what the table reads, and does nothing for an edit. It discloses rows that are no answers, and each table leaves a run that reads all live facts |
| Copy the engine's state into the new run | a list of blinded parcels can be met only at a depot. And a twin that restarts before its first checkpoint would need the old run again |
| Depots keep the facts of open waits | the most general. But a witness may lie at any depot, so each must hear of every key before it expires anything, and logs would hold closed facts below their floor |
| Hold expiry back | one deadline in 2099 would keep all facts |

## Why a candidate is enough
An unrefuted candidate says that no witness lay in the time that has expired. The new run needs no more than that, if its negation has no witness that the old one lacked.
The deadline may move either way, since the old one is still ahead, and so covers all that time. `TakeOver` compares the two plans for this, and not the two texts, so it also reads the plans that earlier builds stored.

- **The rows live in the plan.** So the catalog keeps them, both twins get the same, and a restart needs nothing else. The next change finds them pending, and hands them on.
- **They go through the depots.** A blinded value is in the plan as its token. Each depot reveals it, tests it against the new tables, and blinds it again on the way out. No tally node sees a value.
- **They get a decision of their own.** Our first design fed them to the rule's own candidates. But a second reader makes the witnesses' arrangement keep its rows for ever. Now a depot sends "refuted" for a listed row, and the shard decides between two small tables.
- **The change cannot begin before what the twins have decided.** A fence holds the answer logs back, and not the twins. A candidate that a twin had just decided would be on no list, and its answer would be dropped as too late.
- **The guard of a single fact has one known value,** `TakenWaits.first`, so the rows that the new run leaves out are exactly those that were asked for. It lies after the expiry by as much as a window begins before its fact.
- **A candidate keeps the columns by which tables are read,** if it waits for a time in its fact (`ColumnsForChanges`). Else a reader of `sla(route, hours)` with some wait always open could never take a table.

## What the checker found
The chain checker excused every row that needed an expired fact. Now it does so only if the version before was not waiting on that fact, or the change gave such waits up.
Its everyday chains then handed over no wait at all, since no parcel in them was due more than 50 hours ahead. So it has a family with far deadlines, which found no lost or false row, but needless refusals:

| 160 chains | refused, of changes with a running program and the same lateness | cause |
| --- | --- | --- |
| without `ColumnsForChanges`, in 240 chains | 31 for a lost column | the depot or `due` was not in the candidate |
| with it | 12 | the guard of a start tests when a late fact was recorded, which is known to be long ago |
| with those tests settled in advance | 2 | a catch-up over a stream with a lateness, in a row that hides the table's key |

An edit that adds a lateness is refused while a wait is open, rightly: late witnesses of the expired time were never sought.

## On a real fleet
`far_deadlines_campaign.py . 1`: two depots, three tally nodes, facts kept for two days, and 200 blinded pickups a day that are due up to twelve days later. Three programs took 13 daily tables and an edit, while three nodes were killed.
The tables met 3,193 open waits on expired facts in all, and cancelled 88 pickups whose facts had gone. All 9,219 alerts at the three nodes equalled the script's model.
A change took 0.8 s at the median and 5.3 s at most, on a busy machine. That run also showed that the reply to an edit still warned of all history, which it no longer does for such a reader.
Seed 3, over 24 days, twice killed all tally nodes at once, and had all its 15,372 alerts right.

With seed 2 and `--upgrade-from` a checkout of eae64049a, that build took the first five tables, so its versions overlapped and facts had expired when the fleet was upgraded. The next table stopped them all, and took their waits over. All 9,045 alerts were right.

## What is left
- A rule that joins several facts is checked only if one of them is plainly the oldest, as in a `min` up to a deadline. `PlanWaits` then looks at the join's table too. Its waits cannot be handed over, so an open one bars the change.
- Other joins, references, and waits that run at the depots cannot be handed over, since only twins are asked. They go by [the deadlines that depots tell](depots-tell-the-deadlines-of-the-facts-that-they-expire.md).
- Every depot sends all the rows that pass, so 600 depots send 600 copies. We did not measure that.
- With `-Dtallymark.replacing=100`, seed 17 failed, as it had before. Its program is too tangled to test row by row, so its catch-up is wide, and says so. The row is true of its version, but older than the definition allows. The simulator's judge has since learned that from the warning, as the chain checker had.
