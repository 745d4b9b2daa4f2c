# A member that is back keeps its place from a slow spare

**Problem.** A slow machine [becomes its site's spare](the-two-quickest-machines-are-the-pair.md), so one site in seven has a slow spare at the full size. The nodes' logs of [the first run there](where-the-time-goes-at-the-full-size.md) give these medians, in ms. A change counts as slow if its copy took 90 ms and its reconciling 45.

| changes of the pair in 220 s | number | the spare adopts the log | the catalog | the new pair reconciles | undone within 5 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| quick | 294 | 17 | 82 | 31 | 7 |
| slow | 51 | 255 | 100 | 206 | 15 |

In 330 of those 345, the replaced member knew of the change within 300 ms. So nearly all stalls were short, and a site went through a slow disk several times for a member that was soon back.

## What was built

- **A member gives the spare up if its silent partner is heard before the fence,** and the spare is so much slower that it would be relieved again at once. The protocol already allowed that. A long stall costs no more than before.
- **A recruit syncs once.** It synced the last chunk, and then its standing, which had to queue behind that. That is why adopting took two syncs of 125 ms.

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

**Cost.** The session has ended by the time that the spare is given up, so the site's flows are opened again, as after a failover. The table does not include that round trip.
