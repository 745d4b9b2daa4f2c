# A version ends behind a fence at the answers

**Problem.** To replace a program at a time `T`, no subscriber may have had an answer or a `progress` of the old version past `T`, at any node, ever.
Twins agree on nothing and every tally node delivers by itself, so no one place knows how far subscribers have come.

| where to stop the old version | why, or why not |
| --- | --- |
| At the twins | A twin that restarts from a checkpoint forgets what it has sent, and one that has moved away can still feed its own node. So the answer logs would have to be asked and fenced anyway |
| At the subscribers, with later answers purged from the log afterwards | The purge must undo identities, milestones and progress, also at a node that was copied meanwhile. We worked it through, and found a case for each that needed more stored state |
| **In front of each node's answer log** | Chosen. Nothing past the time enters a log, so nothing is undone. What is held stays in memory, and the lane saves no place in an outbox meanwhile, so a crash only reads it again |

We built only the last. The fence is an item of the catalog, and the change that gives the programs their runs is refused unless the fence is still there.
That one rule settles a crashed coordinator, a new leader and two racing requests: any node may lift a fence at any time, and then nothing has changed.
Every node is first asked without a fence, so a silent node or a time that has passed delays no answer.

**The price** is that one dead tally node blocks replacements until it is back or removed. It may have delivered a streamed answer that no other node has seen, and nothing but its own word can rule that out.

**Our wrong guess: that stamps split the answers.** An engine keeps the stamp of a row's first derivation. If a fact after `T` arrives before one from before `T`, and both give `seen("P1")`,
the row is stamped after `T`. The old version then drops it, and the new one may not derive it at all.

| option | why, or why not |
| --- | --- |
| Lower a row's stamp when an earlier derivation comes | It must be passed on again through every join, count and exchange, for all programs, for the sake of a rare call |
| An upper bound beside `since`, wherever that is applied | It is applied in about twenty classes, and shared extracts and arrangements would each need it |
| **Guards in the rules** (`EndGuards`), and a fresh run from the last saved `progress` | Chosen. It needs no change in the engine or the depots, and also serves a program that is deployed across several tables |

A fresh run costs a look-back. `ExactStamps` spares it where a row fixes its stamp, as in `missing`, and there the running evaluation simply goes on to `T`.
`EndTest` compares both ways with `eval` on the facts up to `T`. In 6,000 random cases none differed, and two guarded programs were refused by the rule on ticks, which a caller sees as 422.

**What the simulator found.** A node that held answers back offered a peer its last *saved* places, which after a restart were none. The peer concluded that nobody had its answers, and gave them up.
The offer now names the true places, and the loan waits until nothing is held. With versions in every seed, 300 seeds made 1,317 replacements and 262 tables, and refused 442 as too late.

A later seed cut the power of the only tally node while a depot was unreachable. Progress is told before it is durable, so the node had forgotten it, and a replacement chose a time that subscribers had passed.
We had thought that a node which has caught up has made its progress again, but it catches up only with the depots that it can hear.
Syncing before each `progress` would cost every answer its latency, and asking every node to have heard every depot would let one restart during an outage block replacements.
So one node is enough, which either has been up since the program was added or has been whole since it started.

**Whole was not enough.** Seed 1002770 accepted a time that an answer had passed, 8 s after every tally disk had been emptied. Its trace has shifted since, so we scripted the case.
A node is whole when its own twins have caught up, but another shard may not have, and a first backfill is excused. So a restarted node now asks the depots for their closes once it is whole, and vouches for a program only when its log has reached them.
Asking only when a replacement comes would let any later outage of a depot block it. Draining the program as a question does would also cover facts beyond the closes, but costs a round of checks for each reader of a table. We did not build that, and list the gap as a known issue.

**A cursor skipped static answers.** In seed 1000768 an answer that follows from a new table alone reached only subscribers that began afresh. It has no stamp, so a cursor with any progress was taken to have had it, which held while a program had one version.
For a cursor it now counts as stamped just after its version begins. Storing that stamp would have made it expire.
The same seed then failed again: a second table at the same time had overridden one that had already given such an answer, so the answer came from a table that was never in force.
We could have let the judge allow that. Instead the fence and the log's high water count it at the same instant, so the second table is too late by a millisecond.
