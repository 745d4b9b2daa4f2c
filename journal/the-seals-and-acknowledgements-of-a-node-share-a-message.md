# The seals for one node share a message, and so do its acknowledgements

## The problem
Each flow sealed and was acknowledged by itself. With 16 shards and three lanes a site sent 96 nearly equal seals for each close, and got 96 replies.
That was the idle traffic of 14 kB/s, and the reason why [a backfill on 256 kbit/s](one-scheduler-shares-a-sites-line.md) took over twice what its bytes need.

## The decision
The flows are unchanged (I3, I6). Only the line packs them: `Uplink` sends the short messages of one lane for one node as a `Bundle`, which is their concatenation under zstd.
`ReplyBundles` holds a node's routine acknowledgements for up to 80 ms, as each flow did before, and sends one bundle to each depot, for all lanes. `LineEnd` opens bundles before any state machine sees them.

A flow's name is 16 random bytes, which were most of what a bundle could not compress. So the halves now count up from a random start (`FreshNames`), which repeats a name no more often.

| option | why not |
| --- | --- |
| One flow for all twins of a node | A slow twin would hold up the others, and every law of `seal` would need a new proof. Reasoned only |
| A seal with a list of flows | It serves only equal claims, and neither rows nor acknowledgements. Reasoned only |
| Short aliases for flows, or each seal as a difference from the last | State on both sides that a loss can put out of step. Reasoned only |
| One bundle for all lanes | The critical lane would wait for the others' threads |

The simulator's network lets each message of a bundle meet cuts and weather by itself, so its tests are as hard as before.

## What it gains
In the simulator (`ThinLineTest`), whose figures repeat exactly. Bytes include the packets' headers, but not TLS or TCP's bare acknowledgements.

| | before | after |
| --- | ---: | ---: |
| an idle site sends, with three lanes on four nodes and 4 shards, B/s | 3,117 | 2,043 |
| with 16 shards | 10,666 | 2,752 |
| 256 kbit/s, 16 shards: a backfill whose rows need 36 to 37 s takes | 90 s | 48 s |
| the alert's worst wait, calm and during it, ms | 288, 589 | 150, 408 |
| with 8 shards | 61 s; 203, 374 | 48 s; 145, 234 |
| with 2 shards | 57 s; 140, 350 | 55 s; 135, 224 |

A further flow still costs 10 bytes a second, so the traffic does grow with shards, a tenth as fast.

## A line that has become longer
`Path` timed an empty line every 10 s, and drained a busy one for that only when the 10 s were up. So a line that grew longer just after a timing looked full for the rest of them.
Now only a timing for which the line was drained puts off the next such one.

That alone failed its test: the window had seen a standing queue, and so grew gently for 3 s more. It now forgets that when the round trip of the empty line is raised.
After a rise from 1 to 40 ms each way, 64 MB cross 100 Mbit/s in 6.5 s. They need 5.4.
