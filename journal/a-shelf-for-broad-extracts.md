Replaced by [Programs search shared arrangements in place, and batch operators only sift](programs-search-arrangements-in-place.md).

# A shelf for broad extracts

**The problem.** An extract crosses the wire once, but every program that reads it still pays for each tuple.
"Missing on route R" has few candidates, and all scans as witnesses. With plain fan-out, 100 programs of such
shapes took 0.31 of a core at 11,112 facts a second.

**The choice: a semi-join in front of the engine.** A broad extract is kept once, on a `Shelf`. A program is handed a row only
if it has shown `Interest` in the row's key, and is handed the shelf's rows when a key is new to it.

- `FindFilter` says when that is safe. Each use of the table needs an anchor, whose values can be followed back to
  received tuples. So a key is known when a tuple arrives, and nothing has to be asked of a running engine.
- Which tables to filter is decided by the rates that the twin counts, and may change at any time. We thought of
  judging by the constants in a rule, but `status: "depart"` is a constant and narrows little.
- Interest is one word for a key and a program. A `Sweep` over the engine's rows renews it, paid for by the tuples since
  the last. The same sweep rebuilds it after a restart. Time bounds would have needed an analysis of every derived table.
- A row leaves the shelf when it is spent under every reader's own cut. Its memory is charged to the readers that hold it longest.

## Measured
`SharingCosts` runs one twin's thread on the benchmark's traffic: one shard, 600 depots, event time 1,800 times the clock.
It counts CPU time from decoding to answers, and no flows, outboxes or checkpoints. One run each, on a shared machine with a
load of 35 to 70 on 32 cores. "Five shapes" are `missing_on_route`, `missing_from_depot`, `not_received`, `downstream` and `moved_while_held`.

| programs | facts a second | plain fan-out | with shelves |
| --- | --- | --- | --- |
| 100 of five shapes | 11,112 | 0.313 cores | 0.014 cores, and as many answers |
| 1,000 of five shapes | 11,112 | not run | 0.055 cores, 16 MiB |
| 1,000 of five shapes | 55,560 | not run | 0.284 cores, 88 MiB |
| 3,000 of all 49 shapes | 11,112 | not run | 0.204 cores, 135 MiB |
| 3,000 of all 49 shapes | 55,560 | not run | 0.965 cores, 692 MiB, of which 0.40 for the sieves of `losses_by_period` |

The rows for 3,000 leave out what depots' stateful parts would send.

## Two shapes that it first failed on
The 3,000 took 0.551 cores and 617 MiB at first. The answers were as many before and after.

- `missing_unless_contained` (31 programs, 0.30 cores, 390 MiB). Each derived `inside` for every parcel, since in the recursion
  `inside` has no anchor but itself. But a row of it keeps its parent's item and first time, so the closure of an item can be
  derived when the item is first wanted, if the links are kept as long. That is `Lineage`. We set aside magic sets in the planner:
  the demand would have had to travel, and would have changed needs.
- `bag_mates` (46 programs, 121 MiB). The planner put `q != "P1"` in the extract, so each program had nearly all of `packed` to itself.
  Such a test now waits for the twin if its column travels anyway. For the same reason `SendOnce` splits a stream only on `!=`.

## What we got wrong
`SharingProperties` runs programs with and without sharing, under lagging depots, late joiners, repeats and crashes, and compares answers at equal cuts.

- We foresaw that an engine takes a late row for a repeat, and made a filtered table complete only once it is spent.
- We did not foresee that a candidate which comes when its need is met is decided at once, before its rows have come from the shelf.
  The eighth trial gave a wrong count. Now the engine is paused from a new key until all is handed over.
- By reading: a rival cut could get its turn in such a pause, and find ready candidates that it did not cover.

## What is left
- A broad table is not filtered if it is sent on, counted by rank, or copied to another table before it meets an anchor.
- A key is one column, the leftmost that will do. Waits on named depots are taken as waits on all, so one silent depot holds a shelf.
- A recursion with no time bound keeps its shelf for ever, though only once. A shelf can go to disk; interest stays on the heap.
- An engine of more than 32 MiB keeps the filter that it has, since it waits while it is swept.
