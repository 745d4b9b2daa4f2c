# The two quickest machines of a site are its pair

**Problem.** An alert waits for the slowest commit of 600 sites. A member gave way only when its syncs took 1.5 s, so one mediocre disk or starved process set the fleet's wait, with a healthy spare beside it.
And once commits took over 200 ms, `Closer` took that time off the clock, rounded down, and slept until the next second. So 200 ms of slowness cost a whole second more.

## What was built
The protocol is unchanged: the model already lets a member recruit the spare at any moment.

- `SpeedMeter` takes each second's mean sync time and timer lateness, from the syncs and timers that a node has anyway. A late timer is followed by more, until a second is calm.
- Beats carry the figures. Members that are in step send each other none, unless the sum is over 8 ms. So a healthy site sends no further message.
- A member replaces its partner, between two closes, if each of that one's last three seconds was three times and 25 ms above what it and the spare usually take.
- `Closer` allows only for what a commit takes beyond 200 ms, and looks again after 40 ms if that has held a close back. This also helps sites of two.

| rule | else |
| --- | --- |
| The least of three seconds counts for the partner, and the median for the others | a pause, or a stall of 1.7 s, moves the pair |
| A relieved member that is quick as a spare keeps its figure as a member, for a minute and twice as long each time | a site whose owner is slowed by its work swaps every 4 s for ever |
| It drops that figure once it has been slow as a spare too | a machine that was slow and is mended cannot relieve the next slow one |
| A second in which the log grew by 1 MiB does not count, nor do a process's first 5 s | a load of history, or the compiler's warm-up, moves the pair |

| option | why not |
| --- | --- |
| Lower the limit of 1.5 s | No one limit fits both flash and spinning disks, and three equally slow machines would all be unfit |
| A site-wide pause between swaps, which doubles | It also delays the swap that is needed, when a second machine turns slow |
| Let the partner time the round trips | Nobody times the spare, and the line between the members would count against one of them |
| Make a slow machine a `trouble` of its depot | With one machine in twenty slow, `status` would never pass, though no alert waits |

**A wrong guess.** We took a second with no sync for a quick one. A change of the pair leaves just such a second, so the new spare looked well for three. One empty second now repeats the last.

**Cost.** A swap is a failover: it ends the site's flows, and a backfill that is under way reads on from where it was.

## Measured
Waits are from a close's due time to its `progress`, in ms. A busy machine ran each once, with 40 ms each way and each fault lasting 12 s. No scan was refused with the change.

```sh
lab/bench/waits_under_faults.py slow50-owner,slow1000-owner,slow200-replica,starve-owner --seed 7 --depots 2 \
  --hub-share 0.5 --rate 200 --office --line-delay 40-40 --programs missing --analysts 0 --history 1 --warmup 3 --seconds 95
```

| fault | before: median and worst after 5 s | after: the same | after: worst of the first 5 s |
| --- | ---: | ---: | ---: |
| none | 72, 97 | 53, 68 | |
| the owner's syncs take 50 ms more | 111, 117 | 52, 60 | 101 |
| 1 s more | 4,104, 6,104 | 52, 55 | 2,007 |
| the replica's take 200 ms more | 1,258, 1,262 | 51, 53 | 291 |
| the owner runs for a tenth of the time | 95, 151 | 52, 58 | 97 |

The machine was busier in the first column, which shows in its calm wait.

On quiet cores, `bench --real --depots 4 --depots-named 600 --programs missing --analysts 200 --history 0 --rate 200 --hub-share 0.7 --seconds 46` ran three times each, in turn, with new seeds. One owner's syncs take 50 to 200 ms more. All checked answers were right.

| close to progress, ms | median | worst |
| --- | --- | --- |
| 7d3e0ee92 | 230, 212, 200 | 1,232, 354, 389 |
| with this, and the trial of [any two disks](a-commit-keeps-needing-both-members.md) | 49, 52, 45 | 72, 67, 60 |

The same runs had fleets with this change alone, and with the faults above under 200 programs. Our script printed too much, and their figures were lost. The trial's entry shows that it moves the median by under 4 ms.

`Closer`'s part alone is shown only in virtual time: at a site of two whose replica's syncs take 210 or 240 ms, every close now waits under 1 s, where the worst took longer.

**What is left.** The slow machine is the spare, so the next failover at that site goes through its disk several times. One such pause, we believe, cost 1,069 ms.
