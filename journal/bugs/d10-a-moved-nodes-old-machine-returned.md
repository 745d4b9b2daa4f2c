# D10: The old machine of a moved node took its name over

**Found by** the review of 08e68a77.

**How it showed.** An old owner ran for a few seconds, and its replica never found the new one again. When both members had been moved, their old machines formed a pair, and acknowledged 300 scans that were lost.

**Cause.** Nothing told two machines with one name apart, except a revocation, which needs TLS and a line to the catalog.

**Fix.** `move-node` records the time of the move in `config/moves.json`, and the node names it in every greeting. A peer saves it in its data directory before the connection opens, and refuses that name
with any earlier time (`Moves`). A new member is filled from its partner, so the partner's old machine knows of the move too. A machine that is refused by a tally node or by a node of its own site saves that, and serves no more.

**Test.** `MovesTest`.

**Cost.** A moved node's greeting has one more number. A node that cannot write that small file does not hear the moved node until it can.

**What is impossible.** Let both members be replaced at once, from a backup, while their old machines are off or cut off, as they must be. No message has reached those machines since. So their disks, clocks and messages are the same
as if nobody had replaced them, and in that case they must serve, since a depot that is cut off goes on. Only a lease that a site has to renew could stop them, and it would stop the other site too.
They stop when they reach any node that knows of the move, and they delete nothing. The runbook's "Facts that an old copy took" gives their facts to the real log, each once, and `PutBackByHandIT` follows it.

**Attempts to break it.** Reading the greeting with TLS, a move back to the first machine and a reused data directory showed no fault. The case above is `MovesTest.norDoThoseOfTwoMembersThatWereMovedAtOnce`, a known bug.

The argument was checked again, and stands for old machines that are cut off. Those that start with their line up now [ask the twins first](d7-a-restored-site-acknowledged-facts.md#machines-that-are-rolled-back-while-their-line-is-up).

On real processes, both members and all three voters were moved in turn, and no fact or answer was lost. All five old machines were then started with their old configurations. Each answered 503, and the fleet went on.

## The old machine got the new configuration, and a damaged record stopped a node

**Found by** a tester of the operator's tools, by reading.

**Causes.** A node took the time of its own move from `config/` alone. So an old machine that got the new configuration, or on which `move-node` was run, gave the new machine's time when its unit next started it. Without TLS it then passed for that one.
And a node did not start if it could not read the `moves.json` in its data directory.

**Fix.** A moved node whose machine was last brought `up` as another host takes itself for the old one, and serves no more (`MoveFiles`). A node goes on without a record that it cannot read, as it would on an empty disk, and each greeting tells it again.

**Test.** `MoveFilesTest`.

**Cost.** None measured. A damaged `config/moves.json` still stops a node, with a message that names it, since the node could be either machine. Copy it again.

**Tried by a tester.** On real processes a moved member's old machine got the new configuration and answered 503, while the new one served. The fleet started with four kinds of damaged `moves.json` in every data directory. A move back to the first machine worked, and so did a new address for the same machine, even after a start before `up`.
