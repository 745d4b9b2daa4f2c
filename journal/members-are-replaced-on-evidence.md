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
