# A hub with 3,000 programs

**Problem.** In the first run of 3,000 programs at 600 depots, each depot sent 8 seals a second instead of 2, 30 MB/s left the
sites, and `missing` waited 9 s at p99. One twin had collapsed in that run.

We ran a few depots of the 600 as real processes, with `missing`, 3,000 programs, ten replaced a minute and an hour of event
time each second, and logged each close, seal and slice. **The machine was shared, with a load of 50 to 125 on 32 cores.**
Each figure is of one run of 20 to 30 s, which did not check the answers.

## A wrong guess
We expected hundreds of stateful parts to fall due at every close. An ordinary depot had about 100 and woke 0 or 1; it
sealed a close in 1 ms, and its owner took 0.8 to 1.9% of a core. The hub woke 21, for 13 ms of CPU. Seals were 2.7 a second:
two for the close, and the rest for flows that reopen when a program comes or goes. So with healthy twins the 8 seals did not appear.
We infer that they, and the 30 MB/s, came from the programs that the overloaded twin held and released.

## At five times the rate
The hub then has 5,600 facts and 360 entries a second, and its thread was full.

1. **It took itself for a backfill.** That meant 64 entries behind, which is 180 ms here. Every seal then listed 3,001 programs,
   and such seals are spaced by their size: 375 ms. A program is now live within two closes, up to 2,048 entries.
2. **Strays were sent what they already had.** A twin offers a shared tuple to every reader, wherever that is in the log. `Trail`
   remembers what the pack was sent in this flow, and a stray leaps over it. The other option was one copy for each group of strays,
   with a list of readers (not built). It would have saved the wire, but not the twin's work.
3. **The stateful parts took 81 ms at each close.** Now a close waits about 10 ms, and those that are left become strays, which 2 made
   cheap. They cost further seals, at such a depot only. Sealing them with the next close would cost none, but add a second to their answers.
4. **Strays could starve what matters more.** A live pack now goes first, and a new program is placed before any backfill moves.

| the hub's owner | CPU | off site, kB/s | ack p50 / p99 ms | PSS, MiB |
| --- | --- | --- | --- | --- |
| before (with the logging and a profiler, so not a fair pair) | 96% | 1,135 | 26 / 84 | 286 |
| after 1 to 3 | 66% | 660 | 11 / 53 | 275 |
| the same, with the feed on its own thread, side by side | 70% | 669 | 7 / 35 | 221 |
| after 1 to 3, at a load of 125 | 97% | 1,103 | 49 / 146 | 233 |
| the same, with turns less than half as long, side by side | 100% | 698 | 41 / 118 | 236 |

When the thread was full, some 30 programs stayed far behind and the hub sent 20 to 34 seals a second. Point 4 came after these runs.

## A thread for the feed
It is better for acks, at little cost in CPU (`alternatives/the-feed-on-its-own-thread.patch`). We did not keep it, because expiry
deletes entries on the first thread and asks the parts for their states there. A reader on another thread that misses an entry takes the
disk for damaged, and a damaged store is emptied. That needs a handshake, which we have not built.

Nor did it reach 100,000 facts a second with the eleven programs (`bench --depots 1 --rate 100000 --warmup 10 --seconds 15 --seed 1`,
side by side, a load of over 100, all answers right). Acks were 13.9 s behind at the median with one thread and 4.8 s with two;
`reached` was 13.9 and 15.3 s behind.

## A twin that returns
Every depot replays its log for a returning node at the same moment, and acks stalled for 250 to 480 ms with 20 owners on 4 cores.
No answer waits for that twin while its sibling is live. So such replays share a quarter of the thread (`Leisure`). A fixed share might
never catch up at a hub, so a replay may always read three entries for each new one. The effect is not measured here.

## A change of the catalog
With 600 depots and four shards on separate machines, each change cost every owner about 80 ms of CPU at the same moment, and
made the whole tail of `missing`'s wait (1,251 ms at p99). Each of eight flows reopened, and went through all 3,000 programs four
times. Now a flow looks at the exceptions and at one range of ids for each reign, and the rest is a few plain passes for all flows together.
A removal still reopens the flows.

## Still open
- **Memory.** An ordinary owner had 74 to 86 MiB where few processes share the class cache, and its replica 59 to 66. In one pair the
  difference was 9 MiB of old heap, 4 of nursery, which grows with it, 3 of compiled code and 3 of native heap.
- **Counting.** 30 programs that count parcels at every depot were 80% of the hub's stateful work. Half of that work is in splay trees
  whose rows come in no order. Programs that differ only in a threshold could share one count.
- A flow that reopens forgets its trail, and sends again what followed its last seal.
