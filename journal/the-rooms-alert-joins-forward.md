# The room's alert joins forward, and its deadlines keep the scan's time of day

[`lost.dl`](the-complete-alert-narrows-first.md) showed no customer, and its calendar did not fit 600 depots. The shards kept 9.4 days of scans for it, and [an eighth of its work fell on full hours](bugs/n46-the-complete-alert-stalls-at-full-hours.md).
`examples/carrier/room/alert.dl` takes its place where there is an office.

## Scans are kept for 34 hours

A negation searches the shared rows when its wait ends, so they must be there for its longest wait. A join that begins from the few waiting parcels catches each later scan as it comes, and then the scan can go.
So every search beyond the first day is a join, whose result a negation reads. The 34 hours are the day, four hours for voids and six for late scans.
Containers' scans are a stream of their own, since they are searched a week back. Bookings are kept for 14 days.

## The calendar

| option | why not, or why |
| --- | --- |
| a deadline for each depot and hour | 5.3 million rows a year, and all deadlines fall on full hours |
| closed spells for each depot | a search goes by the key's first symbol, so each read walks a depot's year. A scan inside a spell is due when it ends, with all others |
| **days allowed, for each depot and local date** | one row a read, and 219,000 a year. A deadline is whole days after its scan, so nothing gathers at any hour |

A deadline depends on the calendar, which must be read as of that deadline. The first reading is a day after the scan. Only a parcel that is still unseen when that deadline comes, and whose row has grown by then, is tried on each further day.

## What the compiler could not take

These are its steps for four shards. A draft may take 30 million.

| rules | steps |
| --- | ---: |
| a recursion from each deadline to the next | 827 million |
| no recursion, and `x = t + 1d * min(6, max(1, n))` | 736 million |
| that inside an `if`, with divisions to get the days back | 167 million |
| `span(n, n * 1d) :- n = range(1, 7)`, and `x = t + w` | 101 million |
| **`span` as six facts** | 3.8 million |

We first blamed the recursion, and then the rules of time zones. It was the arithmetic: the analysis solves `x = t + n * 1d` for each variable, and carries every such bound into every later need. That is a known issue.

`cases.dl` was refused as `early-change`, since its state has times among its columns, and a need was bounded by one of those. That check now asks what the rules prove.

## Its cost beside `missing`

Each ran alone, three times in turn, on 32 cores with a load of over 100 from other work. So the times are rough, and the bytes are not.

```sh
bin/tallymark bench --seed 11 --depots 4 --shards 2 --office --programs alert --analysts 0 --warmup 10 --seconds 20    # and 12, 13
```

| | `missing` | `alert` |
| --- | --- | --- |
| facts of 50 hours, in millions | 13.7, 12.9, 13.5 | 15.4, 14.5, 15.0 |
| a twin's CPU for each stored fact until live, in µs | 1.60, 1.05, 1.52 | 4.23, 4.68, 3.96 |
| bytes off the hub for each | 13 | 27 |
| from its deployment to live, in s | 13, 7, 14 | 46, 68, 47 |
| a tally node's disk, in MiB | 174, 159, 158 | 517, 434, 483 |
| its heap, in MiB | 49, 47, 49 | 296, 276, 323 |
| both tally nodes' cores, once live | 0.19, 0.18, 0.22 | 0.31, 0.22, 0.26 |

So it costs about three times as much. It reads all 50 hours, where `missing` reads 24. Its state had not levelled off by then, since bookings stay for 14 days.
One run of both together, with six depots and 330 s, gave waits of 55 ms at the median and 130 at p99 for `alert`, in the normal lane, and 36 and 261 for `missing`. All checked answers were right in every run.
No run crossed a full hour. That no work gathers there follows from the rules, and was not measured.

A replacement of the alert, or a new table of zones, took about 30 s on that busy machine. We did not look for where that time goes.

## `why` does not yet work for it

For a parcel with no alert it is refused as `too-large`, also with every column given. Raising the probes' budget from 90 to 240 million steps changed nothing but the time, from 9 s to 23, so we left it.
For an alert it took 36 s, and ended with "the rest could not be found". We have not found which probe is at fault.

## Checked by

`bin/long-checks room` plays 21 days at four depots, with 225,243 uploads, of which 776 came too late. With seed 1, 44 nodes were killed, and one line was cut for three of the carrier's hours.
All 7,802 alerts and 15,604 changes of cases were those of a model-written Python model, in PostgreSQL and at each tally node. Seed 2 held too, with 42 kills, and showed all 18 alerts that the cut held back in `alert_held`. Half of the alerts are of the parcels that are under way when the traffic ends.
