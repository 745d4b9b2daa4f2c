# A tally node inlines less, and the planner is still optimized

**The problem.** In a burst of 3,011 programs over 25 million facts, the optimizing compiler took 153 of the tally nodes' 495 CPU-s. A node has much warm code, and little hot.

These are CPU-s of both tally nodes until all were live, for `bench --seed 7 --depots 4 --rate 60 --analysts 3000 --depots-named 600`. Each is one run on eight busy cores.

| options | C2 | planning | sum |
| --- | ---: | ---: | ---: |
| as before | 124 | 59 | 183 |
| no C2 for the planner and for streams | 71; 82 | 88; 83 | 159; 164 |
| that, and thresholds of C2 about eight times as high | 49 | 91 | 140 |
| no C2 there, and less inlining | 40 | 79 | 120 |
| **only less inlining:** `FreqInlineSize=120`, `InlineSmallCode=1000` | 65 | 56 | 121 |

We had expected most from leaving the planner to the quick compiler. But it then takes half as long again, and a deploy waits for it. On 32 quiet cores that saved a node 23 CPU-s of compiling, and cost it 27 of planning.

**The cost.** `KeyCosts DIR 60 2 tokens`, once, side by side: an append went from 642 to 652 ns of CPU, and a search in a batch from 288 to 301.

We did not try profiles in the class cache. Its rehearsal runs one tiny program, and so would have to grow first.

## Deploying

A deploy waits for two reads of the catalog and one write, each behind the syncs that are under way. With 16 at a time, a node's planning threads used 1.2 cores. Three changes went together:

- The benchmark keeps 64 deploys under way, as any client may.
- `StoredRows` goes on from its last count. It had visited every program under a lock, which was a tenth of planning.
- Jobs take turns on the threads of `replace.Workers`. Each deploy's look-back had gone to the first.

With the command of [the larger window](a-large-depots-pass-gets-a-larger-window.md), three runs each in turn on 32 quiet cores, all were deployed after 23 s (23 to 23), against 33 (32 to 33) at eae64049a. That build also had no C2 for the planner. With today's options it took 22 s (21 to 22), and a node's compilers used 53 CPU-s (52 to 55) until all were live, against 94 (92 to 95). We did not measure the three apart.
The node's first thread is then 70% busy, and is the next limit.
