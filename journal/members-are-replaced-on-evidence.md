# A member is replaced on evidence, and the grace after that is short

**Problem.** Every alert needs every site. With a spare, the loss of an owner still stalled all alerts for 2.4 s: a second of silence,
0.1 s of work, and a grace of 1.2 s that every new session gave. A planned restart cost the same, and a pause of 2 s cost more than it did with no spare.

| option | stall | price |
| --- | --- | --- |
| Heartbeats each 40 ms, and a timeout of 150 ms | 0.2 to 0.45 s | idle CPU of a site went from 13.5 to 37.8 ms a second, and 36 processes that warmed up on three cores made 22 needless failovers |
| Three voters, of which any two commit | none for a follower, about the same for a leader (estimated) | some 1,400 lines of the pair's code, and new rules for old disks |
| **Ask only when a word that is due has not come** | below | chosen |

**What was built.** The protocol is the same, and never relied on time. Only the moment at which a member uses it has changed.

- `PartnerWatch` knows when the partner's next word is due: the answer to an append or to a forwarded call, the close on the next second, or the next append of a busy owner.
  30 ms later it sends four pings. A closed socket skips them. A node with a slow disk still answers pings, so it is not replaced.
- Half-way through the pings, the spare and the catalog are asked whether they are there. That takes two of the three round trips to the catalog off the stall of a pause.
  The spare's answer is required. It shows that the survivor is reading its own sockets, so a pause of the whole machine blames nobody.
- `Patience` is three times the worst recent delay, of the partner's answers or of the node's own timers, between 100 ms and 1 s. So a busy machine falls back toward the old second by itself.
- Members tick once a second, where they ticked five times.
- The grace exists for scans that were sent to the lost node. Half of the allowance that the outage has left now counts toward it: 40 ms with the usual 5 s, and still 1.1 s with an allowance of 200 ms.
  The price: a scan that is already within some 0.5 s of being late, and is sent to a node that hangs, can now miss its close.
- The spare is told to fetch after each 64 KiB, and else once a second. Sending it every append would wake a third process for each call, to save a copy of under 64 KiB at a failover.
- On SIGTERM a member says in its beats that it is leaving, and goes on serving. Its partner replaces it in the usual way, between 100 and 650 ms after a close. So a hand-over is no second protocol.
- A replica at a site with a spare runs the programs' parts every 3 s, with no flows, and so does an owner between two sessions. Before, a new owner read its whole log for programs that keep state at the depot.
  The price is that work and memory once more, at the replica. Its gain in time was not measured.

## Measured

The worst wait in ms, as `progress` / ack, with three sites, 600 scans a second and 3 million facts at the site. Each fault came 50 ms before a close. No fact was lost, and no alert was wrong.

| fault | before, one run on busy cores | after, three runs on eight quiet cores | what removed the wait |
| --- | --- | --- | --- |
| replica killed | 1,379 / 1,159 | 85 to 104 / 43 to 63 | the closed socket, 1.1 s |
| replica's disk emptied | 1,388 / 1,197 | 68 to 79 / 39 to 53 | the same |
| owner's disk emptied | 2,416 / 1,229 | 138 to 171 / 120 to 144 | that, and the grace, 1.2 s |
| owner paused | 2,412 / 1,211 | 279 to 294 / 232 to 238 | the overdue word, 1.0 s, and the grace |
| replica stopped | 1,392 / 1,170 | 28 to 34 / 44 to 50 | the hand-over |
| owner stopped | 2,330 / 1,129 | 35 to 44 / 120 to 131 | the same |

- **Idle CPU** of a site of three was 7.4 to 8.1 ms a second, without the replica's share of the programs. The 13.5 of before is from another machine.
- **Needless failovers:** none at three sites in ten minutes, on 32 cores with a load of 60 to 148. With a load near 180, where the calm wait was 115 ms, a fault cost up to 789 ms.
- **Waves:** all 21 nodes of six sites were restarted on eight overloaded cores. No scan was refused. `progress` waited 483 ms at most, and acks 933.
- The stopped owner's 120 ms look like the scanner's second try after 100 ms. An exiting JVM waits up to 300 ms for threads in native code, with its sockets open. So the HTTP server now closes first. That was not measured again on quiet cores.

**The 84 late scans** of [an earlier trial](permits-ancestry-and-etags-stay-after-fault-tests.md), when a node was paused as `ingest` started, need no pause. On overloaded cores the command took 7 to 12 s to start, while scans aged in its pipe.
45 and 111 were late with no fault, and 92 and 151 beside a paused node.

**The model** needed no new step. It knows no time, so it already lets a member recruit the spare at any moment, also while the owner leads.
