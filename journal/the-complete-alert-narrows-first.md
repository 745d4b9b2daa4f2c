# The complete alert narrows its candidates before it does anything else

On 18 days of generated traffic over Christmas, with 3.09 million facts at six depots, `missing` gave 84,636 alerts for 1,213 parcels that had gone astray.
`examples/carrier/lost.dl` also knows of late scans, voids, bags in trailers and working days.

The plain way to write that begins with "a valid scan", a relation with a row for every scan, which the program must then keep for as long as its longest deadline.
So `lost.dl` begins with the plain rule, which the store sifts, and applies all else to its survivors. A void adds candidates by a second branch.

## Three orders

Each ran on that traffic eight times over, 21.5 million facts, with one tally node on loaded cores. These are single runs.

| after the plain rule | steps of work | most state | state at the end |
| --- | ---: | ---: | ---: |
| bags, the calendar, and a join with the next eight days' scans; deployed before the load | not read | 768 MB | 162 MB |
| the same, with that join ending at each deadline; backfilled, and stopped at about 80% | 230 million | 1,171 MB | |
| **the calendar, bags, and a search of the store in place; backfilled** | 117 million | 540 MB | 21 MB |

We expected the second to be smaller than the first, since its rows end sooner. But both put some twenty rows in the engine for each parcel that only waits over a weekend.
The third asks the calendar first, so few parcels get that far. Its price is eight days of scans in the shared store, where the others need under three.

A deadline from a table must be carried along as a column. Else a later negation knows only its bound, and the alert waits six days.

## Results

| | |
| --- | ---: |
| alerts | 1,071 |
| about a parcel that had gone astray | 1,037, or 96.8% |
| such parcels with no alert | 176 |
| of those, last seen within 36 hours of the end of the traffic | 146 |
| the others, all of which turned up again | 30 |

Every parcel that stayed lost, and was last seen before those 36 hours, got an alert. We looked at one of the 34 other alerts: that parcel lay in a depot for over 24 working hours.
This traffic has no late scans. The example's own tests have.

The backfill took 173 s, which is 124,000 facts a second, and 11 µs of the tally node's CPU for each. A tenth of the full size is 1,111 facts a second.
That has 72 times this traffic's density, so about 1.5 GB of state and 15 GB of files. Those two are estimates: it has not run at that density.

`why` for one parcel took 62 s while its probes read whole streams. As lookups they take 2 s, and 8 s the first time.

## At a tenth of the full size

One later run had 60 depots and 282 million facts of 4.6 days, under a manual clock, with no late scans and no faults. Its model-written driver is not in the repository.
The alert kept up, at 327 times real time or more, and 97.6% of its 62,413 answers were about parcels gone astray. But its progress stalled for up to 11 s at full hours, on which all deadlines fall.
Its state was 6.6 GiB and still rising, so our estimate was far too low.

## The shards keep 9.4 days of scans for it, not 14.4

The last negation searched from the parcel's own scan to its last deadline: eight days in containers, and six after that. It is now two, of which the first ends a day after the sighting. By the plan, the longest search is 9.4 days. [That also takes most of the work off the full hours.](bugs/n46-the-complete-alert-stalls-at-full-hours.md) A change still reads 14.4 days.

Those are the bounds that the rules state, for the longest holiday, and not the waits that are open. To follow those, each stage would have to tell the earlier ones the first time that any of its candidates can still read. That is not built.
