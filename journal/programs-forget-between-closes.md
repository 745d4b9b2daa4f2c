# Programs forget between closes, and see new rows just before one

**The problem.** At the full size, the analysts' programs had their progress 113 ms after the normal lane's last seal, at the median. A twin's thread and workers took 0.5 to 1.2 cores.

**The meter** is `CalmCosts examples/northgate 600 3000 2`: the production code in virtual time, where a twin's work takes virtual time too, on one core. These runs used its forerunner, with two tally nodes.
Each ran once, on a machine with a load of 25 to 160 on 32 cores. The same build's CPU time varied by a third, so trust the counts, and the waits only where they halve.

## What a close woke
We counted one twin's slices. Of 2,327 a second, **1,674 were of programs that a cut had woken, and nearly all of those stream:** `late_at_depot`, `route_activity`, `door_to_door`. No close can make them answer.
They woke to drop a row or two, or to let an arrangement's floor rise. Before that, the cut had asked 1,822 programs what they waited for, and 1,686 whether it had come.

So an engine now tells apart what it awaits *to derive* and what only to forget. A cut wakes for the first. `Forgetting` wakes for the second half-way between two closes: after 6 s with 3,000 programs, and after 20 ms with a few, or when memory is short.
This needs no new argument, since a busy engine has always skipped cuts. A program whose ticks may wait for room still forgets at once.
A program says what it awaits as it comes to rest, while its state is in the cache. That was [too dear](a-live-twin-polls-seldom.md) while it meant a look at every row's gate.

| one twin | before | after |
| --- | ---: | ---: |
| programs that a close wakes | 1,674 | 8 |
| questions to resting programs at a close | 3,508 | 8 |
| slices a second | 2,327 | 890 |
| making cuts, ms a second | 50 | 23 |
| last close to progress, p50 and p99 in ms, in the last two rounds | 68, 117; 78, 159 | 25, 54; 28, 56 |
| all its CPU, ms a second | 232, 249 | 237, 253 |

**The wait fell, and the CPU did not measurably.** The critical twin, which this does not touch, took a third more in the second run. Forgetting still has to be done, and the programs' own work is most of the rest.
The meter's windows hold one minute of facts, so a real close wakes more programs to decide.

## Rows wait for the close, if the answers do
`StreamedAnswers` tells from a plan whether a row can give an answer with no close. The others are shown new rows at 900 ms into each second, and by each cut. With few programs it is more often.

**Our guess was that this would take most of the polls away.** But over half of the benchmark's programs stream, and those are the dear ones. Polls were 29% of a twin's profile before, and 26% after.
The search for each reader's new rows has also moved from the twin's thread to its workers, which was 3% of that thread at the full size.

A lane in which nothing streams takes the depots' rows every 50 ms, in place of every 5. With 600 depots that is a tenth of the critical twin's wake-ups for rows. It was not timed by itself.

**The price:** a program that waits only for closes long past is taken for one that does not stream. Among 3,000 programs its answer may come a second after its fact, where it came after 125 ms.

## Not done
| idea | why not |
| --- | --- |
| Take seals in batches, a few ms apart | All waking and sleeping of the twins' threads, for rows too, was under 3% of a full-size node. Telling the last seal from the others outside the twin would put the alert at risk for that |
| Poll streaming programs every 250 ms | It would save about a sixth of a twin, by the profile, and double those answers' wait |
| A lower priority in place of the normal lane's hold of 60 ms | At the full size the slowest commit came after 94 ms, and so after the hold. The lane has a lower priority already. Its feeds would run just when the depots' shared machines are fullest |

## What stands in the way of half the CPU
After these changes a twin's profile is 27% polls of programs that sift, 30% their engines, 13% the depots' rows and seals, and 9% cuts with their polls. The first two are the programs' own work, spread over 60 shapes.
