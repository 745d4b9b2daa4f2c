# A voter rejoins at every start

**Problem.** Raft assumes that a disk keeps its promises. Ours may come back empty, or as an old copy, and
a process cannot tell an old copy from a plain restart. An earlier prototype also saw MicroRaft stall in 100 of
100 runs when a follower came straight back with less than the leader believed it had.

**Options** (only the last was built; the others are reasoned).
1. *Rejoin as a new member*, as was first planned. Since no start can be trusted, every start would be
   a membership change. That needs a quorum of the old members, which two voters lack when one is new, and
   which nobody has after a restart of all.
2. *A new Raft group for each set of incarnations.* Agreeing on the new group is a second consensus.
3. *Recover from a majority of the others*, as in Viewstamped Replication, with five voters. A candidate outside that
   majority may hold a forgotten vote in a term that nobody in it has seen, so it takes crash vectors on every message.
4. *At most three voters, and ask all the others.* For three, "a majority of the others" is all of them anyway.
   The starting voter joins its state with theirs (highest term, most up-to-date log), and abstains in that term.

**Chosen: 4.** It is about a hundred lines outside MicroRaft, which is unchanged. It cures the stall for free,
because the joined log is never shorter than the leader's idea of it. The price is in `docs/catalog.md`: with one voter
dead, a restart of a second stops changes. No design avoids that with three voters and disks that may be old.

**Both twins are the voters.** A small fleet has two tally nodes, and "both twins lost" must be survivable, so the
loss of every voter's disk could not be left to an operator. Every node already has a committed copy. So voters that
find nobody running ask the other nodes, and a new leader's first entry offers its copy, which the ledger
takes only if it is ahead of the log. In a healthy group that entry does nothing.

**What went wrong.**
- I ran each turn's disk write at the end of the executor's `execute`, believing that this was outside MicroRaft. It calls
  `execute` inside a `catch (Throwable)`. A full disk was swallowed and the voter stayed up, silent for good: 7 of 4,000 seeds,
  none of the first 300. Now only our own code ends a turn.
- MicroRaft sends to a null leader after it installs a deposed leader's snapshot: 1 of 10,000 seeds.
- Reasoned, not seen: after all disks are lost, terms and indexes start again, and a straggler from the old log could match the new one.
  Messages are now addressed to an incarnation.

**Do the tests bite?** Of 700 seeds of `FaultsTest`, trusting the disk failed 444, and sending before the sync 678.
Letting a voter vote in the term that it starts in failed none, nor did dropping the check on delayed proposals: the
windows are too narrow for chance. `RejoinTest` and `LedgerTest` stage those two directly.
