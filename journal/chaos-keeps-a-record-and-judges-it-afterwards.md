# Chaos keeps a record, and judges it afterwards

**Problem.** Equal final answers say nothing of promises 3 to 5. An answer that came a second too early is
usually right all the same, and a subscriber that lost answers on resuming looks fine to the next one that starts afresh.
And a run of half an hour has more than a million answers.

## Options (reasoned, except where there are figures)
| judge | for | against |
| --- | --- | --- |
| assertions in the clients, as events come | fails at once | the model is not known until the last fact is; memory grows; cannot be tried on a lie without a broken fleet |
| afterwards, with our engine in one process | any program | shares the analyzer, so a need that is too small would be too small on both sides |
| **afterwards, SQL over files** | shares nothing; spills to disk; a lie is one edited line | only programs that have a model-written query and need |

The demo and the other process tests use the engine, since they ask only for equal answers. Each chaos check is a view that must be empty.
`progress` needs each answer's stamp. For monotone programs that is the least, over all derivations, of the latest clock, and the benchmark's queries
already compute just that over send times; the checker hands them clocks instead.

Faults come in episodes, with recovery between. Independent streams of faults would overlap more, but then no recovery could be put down to one kind, and two lost
disks could be a depot's only two. A third of the episodes have two faults, in different parts of the fleet. Deeper overlaps are the simulator's job.

## Can it fail?
`CheckerTest` tells 26 lies in a model-written record, and each is caught by exactly the checks meant for it. To try the recording too, a
scratch build skipped an hour of answers on resuming (`stamp > had + 1h` in `Subscriber`). A run of 25 s reported 133 answers behind false `progress`, in five programs.
Every other check passed, including the comparison of final answers.

## What the runs found
All on one 32-core machine that was busy with other work (load 40 to 80), so the times are pessimistic.

| `chaos` | faults | acked facts | answers | resumptions | seal lookups | broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 1 --seconds 75 --patience 40` | 17 | 73,862 | 35,511 | 81 | 16,407 | none |
| `--seed 2 --seconds 75 --patience 40 --depots 3 --spares` | 20 | 76,844 | 38,947 | 77 | 18,651 | none |
| `--seed 3 --seconds 300 --depots 4 --spares` | 73 | 297,482 | 296,563 | 333 | 62,495 | none |
| `--seed 4 --seconds 300 --depots 4 --tallies 4` | 67 | 299,910 | 277,137 | 306 | 126,375 | none |
| `--seed 5 --no-faults --seconds 180 --rate 10000 --speed 36000`, two nodes killed from outside for 40 s | 2 | 1,701,462 | 1,437,591 | 160 | 407,270 | none |

The last has the volume of half an hour at the default rate. Its record took 964 MB; the client, checker included, peaked at 3.2 GiB; inventory and check took under two minutes.

The longest recovery from a fault that came alone, in seconds, over seeds 3 and 4. It runs from the healing (for a kill, from when the process listens again) until every
node serves and a new close has reached every subscriber. Closes are 0.25 s apart, and each figure is from two to seven episodes.

| | kill | kill twice | pause | cut | old disk | empty disk | kill all | cut all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| depot node or site | 1.3 | 2.1 | 0.5 | 1.2 | 0.9 | 3.2 | 1.6 | 1.4 |
| tally node | 2.9 | 2.9 | 0.5 | 0.9 | 4.8 | 4.6 | 4.4 | |

After a storm it was 0.5 s, and after two faults at once 5.1 s.

- **Resuming repeats more than "answers since the last `progress`" suggests.** With seed 1, 82 answers of `reached` came again at another node although they had
  arrived before the last `progress`. They follow from facts later than it. Nodes order their answers differently, so only the time can be carried over. To avoid it,
  streamed answers would have to wait for closes, or the cursor would have to list them. It now does list them: see `a-cursor-names-what-ran-ahead.md`.
- **Recovery is paid for in bytes.** Depots sent 1.5 to 1.8 kB for each fact in seeds 3 and 4, with some 60 backfills and 30 faults at tally nodes in each. Which of the two costs more was not measured.
- **An audit does not show a replica's disk**, because any node passes it to the owner. Emptying the other disk is what tests it.
- Two process tests first failed on their own guard against empty comparisons: four depots include no idle one, so one machine gives no `cut_off` either. They now use six.

## On separate machines
Twelve depots with spares on four machines, and two shards on four more, with `chaos --no-faults` as the client at 1,000 facts/s. The faults came
from outside. Power cuts dropped what was not synced, on one machine or on all of a role at once.

| | `--seed 7 --seconds 1920` | `--seed 8 --seconds 1300` |
| --- | --- | --- |
| code | df57953 or its equal | 6bd702b or its equal |
| machines destroyed, and replaced empty | 5, two tally machines of them together | 2 |
| other faults | power cuts, pauses, partitions (one-way too), clocks an hour off, lossy links with slow disks | power cuts, pauses, partitions (one-way too) |
| acknowledged facts | 1,886,439 | 1,241,511 |
| programs added, removed | 64, 50 | 62, 48 |
| answers | 1,725,274 | 829,352 |
| resumed connections | 1,653 | 1,147 |
| seal lookups | 608,295 | 364,940 |
| longest stall of the main job | 34.6 s | 19.0 s |
| lost, wrong, early or stuck | nothing | nothing |

The first run's longest stall came when those two were gone, which had been founded as the twins of one shard.

### With TLS, moves and suspensions
`--seed 71`, 30 minutes, at 4ee76ce, which is older than the fixes ca41e57 and c44e3bc. Power cuts, pauses, partitions, emptied disks and two machines
destroyed, while 76 moves of a shard began and 16 programs were suspended and resumed. No fact expired. It had 1,767,911 acknowledged facts,
2,067,668 answers and 66 programs, and the main job stalled for 30.4 s at most.

**The run failed, through a bug of its client.** With TLS it made a new HTTP client for each seal, and ran out of file descriptors while it read them all at
the end. So two checks broke: 260,701 lookups were not made, and 50 readers complained. The other 15 held. We made the missing lookups with a
script, against the same fleet, added them to a copy of the record and judged that. Every seal was found at every node, with exact counts, and only the
50 complaints remained. The client is mended, but the run has not been repeated.
