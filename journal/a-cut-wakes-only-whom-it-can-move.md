# A cut wakes only whom it can move

## The problem
A twin showed every cut to every engine, and wrote a line for every program into each report. With
3,000 programs that was [nearly all of its time](what-unshared-programs-cost.md), so cuts were spaced by
1 ms for each 50 programs, and `missing` waited for that. At 600 depots there was more, found by reading:
each program that was behind at some depot got a cut of its own, each saved engine wrote the roster three
times and read it back as three hash maps, and an idle engine kept a cut of 19 KB alive.

## What we did
- **An engine at rest says what it waits for** (`Due`): for each stream the earliest close of every depot
  and of any, and the next tick. `Sleepers` sorts programs by those few times, and `Engine.awaits` has the
  last word where depots are named. A program that awaits nothing of a cut counts as having finished it.
  This needs no new argument: a busy engine has always skipped cuts.
- **Statements are a usual value with exceptions** (`Mostly`). `Finished` has one usual cut for each stage, and
  `Report` one time for each group of programs that read the same streams.
- **Programs at the same closes share a cut** (`DepotCuts`), so a depot that is away costs one more.
- **A turn is short, and there is a slow lane** (`Lanes`), for programs that have worked long without a rest.
- **Plans are compiled on a thread of their own** before the twins hear of a program.
- **A checkpoint saves many programs in a step, and goes on when one is removed.** It used to save one
  each millisecond, for 400 ms of a second, and start again if one had gone. By arithmetic, 3,000 took at
  least 7.5 s and one goes every 6 s, so it would seldom have ended. Its search for those was 23% of the profile.

## Options that we only reasoned about
- *An index by exact gate* (stream and depots) wakes nobody in vain. But an engine with a candidate at each
  of 600 depots would file 600 entries whenever it came to rest.
- *Naming the programs of a statement by the catalog's version* costs no bytes. But a twin that is cut off
  from the catalog could then use no statement of its neighbours, though it has all that it needs. So a
  statement lists its programs (I3), as runs, encoded once; the receiver compares the bytes with the last ones.
- *One usual cut for each shape of plan* would keep a stage from waiting for earlier stages that do not feed
  it. We let it wait for all earlier ones: that is a wait for work, never for a depot.

## The measurement
A driver, `tallymark crowd`, which [we have since removed](an-overloaded-twin-slows-the-pack.md#a-halt-that-was-the-drivers-fault), runs two real tally nodes with two shards on each. One process stands in for 600
depots: it speaks the real flows, closes all of them within 50 ms of each second, and sends `missing` the tuples of
11,112 facts a second. Each other program has a subscriber and sees one parcel in 300. No answer is checked.

One run each, on a shared machine with a load of 35 to 80 on 32 cores, so the waits say little. The wait is from the last seal.

| | cores of one node | wait of `missing`: p50, p99 | a new program has progress after |
| --- | --- | --- | --- |
| 30 programs | 0.20 | 23, 70 ms | 259 to 311 ms |
| 3,000, before the answers were written behind | 0.38 | 55, 112 ms | 324 to 540 ms |

Deploying 3,000, eight at a time, took 165 s before this work, with a p99 wait of 925 ms meanwhile; and 62 to 78 s after it, with 140 to 149 ms.
[We found later](an-overloaded-twin-slows-the-pack.md#deploying) what bounds that rate. All of the catalog's messages pass through the stand-ins' thread.
The programs see few facts here, so this measures what a program costs by being there, and not its tuples.

## Wrong guesses
- We took the 921 MiB of 3,000 programs for static relations, indexed once for each engine. The live heap
  with 3,000 programs and their subscribers is 148 MB, or under 50 KB each; the rest is the collector's room. So statics are
  still indexed by each engine that reads them, which will matter when one has many thousands of rows.
- The first stand-ins kept no log, so twins that reopened a flow lost different tuples. Both nodes halted within
  seconds on "no answer comes after the progress that covers it", as they should. Nor may a tuple come by way of any depot:
  a twin drops it as a repeat if its own depot has closed by then.
- An engine kept up to 2,048 empty gates. With needs that name the owner that is 600 for each, and 1,000 programs had a million. It now keeps 32.

## What is wrong with this load
Since twins have sieves, three runs of three with 3,000 of the analysts' programs ended with a node halting on that same check. The last
named a count over a sieved negation. A sieve takes the tuples of all its members, and each twin chooses the members by cost. That is right
when programs with equal extracts are owed equal tuples, and the stand-ins give each its own sample. [Experiments](an-overloaded-twin-slows-the-pack.md#a-halt-that-was-the-drivers-fault) bear that out. Runs with `--echo`, and with 30 and 300 programs, ended well.
