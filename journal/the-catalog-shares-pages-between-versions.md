# Versions of the catalog share pages, and each page remembers its totals

**Problem.** 3,000 deploys took 103 s with next to no facts. In a profile of that burst, `Transition.of` was 37% of a tally node's first thread: it added up every program's size three times, and compared every extract's id.
`Fleet.removed` and `Fleet.inLane` were 16% of the twins, and following the catalog 12% of a depot's feed. Each of those visits is a chain of cache misses.

**Options.**

| option | why, or why not |
| --- | --- |
| Totals as fields of `Fleet` | Every change, salvage and merge must keep them right, and a wrong one makes voters disagree. It does nothing for those who ask what has changed |
| Hand each watcher a list of changes | Watchers skip versions, on several threads |
| A library's persistent sorted map | It makes the copy cheap. We know of none that compares two versions by their shared parts, or caches a fold in them |
| **Pages of up to 64 entries, shared between versions** | A total is a pure function of a page, so it cannot drift. Two versions are compared by passing over the pages that they share |

A change still visits the list of pages, which is under a hundred pointers for 3,000 programs. A tree would make that logarithmic, and need rebalancing.

**Other walks that went with it.** Admission keeps its sum of claims while programs are only added. The node loads only new plans, and a twin regroups only new programs.
A removal still makes the admission count anew, since a maximum cannot be undone, and makes each twin test every id. Under a cap on disclosures, the thread that loads plans still visits every program.

**Snapshots.** A voter wrote the whole catalog after every 32 entries, on the first thread. `SnapshotSchedule` now goes by size. MicroRaft's own period stays as the upper bound.

**News.** Every depot's node was sent news twenty times a second during a burst. Owners now get it four times a second, and the others every two seconds, for as long as programs are only added.
By arithmetic that is 3,000 messages a second at 600 sites, in place of 36,000. We have not measured it by itself.

**Compiling** is what is left: 17 ms of CPU for each program on a busy machine, spread over the whole analyzer, with no method above 4% by its own time.
So a large machine compiles on a quarter of its cores. The benchmark's programs are only 71 plans with other constants, but constants change needs, so we did not cache plans by shape.
