# The threads of lower lanes have a higher nice value, which the JVM sets

## The problem
Lanes have their own threads, but the operating system treated them alike. On machines that backfills had filled, `missing` waited 3.2 s.

## How to set it
- **Call `nice` through the foreign function interface.** In a small JVM, the first such call took 66 ms and 12 MB. A fleet has 1,200 depot processes.
- **Have the JVM map `Thread.setPriority` to nice values**, with `-XX:ThreadPriorityPolicy=1`. It costs nothing, and was chosen. The JVM warns that raising a priority
  takes a privilege. We raise none, and turn its warnings off so that the log stays JSON.

## Sessions
`up` gives each process a session, and Linux shares the CPU between sessions first. We expected that to make nice values useless, and were wrong:
a session's share goes mostly to the core on which its heaviest thread runs. In a trial, 26 processes on 6 cores each had a spinning thread, and one that woke for 2 ms of work.

| nice value of the spinning threads | 0 | 5 | 10 | 19 |
| --- | --- | --- | --- | --- |
| delay with a session each, p50 / p99 ms | 12 / 36 | 6 / 16 | 4 / 16 | 4 / 10 |
| delay with one session for all | 8 / 24 | 4 / 17 | 4 / 10 | 0 / 8 |

So the sessions stay. The normal lane has 5, which brings most of the gain and still leaves it a third of a share beside other software. The background lane has 15.

## Measured
Six depots and four tally nodes ran on two cores, with `missing` and 100 broad programs at 12,000 facts a second, which the normal lane cannot keep up with.
The benchmark itself had other cores. Other work ran on all of them. Three runs of 15 s each, in turn, with every answer right:

| ms | equal priorities | with nice values |
| --- | --- | --- |
| `missing`, p50 | 175, 159, 124 | 124, 91, 121 |
| `missing`, p99 | 838, 282, 395 | 328, 261, 265 |
| ack, p99 | 424, 237, 81 | 64, 103, 60 |
| the normal lane, from close to progress, p50 | 9,600, 5,900, 5,300 | 11,500, 15,300, 15,200 |

The gain is modest and the ranges overlap. An overloaded normal lane pays for it. Four earlier pairs of runs, with the benchmark on the fleet's own cores, showed no clear difference.

## Not done
A backfill has the priority of its lane. It shares the lane's thread, and a thread cannot lower its nice value again without a privilege.
