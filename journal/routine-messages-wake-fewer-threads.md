# Routine messages wake fewer threads, and a calm fleet costs the same

**The target was half of a calm fleet's cores. It is missed: no gain in CPU time could be measured.**

## Where the CPU goes
A calm site commits twice a second, one call and one close. That costs about 11 ms at its owner, 4 at its replica and 3 at its spare.
Its profile has no hot spot. These are an owner's shares, without the JVM's own threads, with 16 depots, 4 tally nodes, 100 programs and TLS:

| | % |
| --- | ---: |
| the feeds' turns | 15 |
| writing to sockets, of which the kernel takes 5 | 13 |
| waiting and waking: epoll and futexes | 13 |
| reading peers' messages and acting on them | 11 |
| the scanner's call and its reply | 11 |
| the two syncs of each commit | 10 |
| timers: the close, reports and beats | 9 |

No Java method has 2% by itself. The same feed takes 0.06 ms a second in the simulator, where 600 depots keep its code warm, and about 1 ms in its own process.
So the cost is probably that of cold caches, in each burst of work. The machine had no hardware counters to confirm that.

With 3,000 programs the owner's profile is as flat. Disclosures and their ledger add a tenth, and the stateful parts 2%.
A twin that hears 600 depots, in the simulator, takes 43 ms a second for `missing` and 90 to 140 for 600 other programs. Seals are about a seventh of that.

## What changed
| change | what it saves |
| --- | --- |
| [Bundles](the-seals-and-acknowledgements-of-a-node-share-a-message.md) of acknowledgements, now also between twins | A tally node answers a close once, and not once for each lane and twin |
| A feed takes a routine acknowledgement with its next task | Its thread no longer wakes for each. The flow's timer wakes it before anything would be repeated |
| `DepotMail` hands a twin all that has come in one task. Rows wait for up to the spacing of polls, and at most 20 ms. A seal never waits | 1,000 small messages in a second make 51 tasks (`DepotMailTest`). That matters only with hundreds of depots, which were not run as processes |
| The sockets' tick and the look at certificates come at mid-second, and a spare dismisses the timer of a fetch that was answered | Two or three wake-ups a second in each process |
| All streams' access is checked at the same two moments of each second | With 3,000 subscribers those timers were 8% of their node's loops, besides their wake-ups. Not measured again |

## What it gains
```sh
bin/tallymark bench --seed=83 --depots=24 --tallies=8 --shards=4 --spares=1 --tls --history=1 --programs=missing \
  --analysts=120 --depots-named=600 --replace=0 --warmup=40 --seconds=20 --sample=10 --up=--tally-heap=2g
```

The two commits ran in turn on 32 cores, whose host was busy: each run waited 170 to 750 s for its cores. The first run of eae64049a timed out. Every sampled answer was right.
"After" also has all other changes since eae64049a. CPU and switches are from each thread's `schedstat`, and the CPU is without the compilers and the VM's thread.

| all nodes of a kind | eae64049a | after |
| --- | --- | --- |
| owners, context switches a second | 1,830, 1,902 | 1,571, 1,548, 1,592 |
| spares | 579, 536 | 567, 475, 487 |
| tally nodes | 7,077, 6,933 | 7,211, 7,297, 7,373 |
| messages a second from tally nodes | 3,774, 3,734 | 3,360, 3,355, 3,339 |
| from depots' nodes | 1,009, 1,029 | 1,132, 1,146, 1,143 |
| depots' nodes, ms of CPU a second | 422, 454 | 551, 435, 472 |
| tally nodes | 805, 925 | 1,034, 916, 999 |
| close to progress of `missing`, median and worst, ms | 21, 36; 21, 38 | 50, 130; 21, 30; 27, 57 |

So a sixth of an owner's wake-ups went, and none of its time. **Our wrong guess** was that the cost is in proportion to wake-ups. Those that went came just after other work, when the caches were warm.
The changes were not timed one by one on real processes. `DepotMail` with and without its spacing, once each in the simulator with 600 depots, took 34 and 28 ms a second in the critical lane and 63 and 78 in the normal one, which is noise.

## What failed
One fleet of 13 sites ran with other JVM options at each third or fourth site, measured from the 180th second, once, on a busy machine. The figures are for a site's three nodes.

| options | ms a second | the JVM's own threads | MiB a node |
| --- | ---: | ---: | ---: |
| as they are | 13.6 | 0.7 | 78 |
| both compilers, at a hundredth of the thresholds | 11.4 | 33 | 132 |
| only the optimizing compiler | 14.1 | 20 | 101 |
| the quick compiler, with four times the inlining | 16.1 | 9 | 140 |

At best that gains a sixth, for 54 MiB in each of 1,800 processes.

**A spare that syncs every 10 s** ([the patch](alternatives/a-spare-syncs-every-ten-seconds.patch)) should save 4% of a site. Three tests demand a third durable copy of a scan within about a second, and that is worth more.

**A held acknowledgement went stale.** It used to be worded when it left, and is now worded when its seal comes. So a depot heard one close later that a program was held, which `OverloadTest` caught. New terms now flush it.

**A queue for all of a feed's replies** would have let an opening overtake the news of the log's growth, so that a twin's place could pass for a contradiction. Only routine acknowledgements go that way.

## What is left
All of these are estimates, as shares of the fleet's cost at the target.

| idea | gain | price |
| --- | ---: | --- |
| Rows leave with the next close | 15% | Streamed answers come up to a second later, and the alert waits for the rows' appending |
| The lanes' rows share a write | 3% | The critical lane waits for the others' threads (I6) |
| `FurthestPoints` tells the other nodes only before answers leave | 3% | A longer time in which only two nodes know of a point |
| The owner sends a spare's chunk unasked | 3% | |
| Only every third routine seal is acknowledged | 3% | A lost seal waits for the next close |

Half would need fewer commits, or far less code between the socket and the log.
