# One scheduler shares a site's line, by a window of bytes that follows the round trip

## The problem
On a thin line the alerts stalled: [N48](bugs/n48-lost-messages-were-sent-again-at-every-acknowledgement.md) and [N49](bugs/n49-a-backfill-filled-a-thin-line-with-itself.md).
Each flow had a window of its own, so the queue in the sockets grew with shards and lanes, and every timeout took that queue for a loss.

## The decision
`Uplink` lies under the flows, disclosures and lookups of a depot's node. It hands the sockets only what the line carries in a round trip plus 50 ms, in the order of `Precedence`. [The manual](../docs/protocols.md#a-sites-line) has the rules.
It only delays and drops, so no invariant rests on it.

| option | why not |
| --- | --- |
| Budget the flows' own unacknowledged bytes | A twin acknowledges a pass's rows only when it takes them, and may hold them for seconds to keep depots level. Those bytes would use the budget up with the line empty, and the time would pass for a queue. So marks are answered where the bytes arrive, before any state machine. Reasoned only |
| Smaller messages in the flows | A message is a block of 32 KiB or more, compressed once for both twins. That is a second of the line. Pieces leave the blocks alone, and are as long as the window allows. Reasoned only |
| A connection for each lane | All share the line's buffer, and TCP fills it. Reasoned only |
| A thread for the scheduler | One more hand-over for every seal. It has a lock instead, which a lower lane's thread may hold for one send while the cores are full |
| Backfills strictly last | After an outage the critical lane catches up by a backfill, and would wait for every other lane |
| Mark every message | It doubles a calm site's messages. Bytes are marked only once half the window is used. A calm site sends one mark to each tally node every 10 s, to time the line |

## What each change gains
In the simulator, with four shards on two nodes, 256 kbit/s and 30 ms each way. The calm wait is 160 to 165 ms. The figures repeat exactly. Each row has the new rule for giving passes up.

| | 30,000 scans after an outage are current in | rows sent | a backfill of 30,000: worst wait | it takes |
| --- | ---: | ---: | ---: | ---: |
| none of the three | over 150 s | 5.3 MB | 84 s | 98 s |
| only: a seal waits for its messages | over 150 s | 5.3 MB | 84 s | 98 s |
| only: a second repeat needs proof | over 150 s | 4.9 MB | 84 s | 98 s |
| only the scheduler | 60 s | 1.5 MB | 270 ms | 48 s |
| all three | 47 s | 1.1 MB | 270 ms | 48 s |

The seal's rule matters where one call's rows exceed a flow's window, as in `NarrowUplinkTest`.

## On real processes
One site of two machines and two tally nodes in network namespaces, with CUBIC, a token bucket on the way up and no added delay. Each is a single run, on eight cores of a host with a load of 55 to 150. The drivers are not in this repository.

| | eae64049a | now |
| --- | --- | --- |
| 30,000 scans wait, and 256 kbit/s comes up | 155 s behind after 100 s | current after 45 s and 1.4 MB, twice |
| 400,000 scans backfill over 2 Mbit/s, 8 shards | | 43 s, for 9.5 MB that take 38 s |
| 100,000 over 256 kbit/s, 8 shards | | 97 s, for rows that take 75 s |

The critical alert's wait was measured before the fourth and fifth tries of the next section were mended.

| backfill | calm, p50 and worst, ms | during it | it takes |
| --- | ---: | ---: | ---: |
| 60,000 scans, 256 kbit/s, 2 shards | 24, 43 | 103, 164 | 47 s |
| 400,000, 2 Mbit/s, 16 shards | 35, 54 | 85, 219 | 42 s |
| 60,000, 256 kbit/s, 16 shards | 39, 135 | 154, 754 | 87 s |

With the final code, the last row had 25 and 41 ms when calm, and 146 and 698 during the backfill, which took 81 s. The worst was the first close, as the lane opened its 64 flows. So that case misses calm + 300 ms.

## What it costs on fast lines
Four backfills of a million scans, 21 MB each, one after another in one fleet with four shards. The builds ran in turn, three times each, at a load of 80 to 115, so only large differences mean anything. Times are in seconds, and the first run's are whole.

| line | eae64049a | now |
| --- | --- | --- |
| no delay, cold JVMs | 9, 4.2, 6.2 | 15, 9.4, 4.9 |
| no delay | 5, 2.9, 8.1 | 5, 2.6, 2.0 |
| 100 Mbit/s, whose delay has just risen from 0 to 40 ms each way | 7, 14.3, 3.3 | 12, 12.5, 10.6 |
| 100 Mbit/s and 20 to 40 ms, after that | 3, 10.9, 2.8 | 4, 3.3, 3.4 |

The third row is probably a real loss. A line that has become longer looks full until it is timed again, which can be 10 s away. Timing it as soon as the window has fallen to its least should mend that, and has not been tried.

## What failed on the way
The figures are the simulator's worst waits during a backfill at 256 kbit/s.

| try | result | cause |
| --- | --- | --- |
| A queue of 100 ms, and a mark after every message while any waits | 698 ms with 2 shards. With 16, 2,283 ms and 197 s for 75 s of bytes | An alert crosses the line twice, as a seal and as a disclosure. And 137 marks a second, each a packet, took a third of the line |
| Raise the empty line's round trip by any delay that the bytes ahead cannot explain | It crept up to include the queue | Packet headers and greetings are not counted. Now only a mark on a line that is surely empty can raise it, and only twice in a row. At the least window the scheduler lets the line drain for that |
| Double the window whenever the queue is short | 595 ms | It swung between 4 and 8 kB. Now it doubles only until a queue has stood, which gave 260 ms |
| Time the line once its unmarked bytes are forgotten | 593 ms with four tally nodes | They were still on it, and the round trip became 177 ms for 62. Waiting until they are surely gone gave 278 ms |
| One mark at the end of each burst | 1.5 of 2.5 MB in 10 s, at 2 Mbit/s and 300 ms each way | The mark timed its own burst, and room came back in bursts |
| Leave the twins' openings alone | 1,521 ms as a lane opens with 16 shards | 617 openings for 64 flows filled the way down. They were repeated after 100 ms, and for every greeting. A first repeat after 500 ms, and an answer at once to a flow that has to wait, gave 415 ms. It costs 400 ms where an opening is lost |

## The other timeouts
- **Leases and silence.** Greetings pass the queue, so a flow that gets no room is still heard, and the twin's answer renews its lease. `LineLimits` checks those times against each other.
- **Disclosures and lookups.** A request whose reply still waits is ignored. A reply that has waited 3 s is dropped, or a thin site would go on sending what another has long since disclosed.
- **The catalog** had [the same fault](bugs/each-repeat-of-a-request-brought-the-catalog-again.md) on the way down.
- **The transport's liveness** already counts from the last byte, and **failover** goes by reports that pass the queue. Neither was changed.

## What is left
- With 16 shards on 256 kbit/s, the live seals of a new lane take a fifth of the line, and their packets more. In the simulator a backfill then takes 1.7 to 2.3 times what its rows need. [Bundles](the-seals-and-acknowledgements-of-a-node-share-a-message.md) have since mended that, and the timing of a longer line.
- The way down has no scheduler.
- Delays that vary by far more than 50 ms, or TCP's stalls after losses, look like a queue and keep the window small. We have not measured that on real lines.
