# The simulator's campaigns after the fixes

The aim is 50,000 new seeds, half of them blinded, with no failure after the last fix. **It has not been met.** A warm seed takes about 0.8 s of CPU, so that is 11 hours of one core.
Every campaign is below, also those that failed. Plain seeds from 600,000 on alternate with blinded ones from 2,000,000 on. The drills are from 10,000,000 on, and their campaigns began there unless a row says otherwise.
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
