# A large depot's pass for rows gets a larger window

**The problem.** On 32 quiet cores a twin took in 1.8 million facts a second, with 43 million facts as with 193. Its own thread was 60% busy, and its 31 workers used three to five cores between them.

```sh
bin/tallymark bench --seed 7 --depots 16 --rate 240 --analysts 3000 --depots-named 600 --shards 1 --up=--tally-heap=26g
```

**Our first guesses were wrong.** We expected the index of keys, or one slow program. But the profile of a twin is flat: no method has 4%.
So we counted, for each parallel phase, the CPU of all its tasks and of its longest one. Those counts do not depend on the machine's load.

A turn could take 4 to 32 MiB, but four in five found the flows empty after 1.3 MB. A flow had 256 KiB under way, and the twin keeps the depots level in event time. So a turn gets 256 KiB divided by the hub's share, however many depots there are.
Those 55,000 facts were spread over seven arrangements, each with its own phases, and each phase wakes the workers anew.

| option | verdict |
| --- | --- |
| Acknowledge at once, and append when enough has gathered | Not built. The depots would idle during each long append, and the twin while it gathers |
| A larger window for every flow | Not built. 600 depots could queue 1.2 GB at a twin for each pass, and only the largest need it |
| **A window, and messages, that grow with what is left of the pass** | Chosen. One usual window for each million facts of the shard, up to eight, which is about a hundredth of its rows |

The critical lane keeps the usual window, since a close that comes during a turn waits for its end. For the same reason a turn now takes at most 8 MiB.

## Measured

With 8 depots and 25 million facts on a busy machine, once each, and with the counters in:

| | before | after |
| --- | ---: | ---: |
| packed MB in a turn that emptied the flows | 1.4 | 2 to 7 |
| CPU-s of both normal twins and their workers | 157 | 140 |

With the command above, three runs each in turn on 32 quiet cores. They were ended once all were live, so their answers were not checked; 538 of a run over 25 million facts were, and were right.

| | without this change | with it | eae64049a, an hour earlier |
| --- | --- | --- | --- |
| all are live, s | 53.1 (52.3 to 60.6) | 49.7 (48.3 to 50.0) | 63.1 (62.2 to 67.2) |
| CPU-s of a normal twin and its workers | 158 (156 to 173) | 143 (139 to 147) | 154 (148 to 156) |
| a tally node's most anonymous memory, MiB | 4,622 (4,586 to 4,748) | 5,164 (4,502 to 5,523) | 4,597 (4,462 to 5,497) |

**That is far less than we had expected.** The counts promised a third off the time in which rows come, and it fell by about a seventh. The twin's thread is still idle for 40% of it, and its workers use four to six cores. So the window was one limit, and we have not found the next.
A profile of that thread by the clock, on a quiet machine, is the next step. We suspect the waking of 31 workers for each phase, and the wait for a file's last write.

**The cost.** While a lane fetches a large history, its live programs can wait for a turn of 8 MiB, where they waited for one of 1.4. We did not measure those waits.
With the largest window forced on a history of a few messages, on 256 kbit/s, `ThinLineTest` repeated no bytes, but took 41 s where it allows 40. Such a pass gets the usual window.

## Tried, and left out

| trial | result |
| --- | --- |
| A buffer of keys 4 or 8 times as large, as a step towards indexing by radix partitions | `KeyCosts DIR 60 2 tokens`, side by side: 652 ns of CPU a row before, 642 and 602 after, for up to eight times the buffer's memory |
| Files written 2 MiB at a time, so that Linux maps them with huge pages | A small C program over 2 GiB on ext4, twice: a dependent read fell from 450 to 285 ns, and one in a batch from 29 to 16. But writing took 3.5 to 4.7 s in place of 0.5, we think because this virtual machine must be given each huge page anew. It is worth a trial on other hardware |

## What is left
- A fact costs about 3 µs at each twin and over 3 at its depot, and neither profile has a peak. So 193 million facts need some 1,900 CPU-s, which is 60 s of 32 cores before any deploy.
- One `skipped_step` ends alone on one core, 1 to 5 s after all others at 43 million facts.
- A depot reads its log four times in such a burst: for the rows of two lanes, for the programs that name a parcel, and for its index of symbols.
