# A member that is back keeps its place from a slow spare

**Problem.** A slow machine [becomes its site's spare](the-two-quickest-machines-are-the-pair.md), so one site in seven has a slow spare at the full size. The nodes' logs of [the first run there](where-the-time-goes-at-the-full-size.md) give these medians, in ms. A change counts as slow if its copy took 90 ms and its reconciling 45.

| changes of the pair in 220 s | number | the spare adopts the log | the catalog | the new pair reconciles | undone within 5 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| quick | 294 | 17 | 82 | 31 | 7 |
| slow | 51 | 255 | 100 | 206 | 15 |

In 330 of those 345, the replaced member knew of the change within 300 ms. So nearly all stalls were short, and a site went through a slow disk several times for a member that was soon back.

## What was built

- **A member gives the spare up if its silent partner is heard before the fence,** and the spare is so much slower that it would be relieved again at once. The protocol already allowed that. A long stall costs no more than before.
- **A recruit asks for one sync,** where it asked for one after the last chunk and one after its standing. We took that for the cause of the 255 ms. **It gained nothing that we could measure:** on quiet cores adopting took one sync before too.

| option | why not |
| --- | --- |
| Wait longer for a silent partner when the spare is slow | It costs a long stall what it saves a short one. The spare's own sync is such a wait, and is free |
| Give the spare up whenever the partner is heard and not yet out of step for long | Built first. A pause of 2 s counted as being out of step, so with syncs of 6 s a close still waited 8.6 s |
| Ask the catalog again during the spare's sync, so that its last commit is still fresh at the fence | Built, and dropped: it saved 20 ms of 700 to 900 with syncs of 200 ms, and 5 with 125 |

## Measured

In virtual time a member stalls 50 ms before a close, the spare's syncs take 125 ms, and the catalog answers in 80 ms on average. These are the means of ten seeds, from when the close is due until it is committed, in ms. They were taken with the first form of the rule, which differs only for stalls of seconds.

| the stall lasts, ms | 150 | 220 | 280 | 350 | 2,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| the owner, before | 103 | 580 | 677 | 677 | 652 |
| after | 103 | **182** | **287** | 577 | 647 |
| the replica, before | 102 | 420 | 487 | 487 | 488 |
| after | 102 | **179** | **240** | 422 | 481 |
| the owner, with a quick spare | 103 | 246 | 273 | 273 | 273 |

That is the gain of the first change by itself, since the simulated disk showed no gain from the second. With syncs of 6 s, a pause of up to 2.8 s now delays a close by under 250 ms more than itself. One such pause had stopped a real site for 22 s.

The table leaves out that the session has ended by the time that the spare is given up, so the site's flows are opened again.

### On quiet cores

Before (1884d5e62) and after (e2ce1cc6a) ran in turn, three times each, beside four other fleets on cores of their own. `lab/bench/waits_under_faults.py`, with an added pause of 300 ms, made each fault 50 ms before a close, in the order shown.
Lines took 40 ms each way, with an office, 200 scans a second and 50 other programs. One "before" of each fleet ended with an exception at its start, whose text we did not keep. All checked answers were right, and no scan was late. Waits are from a close to its progress, in ms, and were 54 to 67 when calm.

| the spare's syncs take 125 ms | before | after |
| --- | --- | --- |
| the owner stalls for 300 ms | 804, 355 | 60, 364, 67 |
| the replica does | 311, 309 | **483, 495, 512** |
| the owner pauses for 2 s | 824, 1,188 | **1,607, 1,098, 1,355** |
| the replica does | 562, 683 | 807, 556, 752 |
| the owner stalls again | 1,266, 951 | 469, 468, 491 |

**Only the last row compares like with like:** in each of its runs the recruiting began about 165 ms after the close was due. A member's patience grows with the delays that it has seen, and the earlier faults left other machines in the two commits' pairs.
So in the second row no recruiting began before, as far as the logs show, and in the third it began 50 to 70 ms later after. Two stalls of the first row evidently missed the close. We did not show that the worse rows have no other cause.

- **Giving the spare up costs about 170 ms more than never recruiting it,** for the new flows and the grace. So a longer patience would be better still for stalls this short, at the price of the long ones.
- **Dropping the second question to the catalog may have been wrong.** In all three "after" runs of the third row, 230 to 245 ms passed before the fence, where a sync and a round trip would explain that.

## Where a failover with a quick spare spends its time

These are the same runs' other fleet, of two depots, with pauses of 2 s. Neither change touches this path.

| step, from the nodes' logs | ms |
| --- | ---: |
| the close is due, the pings go unanswered, and the catalog commits | 142 to 154 |
| the spare adopts the log | 6 to 19 |
| the fence, and the change of the pair | 87 to 101 |
| the new pair reconciles | 10 to 39 |
| until the subscriber has the progress: the replica was lost, and the close is in the log already | about 50 |
| the owner was lost, and the grace comes first | about 90 |

| wait | before | after |
| --- | --- | --- |
| the replica pauses | 323, 330, 325, 309 | 318, 301, 317, 300, 328, 304 |
| the owner does | 366, 351 | 342, 350, 370 |
| the owner does, as the run's first fault | 923, 946 | 445, 429, 633 |

**So calm + 250 is missed: by up to 25 ms for a replica, and by 35 to 60 for an owner.** The pings and one round trip are 240 ms of it, and all syncs together under 30. The first fault came some 15 s after a burst of deploys, and its worst cases began recruiting 490 to 680 ms late, probably since the patience had grown.
Less patience would make more needless changes at the full size, where nearly all stalls are short. The grace [cannot be skipped](an-overdue-close-skips-the-grace.md). So we left this path as it is.
