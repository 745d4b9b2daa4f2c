# N54: one window served every tally node, and took jitter for a queue

**Found by** an independent, model-written test of a site and its line, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| Under delays of 0 to 200 ms, the normal lane of a hub moved by 1 s in 60 | The line's base was its quickest round trip, so all others seemed to have met a queue, and the window stayed at 2.5 kB. Each piece that was overtaken was sent again | `RoundTrips` keeps the jitter beside the base. A piece is lost only once it has been overtaken for longer |
| A twin behind 1 Mbit/s held the healthy twin's backfill and normal lane for 80 s | Its bytes filled the one window, and the healthy node was sent nothing that could show whose queue it was | `Windows` gives each node its own. A node that meets a queue while another meets none leaves the line's window. Up to twice a second a piece goes out of turn, and a node that gets only seals is asked for a receipt |
| A background report delayed the normal lane by 30 s, and the critical one by 17, through a small depot on 256 kbit/s | Its values ranked above both. And each request went to two depots, so it filled the thin one's way down, where the receipts waited behind it | A twin's values rank as its lane does. While a twin asks for much, `BulkDiscloser` names the one depot that gets it |

**Tests.** The three tests of `UnevenLinesTest` were marked as known bugs, and now allow a lag of 3 s where they allowed 10. `UplinkTest` has jitter of four kinds, a slow node, the share, and random changes of two lines. Each rule has a mutant. That of a dead node needed a stricter test, since the shares now free a thin line by themselves.
`UplinkTest.whatIsOutOfDateWhileItWaitsNeverLeaves` counted on a reply getting no share at all. It now puts a long message before that reply, and demands the same of it.

| on real processes, where calm is 2 s | as it was found | after |
| --- | --- | --- |
| the normal lane's lag after 60 s of those delays, at 5,560 scans a second | over 55 s, at 1,100 | 2.0 s, and 1.4 in all three lanes with a fifth reordered and a fifth repeated |
| a critical backfill is live at the healthy twin, beside a slow first twin | 80 s | 5 and 3 s |
| the healthy twin's normal lane, beside a slow second twin | over 54 s behind | 1.9 and 2.1 s |
| beside the background report | 28 and 30 s behind | 2.1 s |
| while that report backfills 500,000 scans | the critical lane 17 s, in an earlier form of the script | critical 1.9 to 3.2 s, and normal 1.9 to 5.1, in four runs |

## What failed on the way
All of this was in the simulator.

| try | result | cause |
| --- | --- | --- |
| Take any node's quick receipt as proof that another is slow | A critical message took 901 ms on a thin line, for 200 | The first timing of that node had itself waited in the queue. Only a node that was timed on an empty line can tell |
| Let a slow node keep its window, beside the line's | An alert waited 639 ms, for 450 | On a thin line the verdict is sometimes wrong, and the two windows then added up. It now takes its bytes out of the line's |
| Time the jitter with 8 marks at every node | Estimates were often too low, and on a thin line the marks timed each other | One node gets 24, and what they could cause themselves does not count |
| A share beyond the windows, always | 204 ms for 200 | It now waits 250 ms for room first |
| Judge each node by its own base, and time a slow one at once | With eight nodes on 256 kbit/s, critical messages took 490 ms at the median and up to 7 s, where they had taken 120 and 192. No test had more than two busy nodes on such a line | The marks that time a thin line wait for each other, so the bases differ. A node was found slow, was timed beside the others' queue, and then hid that. The line's queue is now judged by the nearest node's base, and a node is timed apart only after two verdicts. It takes 123 and 183 ms |
| Shrink a node's window for any four late receipts | A node that stalled for part of each second fell 10 s behind | One pause makes all receipts on their way late. Now only a mark that left after the first of them had come can show a queue |
| End all draining when a node is found slow | A node whose verdict changed at each receipt was never timed | The line and a slow node now drain apart |

## Cost, and what is left
- The shares take up to 7.5% of a line of 256 kbit/s from the higher lanes, and add a piece to its queue.
- With eight busy nodes, the rate is about the same as before, and so is the median time of a critical message. The worst is longer: 272 ms for 192 on 256 kbit/s, 147 for 94 on 2 Mbit/s, and 171 for 118 on 100.
  If the nodes pause for 100 ms each second, two of them got 82 to 88% of a fast line, where they got 89%.
- While a twin asks for much, a stall of its one depot costs it 250 ms or more, which the second used to hide. An office is not affected. A twin's first long request takes one more round trip.
- Jitter whose messages overtake each other, as the fault proxy's do, is known within 5 s in all of 120 seeds. Jitter that keeps the order, as TCP does, looks just like a queue until the line has been drained and timed. At 2 MB/s, a lane was still behind after 45 s in 2 of 80 seeds.
  Each estimate is only the slowest of 24 marks. Asking whether the delay falls when the window does would need no draining, and was not tried. `UplinkTest.andThatIsFoundOutAsQuickly` is the known bug.

## A second attempt at jitter that keeps the order

A trace of the windows showed where the time went. These are the worst lags of 40 seeds, as delays of 0 to 200 ms begin on a line that carries 2 MB/s.

| | median, s | worst |
| --- | ---: | ---: |
| as it was | 12.5 | 27.8 |
| A critical channel with a backlog waits for the timing at once. It had kept the line from emptying for 3 s, and then again for each further node | 4.1 | 14.2 |
| **Also, the nodes that met the same queue take the jitter that the one train found. Kept** | 4.0 | 4.6 |
| In place of that, the line's window gets back what it had given up | 3.0 | 15.4 |

A single mark had put the second node's usual round trip too low, and it was then taken for slow. Our first form of sharing did nothing, since that mark had already ended the node's doubt.
Giving the window back was not kept: a line that has become both longer and thinner would be flooded again.

`UplinkTest.noNodeFallsFiveSecondsBehindAsTheyBegin` has a mutant for each rule. **The cost** is that a critical channel with over 16 KiB waiting now stands still for the round trip or two of a timing, as the other lanes do.
**The known bug stays,** since it demands 2 s. About 1.3 s pass until the line is timed, and the window then doubles from 2.5 kB for six round trips or more.
