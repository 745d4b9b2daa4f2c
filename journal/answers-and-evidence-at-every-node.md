# Answers and their evidence are kept at every tally node

## The problem
A subscription must resume at any tally node, and a seal's id must work at any of them after any
fault. Answers are found on shards, by two twins each, in different orders.

## Options
Reasoned, not measured.

- **Ask the shards on each subscription.** No copies, but each subscriber holds flows to every shard,
  has to merge twins itself, and stops when a node cannot reach a shard.
- **One more exchange, to every node.** Chosen. A node's answers are one more receiver of the twins'
  outboxes, so it recovers like any other. Each answer crosses the network twice for each node, which
  is little for alerts and real work for a program like `reached`. With many tally nodes the answers
  should go to a few of them only.

## Resuming
Orders differ between nodes, so a position helps only at the node that made it. What holds
everywhere is `progress`. Each tuple carries a *stamp*, the latest fact or need in its derivation,
and a cursor says "I have all that is stamped T or earlier". We first meant to stamp answers with
the node's progress at their arrival. That bounds the stamp from below, which is the wrong side: it
would skip answers that the subscriber never had.

## Evidence
Keeping every close would be 600 depots times 8 streams a second, at every node. A twin instead
writes the closes that an answer relies on into its outbox *before* the answer (`Notary`), unless
earlier ones there already cover it. Whoever has the answer has its evidence. The seal's id is the
need itself, so no node has to have heard of the id before.

Holding an answer back for its evidence has a trap: the engine sends a tuple once, with its first
derivation, and a second derivation with an earlier stamp is swallowed. Progress could then pass an
answer that is still held. So a program's progress stays where it was while any answer of it waits.
