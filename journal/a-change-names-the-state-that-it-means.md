# A change names the state that it means

**The problem.** A `DELETE` lay in a paused tally node. Its caller repeated it at another node and added a new program of that name. The first node woke, and deleted the new program with its answers.
[Deadlines](bugs/an-abandoned-try-undid-a-later-change.md) had mended that only for callers that sent one, and only if no clock went back. A cap or a depot's clock could still be set late, because the node that took the call checked the deadline, and could be paused after that.
A client whose connection broke had to wait out its timeout, 10 to 45 s.

**The decision.** Each thing that can be changed has an entity tag, and a change may carry it as `If-Match`. It is compared where changes are put in order: in `Transition`, which the catalog's ledger runs, and at the depot's owner, against its log.
`CallDeadline`, `BoundedTry`, `Catalog.proposeUnlessUndone` and both headers are gone. The ledger's own guard, `isOvertaken`, stays: it covers the fleet's proposals and calls with no tag, from the moment that a node has them.

## What a tag is made of

| option | outcome |
| --- | --- |
| A digest of the value | It recurs. Set a cap, lift it, and the late try that sets it matches again |
| The catalog's version | Any question or draw on a cap would make every tag stale |
| A program's origin and `id` | It needs no new state, but the fleet gives new ids by itself. And a lifted cap, the retention and the placement have no such number |
| **The version of the resource's last change** (`ChangeStamps`) | Chosen. One small item for each program and table that has been changed, and six more |

At first a new program got a stamp too. That took the news of one deploy to 1,200 nodes to 145,670 bytes, over the 120,000 that `CatalogTest` allows. Its origin now serves until its first change.

A checksum ties the tag to its resource and to the leader's reign, so a version that is used again after a loss gives another tag. A depot's clock already had a revision.
Entries of format 3 in a Raft log are replayed with no stamps. Otherwise a voter that replays them and one that has them in a snapshot would disagree about a tag, and then about an outcome.

**A name that holds nothing** needs a tag too, or a late `PUT` brings a deleted program back. The first idea was the version of its removal, from `RemovedNames`. But that list has 1,024 names and one bound for all others, which then rises with every removal. Every fresh name's tag would go stale while programs come and go.
So the tag has the version at which it was read, and is current while the name's last removal is no later. It fails needlessly only if 1,024 other names are removed between the read and the change.

**Used names.** That same bound would make every name need a tag after 1,024 removals. Names that drop out of the list go into a Bloom filter of 2^20 bits, five a name, in blocks of 128 bytes so that a removal changes one small item.
By calculation it errs for about 1% of new names after 100,000 removals. In `PreconditionTest` it errs for none of 1,500, after 1,500.

## Calls of several steps

A change of priority or a resume restarts a program's runs one at a time, so its first step makes its own tag stale. Handing the new tag on within the node would do, until that node dies halfway: the retry would get 412 and leave the program in two lanes.
So the stamp records which call made it, as a digest of the tag that it sent and of its goal. That call may go on, at any node, until another changes the program.

A replacement's fence and its commit are both checked. Lifting a fence never is, or a stale call would leave answers held back.

## What the clients do with 412

Reading the tag again and going on would be right for a call that is still under way, and would hide every conflict. But a command that was stalled for a minute would then delete a program that its user has never seen. So for a program, a table, the retention and a clock they stop.
All caps share one tag, and so do the shards, so there they go on unless a try may have acted already: `ConditionalChangesIT` sets eight caps at once. For tokens, nodes, depots and the schema they always go on, since no such change undoes another.

`GET /v1/programs/{name}` compiles the program and asks its twins for meters, which a client should not wait for before it deletes a runaway. Hence `?brief=true`.

## Limits

- A call with no tag that gets no reply can still take effect later. Requiring a tag everywhere would end that, and break every script. Only the case that destroys answers is refused, with 428.
- A change that is in force already gives no new tag. So it does not cancel an earlier call whose outcome is unknown.
- If every copy of the catalog or of a depot's log goes back to an old disk, the tags go back with the state.
- The ledger gives no reason for a refusal. A stale replacement with the present text and another `start` is tried eight times before it gets its 412.
