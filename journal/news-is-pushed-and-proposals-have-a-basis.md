# News is pushed, and proposals have a basis

## Reaching 1,200 nodes
A new program waits for every depot, so news must be quick; and idling is counted in the fleet's cost.

| option | why not (reasoned) |
| --- | --- |
| Raft learners | MicroRaft allows two, and each would load Raft and hear heartbeats |
| polling | 100 ms means 12,000 messages a second for nothing |
| the leader pushes | no news without a quorum, and a node that is cut off from the leader alone starves |
| every tally node pushes | each delta K times |

Chosen: every tally node knows what each node last said it has. One, by hash, pushes at once; the others ask later
and push only if that failed. Measured in virtual time with 3 tally nodes: 17 ms, 7,216 messages, 39 KB of bodies;
idle, one message a node in 10 s. Two thirds of those messages are the asking, which grows with the number of tally nodes.

A delta is the last value of each item touched, not a list of changes, so it applies from any version in its range and a burst
collapses. It cannot be made by comparing two fleets that are not neighbours: a program that came and went in between would stay for
ever at a node in the middle.

## Acting once
Remembering request ids is not enough. A call ends in `UNKNOWN`; the client's second call adds the program; it is removed;
and then the first call's message arrives, with an id never seen. Sessions with sequence numbers need incarnations that are ordered, and a
counter on our disks can go back.

So a change that can be undone carries the version at which its call began, and the ledger keeps when each program or shard was last undone
(1,024 of them, and a floor for the rest). It costs such a change one more round trip, to read that version; without it a `PUT` right after a `DELETE`
at another node would often be void. Ids are still remembered, but only so that a resent request gets its first outcome.
