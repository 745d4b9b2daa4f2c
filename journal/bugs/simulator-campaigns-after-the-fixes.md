# The simulator's campaigns after the fixes

The aim is 50,000 new seeds, half of them blinded, with no failure after the last fix. **It has not been met.** A warm seed takes about 0.8 s of CPU, so that is 11 hours of one core.
Every campaign is below, also those that failed. Plain seeds from 600,000 on alternate with blinded ones from 2,000,000 on. The drills are from 10,000,000 on, the later drills from 20,000,000 on, and their campaigns began there unless a row says otherwise.
From a1e5a642 on, a replacement that "cannot be planned" did not fail its seed, unless the row says so.
The CPU is that of the whole process on an overloaded machine, with about 270 s of warming up.

| commit | first seeds | seeds | failed | CPU a seed |
| --- | --- | --- | --- | --- |
| 13ac1998 | 600000, 2000000 | 3,662 | 3: two refusals (1) and a program beyond the budget (2) | 0.88 s |
| 13ac1998, with the stricter checks | 602500, 2002500 | 256 | 3, all by the first form of the check of repeats (3) | 1.59 s |
| the same, with that mended | 602500, 2002500 | 1,111 | 2 refusals (1) | 1.01 s |
| 13ac1998, with the first drills | drills | 400 | 8: old voters (4) twice, a refusal (1), lost evidence (5), and four repeats (3) | 1.49 s |
| the same, with (3) to (5) mended | drills | 1,612 | 6: four refusals (1), a tick (6), a repeat (7) | 1.02 s |
| a1e5a642, with `progress` demanded during a holiday | drills | 583 | 6: a lost log (8), two backups (9), and three by that demand (10) | 1.36 s |
| bb1850bf | drills | 316 | 0 | 1.95 s |
| 45339c0c, with replacements in every seed and no "cannot be planned" allowed | 610000, 2010000 | 203 | 4 refusals (1) | 3.68 s |
| a2e0da33 | 603100, 2003100 | 301 | 0 | 2.04 s |
| 82b89455 | 603400, 2003400 | 414 | 0 | 1.70 s |
| 82b89455 | drills | 791 | 0 | 1.36 s |
| b3655d1d, where only the known refusal of a blinded value passes | 603700, 2003700, 10002000 | 432 | 0 | 1.79 s |
| 5acff63e, where no such refusal passes | 620000, 2020000, 10020000 | 1,644 | 2: a refusal (1), a labeled answer (11) | 1.23 s |
| the same, with the first later drills and replacements in every seed | 621000, 2021000, 20021000, 20121000 | 464 | 11: a refusal (1), a newcomer (12), five lone twins (13), four sites on old machines (14) | 2.98 s |
| the same, with (12) to (14) dealt with | 621200, 2021200, 20021200, 20121200 | 896 | 6: three refusals (1), a cap (13), a change that was not lost (15), an unused rule (16) | 2.59 s |
| f3514cf2, with replacements in half of the seeds | 622000, 2022000, 10022000, 20022000 | 2,297 | 11: nine refusals (1), two changes that were not lost (15) | 1.60 s |
| 0b5ca66c | 623000, 2023000, 10023000, 20023000 | 1,200 | 3 refusals (1) | 1.47 s |
| 0b5ca66c, under five squeezes at once, with replacements in half of the seeds | 10030000, 20030000 | 303 | 1: a name (17) | 3.23 s |
| 0b5ca66c, with shortened windows | 20000000 | 273 | 1: an unused rule (16) | 2.91 s |
| 7b70263f, with scanners at old machines | 20000000 | 271 | 1: the same seed (16) | 2.92 s |
| 7b70263f | 624000, 2024000, 10024000 | 438 | 1 refusal (1) | 1.81 s |
| fba4b4f4 | 0, drills, 20000000 | 560 | 0 | 2.14 s |
| fba4b4f4 | 625000, 2025000, 10025000, 20025000 | 715 | 2: a refusal (1), a fresh image (18) | 1.60 s |
| d70bfe2d, with replacements in half of the seeds | 626000, 2026000, 10026000, 20026000 | 853 | 5: two refusals (1), three suspensions (19) | 1.93 s |
| a6a4fb7d, with (18) mended and 0877b06d | 627000, 2027000, 10027000, 20027000 | 1,025 | 6: five suspensions (19), a refusal (1) | 1.68 s |
| 4899af06 | 627300, 2027300, 10027300, 20027300 | 1,076 | 0 | 1.43 s |
| bf119a8e | 0, drills, 20000000 | 560 | 0 | 2.19 s |
| bf119a8e | 627650, 2027650, 10027650, 20027650 | 437 | 0 | 1.99 s |
| 067c9011 | 627800, 2027800, 10027800, 20027800 | 712 | 1 refusal (1), seed 2027939 | 1.79 s |
| 1fb02115 | 628100, 2028100, 10028100, 20028100 | 674 | 1 refusal (1), seed 10028180 | 1.78 s |
| 4849cb36, starved at a low priority and stopped after 20 minutes | 628300, 2028300, 10028300, 20028300 | not counted | seed 20028300 ran out of time. It passed in 39 s in the next campaign | not measured |
| 9e980886 | the same | 1,103 | 0, but seed 2028487 took 116 s (20) | 2.63 s |
| fcf4a3b6 | 628600, 2028600, 10028600, 20028600 | 1,215 | 0 | 2.32 s |
| b8b068f8 | 628950, 2028950, 10028950, 20028950 | 942 | 1: seed 2029108 ran out of time (20) | 2.43 s |
| c12fa609 | 629200, 2029200, 10029200, 20029200 | 334 | 0 | 2.83 s |
| 9be22842 | 629300, 2029300, 10029300, 20029300 | 2,000 | 1: seed 20029603 (21) | not measured |
| 7dee9c9c, the last product | 629800, 2029800 | 600 | 0 | not measured |

