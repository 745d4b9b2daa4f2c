# A large backfill gets more of the twin's thread

## The problem
At the full size all programs were live after 781 s, against a target of 600, and the tally nodes used only about 62% of their cores. Workers run only in the phases of the twin's own thread, so whatever else that thread does idles seven cores.
At 6.4 µs a fact, eight busy cores would need about 400 s.

| what kept the workers waiting | share | change |
| --- | --- | --- |
| `write()`, 70% of it for merges | about a quarter of the time, while rows came | `WriteBehind` writes up to 64 MiB on another thread |
| cuts, nearly all for the 550 live programs, each visiting 2,460 that were behind | 15% of that thread's samples | they rest up to five times as long while many programs are behind |
| searching 600 depots for the slowest | 5% of them | the searches end early, or skip the dear test |
| cuts and statements, once 130 programs each had a cut of their own | about a third of the time, in the tail | `StatedCuts` keeps the cuts that have not moved, and such programs lengthen the rest too |

The writes do not show in a profile of Java code. We found them as gaps of 50 to 200 ms between its samples.

## A cut that stood still
In that run, progress moved in jumps a minute apart, although rows kept coming. A backfill's rows are withheld from their readers until a cut releases them. That release came just before the turn that made the cut, and the turn first appended more rows, which held the cut back again.
So the cut moved only in a turn that happened to have no rows, and programs did their work late. The release is now part of making the cut, and `OverloadTest` reproduces the old behaviour.

## What is measured
None of these gains was measured by itself, since they need the full size. `KeyCosts DIR 30 8 tokens` on a busy machine shows neither gain nor loss from writing behind: 267, 454 and 291 ns a row before, and 315, 303 and 275 after.
We believe that the large run's writes were slow because its virtual machines had to be given each page of their cache anew.

**The cost:** while thousands of programs backfill, or a hundred with several stages, the live ones of that lane can wait a second or more for a cut. A few backfills change nothing.

## Not done
Stating only level cuts for programs that are behind would make statements smaller still. But a silent depot would then keep their later stages from freeing anything.
