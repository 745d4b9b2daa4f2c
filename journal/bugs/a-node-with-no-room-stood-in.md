# A node with no room stood in, and its shard kept one copy

**Found by** [the fifth run at the full size](../where-the-time-goes-at-the-full-size.md), when a tally node's machine was replaced. It is open, and no fix was tried.

**How it showed.** `t5` was away for 50 s, and `t6` took its place in shard 2. It had 12 GB free, and the shard took 21. It copied the critical lane, and then logged "the disk has no room for a copy of shard 2 (normal)" every 18 s.
`t5` came back with an empty disk, erased what it had begun to copy, and ran no twin. `PUT /v1/shards/2` gave it the shard again.

**Cause,** from reading. `TwinStandby` chooses by silence and by how many twins a node has, and never looks at its room. Nothing ends a stand-in that cannot copy.

**For whoever fixes it.** A node should offer itself only if the other twin's files fit, and give the place up when a copy is refused for room while a node with no twin serves.
