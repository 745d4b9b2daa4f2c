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
