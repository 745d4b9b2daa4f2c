# Maven runs without the optimizing compiler, and the tests' JVMs inline less

**Problem.** `bin/test` had grown from 10 minutes to 20 on 32 cores, and the target is 12. Every suite ended within the last third, so the machine was full throughout, and only less CPU could help.

**Wrong guess:** that the speed work had made the simulator dearer, with its larger batches and buffers. The same 100 seeds took 662 CPU-seconds at 71bfe320d and 636 at 4d90356b6, side by side.
But that profile showed that **the optimizing compiler took 60% of the process's samples,** in a run of three minutes. The suites start dozens of such JVMs.

Each figure is one run on a busy machine, in CPU-seconds. The runs of one table ran side by side.

| 50 seeds on one thread | CPU-s |
| --- | ---: |
| as before | 432 |
| **less inlining:** `MaxInlineLevel=4`, `FreqInlineSize=100`, `InlineSmallCode=1000` | **286** |
| ten times the thresholds of the optimizing compiler | 305 |
| both | 276 |
| only the first compiler | 276, and the slowest by the clock |

Less inlining was chosen, since it also ended first, and long tests still get optimized code. The nodes that integration tests start keep the product's options.

| the whole build with Error Prone | CPU-s |
| --- | ---: |
| as before | 697 |
| **only the first compiler, and the parallel collector** | **371** |

The order of the test classes also came from old times. They are renewed. No test, seed or limit was changed.
