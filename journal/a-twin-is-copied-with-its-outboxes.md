# A twin is copied with its outboxes

## The problem
All tally state was a cache. An emptied node had every depot replay its log from 0, and outboxes were never trimmed. That takes
time in proportion to the history, and once facts expire it cannot be done at all. I4 asks for a copy from the other twin.

The hard part is not the checkpoint. Its engines believe that they have *sent* things, and the new twin will seal on that belief.
A receiver must be able to tell that it has what was sent, though it never heard it from this node.

## Options
Reasoned, not built.

1. **Say by time what an outbox has dropped**: "all that is stamped up to T". It means the same at both twins. But it takes a time for each
   program, and one suspended program, or one fact with a clock in the year 3000, stops the trimming for all.
2. **Copy the checkpoint when its twin's receivers have saved all that it sent.** No outbox is copied, but a copy then waits for every receiver, also a dead one.
3. **Copy the outboxes too, with their lives.** Chosen. To a receiver the new twin is then just one more restart of the old one, which `Lives` handles already.

## What was chosen
- A receiver keeps a position for each *life* that it has heard (`Trail`), not for each node, and opens a flow with all of them.
- It tells senders what is on its disk. An outbox drops what all have saved, and refuses one that asks for less. A node that is silent for 15 minutes
  no longer counts for the answers' outbox, while two others do. A twin is never given up there; the catalog replaces it.
- The checkpoint includes the outboxes' tails. So once both twins have synced, all that follows from a fact is on two nodes,
  in their outboxes or at two receivers, and a depot may drop it (I8). We first meant to make a twin wait for its receivers before it says "saved". It need not.
- A twin is lent as plain keys, 256 KiB at a time, and neither saves nor trims meanwhile. The copy is what a restart there would find, so it knows nothing of what a checkpoint is made of.
- Answers are *merged* from a peer instead. That needs no marker for half a copy, and a subscriber of the node sees no answer twice.
- A twin that is too old copies only a checkpoint that is ahead just where it was refused. "Copy whenever refused" would let a twin
  that lacks one program swap good state for a peer's old disk.

## When nobody has a copy
Trimming broke the old promise that both twins can be rebuilt from the depots: what other shards had sent is gone. We thought of having those
shards rebuild too, which cascades, and throws good state away. Instead the twin suspends just the programs that other shards feed, and asks the catalog to resume them.
That is a fresh evaluation under a new id, with the answers kept, which existed already. If their facts have expired it is refused, and the suspension stays, with its reason.

While facts are all kept, a refused receiver waits 10 s for silent nodes. Otherwise it waits until every tally node has said no, since what it gives up cannot be recomputed.

## Measured
`bench --history 26 --depots 6 --rate 4000 --speed 20 --sample 20`: 19.2 million facts and a full window of `missing`, on one machine that
others kept at a load of 70. One run each.

| | |
| --- | ---: |
| one node emptied under load: its twin's 92 MB copied in | 3.2 s |
| its answers and evidence, 0.7 MB | 0.3 s |
| it serves again, from its start | 1.9 s |
| the worst wait of `missing` at the other node, over 70 s with that copy (the worst close took 60.5 ms) | 65 ms |
| both emptied, so rebuilt from the depots: serving again after | 45.7 s |

The node serves before its own twin is back, because the other twin feeds it. The copy ran at 29 MB/s, one piece in flight.

## What the simulator found
A copied checkpoint can be newer than the node's own catalog. Its twin then ordered programs whose [reigns](an-id-can-be-used-twice.md) it did not know, depots refused that, and
it never asked again, since its programs had not changed. The other twin hid this; it showed as a move that did not end (seed 1355).

## What is left
- A copy that breaks off starts again from nothing, and a window of pieces would be faster over a long link.
- A node that was given up reads all of a peer's answers, though it lacks only the last.
- A twin that is behind, but not refused, catches up from the depots even when a copy would be quicker.
