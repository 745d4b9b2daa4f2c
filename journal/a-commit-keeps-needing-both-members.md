# A commit keeps needing both members, and not the owner and either other

**Problem.** With [the two quickest machines as the pair](the-two-quickest-machines-are-the-pair.md), a commit still waits for the replica's short stalls and for its failover. The spare could take every entry too, and count in its place.

**The trial** is [a patch](alternatives/commit-on-any-two-disks.patch) on 2e054602a. The owner sends each entry to the spare as well, and commits what it and either other have synced. It replaces a silent replica only between two closes.
It has the path of a commit and no more, so it shows the most that could be gained and the least that it would cost. **It can lose acknowledged facts,** since it lacks four rules that a model of this design needs:

- A restarted owner weighs the spare's log too.
- A surviving replica takes the spare's longer log.
- It recruits no spare that has restarted since it last followed.
- All three copies are checked for a fork.

The ledger would have to accept either follower as well. We built none of that, since the design lost without it.

## Measured
Two fleets ran side by side with the same seed, three times, on a busy machine: `bench --real --depots 4 --depots-named 600 --programs missing --analysts 40 --history 0 --rate 200 --hub-share 0.7 --seconds 46`. All checked answers were right.

| in each run | both members | any two |
| --- | --- | --- |
| close to progress, median, ms | 49.2, 61.5, 59.9 | 50.5, 60.2, 56.2 |
| the worst | 85, 1,069, 113 | 78, 1,059, 119 |
| a site's close is committed, median, ms | 7.5, 7.6, 8.8 | 7.3, 8.6, 7.7 |
| p99 | 19.6, 21.6, 23.5 | 20.4, 26.5, 28.1 |
| the sites' messages a second | 140, 141, 152 | 161, 147, 164 |
| their cores | 0.16, 0.18, 0.14 | 0.19, 0.17, 0.15 |

With the replica paused or killed 50 ms before a close, that close waited 342 and 345 ms with both members. With any two, no close waited over 87. A killed owner cost 396 and 367. Those are single runs, at 40 ms each way.

On quiet cores the trial's closes were synced by the owner after 4.5 to 5.0 ms, and committed after 5.5 to 5.9. Healthy pairs took 5.0 to 6.0 to commit. So the replica adds about 1 ms, and that is all that a calm site could gain.

## Why the pair stays
- The calm wait is the same within the noise, since the owner's own sync must count in either design.
- The trial hides a lost replica, but not a lost owner, which costs more and is as likely. So it halves the number of delayed closes, and leaves the worst wait.
- Every call would wake a third machine and sync its disk. The sites sent 4 to 15% more messages here, where each takes only a call or two a second.
- After a power cut a site might need all three machines, where it now needs two.

These fleets had four sites on one disk. The slowest of 600 real disks has a longer tail, which any two would shorten. Try it again if replicas' stalls of under 3 s turn out to set the p99 there.
