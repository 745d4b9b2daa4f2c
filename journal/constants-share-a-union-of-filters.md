# Programs that differ in constants share one arrangement, a union of their filters

## The problem
An arrangement held the rows that met one list of constants, with fixed columns. Any program that needed something else ordered a new one from the depots.

- 3,000 narrow programs made 768 arrangements. Where dozens matched a fact, its row was sent and kept dozens of times.
- In the benchmark's burst of 3,000 deploys, one node ordered 103 arrangements and retired 81. For each of the hub's facts 182 bytes left it, where one row for each twin is 44.
- When a program was removed, its columns kept leaving the depots for as long as its arrangement had any reader.

One pass over a log is not what is slow. `FeedCost` gives 0.85 to 1.3 µs a fact for the rows of `missing`, before and after this work. The cost was the number of passes.

## Options
| | verdict |
| --- | --- |
| Store every public column of every row | Breaks I1. |
| Widen in place, and send only what is lacking | Not built, for the two reasons below. |
| Let a new union take its elders' filters along from the depots | Not built. It keeps the count logarithmic, but sends each row that many times, and cannot work once facts have expired. |
| **Gather before ordering, and merge from the twin's own rows** | Chosen. |

Widening in place needs a name for each row, and we first took its place in the log for one. It is none: a fact that outlives an expiry is carried to a new place, and a restarted twin is sent the rows beyond its last seal again.
A hash of the whole fact would make the wire depend on private values. Second, rows leave an arrangement in the order in which they came. Thirty days of one filter, appended behind live rows, would all stay until the backfill had ended.
In an arrangement of its own, that backfill needs the room of one window.

## How it works
- **An arrangement may grow until a depot has been asked for it, and only shrinks afterwards** (`Supply`). That one rule gives coverage by filter and column, with no further record: it has all of its supply, as far as it has each log.
- Each filter has its own `since`. A depot tests a fact with one look-up for each set of tested columns (`RowMatcher`), and drops the filters about other depots first.
- `Gathering` holds a new arrangement back while a burst still adds to it, for no longer than its pass would take.
- `Rewrites` merges unions of about one size by a local copy, which has as much of each log as its hindmost source. The same copy purges what nobody reads, and separates readers whose windows differ greatly.
- A backfill pauses while a successor is on its way to all its readers. It goes on when that stands still, since a silent depot can keep readers from moving.

## What went wrong on the way
These are single runs of the benchmark's burst on a crowded machine, with 3.6 to 5.4 million facts.

- **A wait of one pass was too short on small logs.** The burst took 131 s and a pass about one, so the departures were sent six times as look-backs crept from 23 to 34 hours. The wait now doubles with each backfill that a burst has caused for the same stream.
- **Programs that need no history did not wait,** so that they are live at once. While the whole stream was backfilling, each then made an arrangement: over 20 of 52. In a burst of more than 100 tables they now wait too.
- **Suspending one reader of a union frees nothing** until the union is rewritten. So a purge begins at once when the disk is short, and may take half of what is free.
- **With 60 depots and 100 million facts, a node ordered 85 arrangements and retired 10.** Retirements came at two moments, four minutes apart, and readers could not move while a checkpoint was under way. We infer that one took that long.
  Readers of an arrangement that gathering had replaced were so never fed. They now move during a checkpoint, if the new arrangement has what they needed when it began. That run was not repeated.
  In it deploys also came too slowly to count as a crowd, so a stream with six arrangements now gives a table any that is backfilling.
- **A union took the columns of all its filters, which broke I1.** The promise check saw a candidate's column leave with all 907 witnesses. Filters now share a union only if they read the same columns, and add none to a whole arrangement.
- An amendment named all the filters of a union whenever it gained a reader. It now names those that come and go.

## What is left
A new column, flag or longer look-back still has the look-back's rows sent again, once. For a longer look-back alone, the depots could stop where the elder arrangement begins, and a local copy could do the rest.
