# P2: a cut-off node served the earlier program of a name

**How it showed.** A program was removed, and another added under its name, while a tally node was cut off. A caller with no cursor got the earlier program's rows there.

**Found by** the promise check.

**The cause.** With no quorum a node went by its own copy of the catalog, and nothing tied the second use of a name to what that node knew.

**Why it must cost something.** To the others, a node that hears nobody is the same as one that is dead. So either a name cannot be used again while a tally node is down, or a node that hears nobody cannot say what a name means.
We chose the second: such a node gets no new answers anyway, and its health says so.

**The fix.** The catalog lists the names that were removed (`RemovedNames`), and `NameGuard` has two rules that always share a node.

- A name is used again once its removal is on the disks of every tally node, or else of all nodes of all open sites but a tenth. Half of the sites are waited for too, unless they are silent for 3 s, for a tally node that goes back to an old disk ([W10](w10-an-old-disk-gave-replaced-rules.md)).
- A node with no quorum serves a call with no cursor once more than a tenth of the sites have replied, and none has seen the removal. With under ten depots, any one node of any site will do.

A cursor says which program is meant, so open streams, resumed ones and later pages need no reply. Nor does a voter in a fleet that was founded with one or two tally nodes, since it is always waited for.
Nor does any node while the depots of the founding (all but a tenth) are closed ahead or gone, for then every tally node is waited for.

**The tests.** `ReusedNameIT`, `NameGuardTest`, and seven mutants.

**What it cost.**

- A node that reaches neither a quorum nor a site answers 503 to a call with no cursor, unless the depots are closed ahead. One that reaches a site takes one more round trip.
- Using a name again takes a round trip and a sync. It gets 503 while a tally node and some node of a site are both away, or a tally node is away and the depots are closed ahead. A node of an older build counts as away. Removing, and new names, wait for nobody.
- The catalog has one more kind of item, for the last 1,024 names. Once more than that have been removed, any name may be an old one, so each node asks once after its start and then once in 1,024 removals.

## Attempts to break it

The fix as it first was refused two things that are commoner than the bug, and both are mended. `NameGuardTest` has each.

- **With the depots off for the night, or one member down in a fleet of one depot, no name could be used again,** although every tally node was well. Sites that are silent for 3 s are now passed over, if every tally node has the removal.
- **With the depots off for the night and no quorum, the last tally node served no new subscriber** (P5). A close ahead never goes back, so that node and all the others agree until when the depots may be off, and until then a name waits for every tally node.

The first left a case open, which the next section mends.

A node that hears nobody while the depots are open still answers 503. We weighed making the name wait for every tally node instead. But one node that is down is commoner than one that only its callers reach, and those callers can go to another node.

## Old disks, removed nodes and sites that are written off

**How it showed.** A name was used again while the depots were off. A tally node then went back to a disk from before the removal, reached only those depots, and served the earlier program.
It did the same if the depots had only been cut off, or if a depot's node was on an old disk. So did a removed tally node, and one that asked a removed spare or a site that was written off.

**Found by** reading the fix above.

**The cause.** The two rules share a node only if every node keeps what it has saved, and if all who may be asked are still waited for.

**The fix.**

- A node's word counts, also for itself, only while its disk is *known to be current*. A quorum's confirmation of its copy makes it so. `StoreWitness`, which tally nodes now have too, carries that over restarts of the process.
  It does not outlast a restart of the machine, which may have been rolled back whole.
- A tally node that is not a voter with such a disk first needs the word of one, and all of that voter's copy. Voters cannot be removed, and they do not reply to a node that they know to be removed.
- Each site that is gone and each removed node counts as a site that lacks the removal, until the tally nodes that are away are known to have saved its departure (`Departures`).

**The tests.** `NameGuardTest`, `StoreWitnessTest` and `ReusedNameIT`.

**The cost.** These calls get 503 if they have no cursor and the catalog has no quorum. Calls with a cursor, open streams, facts and closes go on as before.

- Those at a node that does not vote, while it reaches no voter.
- Those at a voter whose machine has restarted since its last quorum, while it reaches no other voter that has stayed up. On a system without Linux's boot id, a restart of the process counts as one of the machine.
- Those at a node that reaches only depots whose machines have restarted since the last quorum.

In a fleet of under ten depots, a name also waits for a tally node that has been away since before a departure, or since before the start of the node that is asked if there ever was one.
A depot's node reads the catalog once after its machine starts. A tally node's sync writes 16 more bytes, and a report has one more flag.

**What it does not cover.** The old machine of a node that was [moved](d10-a-moved-nodes-old-machine-returned.md), if it runs on against the runbook and reaches nobody who knows of the move.
No message has reached it since it was cut off, so it acts as a node that was never moved, which must serve (P5). The others would have to wait for it as for a tally node that is away, and it never comes back.
After one move no name could then be used again while a site is down or the depots are closed ahead, and never in a fleet of two voters. `NameGuardTest` has it as a known bug.

We looked again for a rule that makes names wait only until every site has heard the new machine. It would not be enough: in a fleet of two voters, or while the depots are closed ahead, the old machine asks nobody, and nothing can reach it.

**Tried by a tester.** On real processes a voter that had only restarted served with no quorum, as did one after a rolling upgrade, and one whose data directory was written back in place answered 503 at two starts in a row. When its witness was written back in place too, with no restart of the kernel, it served the earlier program.

## A volume that went back with its witness

**How it showed.** One volume held both a tally node's store and its witness, and was rolled back in place while the machine ran on. The node served the earlier program. A site whose two volumes went back so was not marked as restored.

**Found by** a tester of the fix above.

**The cause.** Every file in the fleet's directory was as it had been at a moment when the node was right to serve.

**The fix.** A node also names its store and its last durable write in the machine's shared memory, under `/dev/shm/tallymark-USER` (`MemoryWitness`). A store that is behind that counts as put back, and one that it does not name is not known to be current.

**The tests.** `StoreWitnessTest.norOnceItHasGoneBackInPlaceWithItsWitness`, and two more beside it. `PutBackByHandIT` now clears that memory too where it stands for another machine.

**The cost.** Each sync writes 16 more bytes, to memory. A node in a new container, or with no `/dev/shm` to write to, counts as one whose machine has restarted. A machine that is rolled back with its memory, as a virtual one can be, cannot be told from one that was paused.

**Tried by a tester.** On real processes under load, one member's data and witness were written back in place many times, with and without the entry in shared memory, and no fact was lost. A fleet that was founded again in the same directory was not taken for a restored one. A tally node's rollback was not tried again.

## Why P5 cannot be kept whole

P5 says that running programs go on without a quorum. A new subscriber at a node that is cut off is refused all the same. Take two fleets in which that node hears nothing from the same moment on.
In one, all the others are down. In the other, they take it for dead, and give the name to another program. The node acts alike in both, so it either refuses in the first or is wrong in the second, unless the second cannot happen.
The same holds for a voter whose machine has restarted and that reaches only depots: all the other voters may be down, or the name may have passed on while those depots were silent, and the machine been rolled back.

The second fleet cannot happen only if a name waits for every tally node and half of the sites. That would keep P5, but one silent node would then keep every answer of the new program from coming, against B7, and so would each night with the depots off.
So we refuse the subscriber, who can go to another node or give a cursor.