1. **The product, open in part.** Rules that are accepted alone could not be planned beside their predecessor or with an end: too complex, or blinded and open values in one column. The replacement, table or deploy gets 422, and nothing changes. See [W3](w3-a-shorter-window-lost-alerts.md).
2. The simulator drew a late starter without the compiler's budget, and took over two minutes on it.
3. The new check was wrong: a cursor cannot know of a row that came after the last `progress` of its connection. A sentence of the API said otherwise, and is corrected.
4. **The product, fixed:** [voters on old disks waited for a node that had been removed](old-voters-waited-for-a-removed-node.md).
5. The simulator demanded evidence that had been lost with a site and with every tally disk. It now demands that of the answers which the nodes still have.
6. **The product, fixed:** [an answer that needed no close waited for one](a-streamed-answer-waited-for-its-tick.md).
7. [K25](k25-a-resumed-subscriber-can-get-a-repeat.md)'s two derivations, met at three nodes in turn. The check knew only the first stamp of a row.
8. **The product, fixed:** [a replacement waited for the rest of a log that was written off](a-replacement-waited-for-a-lost-log.md).
9. **The product, fixed since:** [a backup can lack facts that streamed](a-backup-can-lack-facts-that-streamed.md).
10. The simulator counted closes that a depot had made after its close ahead, which nobody had promised to save. Only the first of the three was traced.
11. The judge took an answer for late that no subscriber had been placed to see. [The check is replaced](m4-the-simulators-excuses.md#the-second-reading).
12. **The product, fixed:** [a replacement waited for a newcomer's closes](a-replacement-waited-for-a-newcomers-closes.md).
13. The new drill silenced a shard's only twin, or took the quorum from a fleet with a cap on disclosures. Neither is promised to go on.
14. **The product, fixed since:** [machines that were rolled back wrote to their old log although their line was up](d7-a-restored-site-acknowledged-facts.md#machines-that-are-rolled-back-while-their-line-is-up). Only the first was traced. The drill overlooked that until the fix, and no longer does.
15. The new drill added a program under a name that it took for lost, though the catalog still had it. It now looks first.
16. The simulator planned a source with no `start` that is accepted only with one. [The model now leaves out its unused rules](m4-the-simulators-excuses.md#the-third-reading).
17. [A name is used again only with half of the open sites](p2-a-name-passed-to-another-program.md), and the only open one was silent. That is a cost of that fix, which the drill now allows.
18. **The product, fixed:** [machines that went back to before their log was registered acknowledged a fact](d7-a-restored-site-acknowledged-facts.md#machines-that-are-rolled-back-while-their-line-is-up).
19. **The product, not seen from 4899af06 on:** the guard against the plans of earlier builds suspended a program whose plan is right (seeds 627136, 627231, 2027038, 2027156 and 20027109). By reading, the other planner had left its local work at the depots, and the guard compares its waits only with those of a plan for the shards.
20. **The product, open in part:** [some runs take long to plan](each-start-planned-costly-runs-again.md#what-is-left). The machine had a load of 50 to 100 on 32 cores. A replay of 2029108 was stopped after 170 s, so its answers have not been judged.
21. The drill demanded that a site on old machines stops, although it had [caught up from the catalog](a-backup-after-a-close-ahead-was-an-old-copy.md) to the very log that it had had. The check is replaced, and the seed passes.

The next unused seeds are 630100, 2030100, 10029800 and 20029800.
