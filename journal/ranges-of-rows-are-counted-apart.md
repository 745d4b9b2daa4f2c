# Ranges of rows are counted apart, in batches, on all workers

**Problem.** The last program of a mass backfill was a count of different parcels by depot, status and day. `WindowCounter` took one row at a time, waited for each cache miss along its key's links, and could use only one core.

**Decision.** Whether a row gives a new member depends only on the rows before it. So the work has two parts.

1. A `RangeCount` takes the rest of one segment. `RepeatSearch` walks the links of 256 rows together, and the new rows are added up by window and group. That changes nothing shared, so idle workers do it ahead of the program, in the phase that already sifts ahead.
2. The counter takes those shares in order, under its lock. Only there does it ask an engine for labels, or list the members of a crowded key.

The walk of one row at a time is deleted. A row whose arithmetic fails, or that equals an earlier one in all but the engine's inputs, is decided by listing, as crowded keys are.

**Measured** on 8.5 million generated scans of 50 hours at 600 depots, in mapped files, by a model-written driver that is not in the repository. It calls the engine as a twin does: 6 ms of help, then a turn of 3 ms. Other work shared the eight cores. Old and new gave the same answers.

| ns of CPU a row, in the last two of three rounds | before | in batches | of that, on the program's own thread with 8 workers |
| --- | ---: | ---: | ---: |
| parcels by depot, status and day | 367, 365 | 291, 232 | 34 |
| by route and hour | 308, 135 | 101, 111 | 31 |
| by region, status and 8 h | 423, 245 | 232, 142 | 41 |

The first took 3.1 to 4.3 s before, and 0.7 to 2.1 s with eight workers, by how busy the machine was. Two fifths of what is left are reads of earlier rows, each of which checks its line's checksum.

**What we tried.** Shares in a paged `WordTable` took 24% of the time, so they are in a plain hash map, of at most 8,192 for a range.
Ranges of a few thousand rows would hardly add anything up, with 3,000 groups, and would leave the counter as the bottleneck. That one was reasoned, not built.

**A trap.** A row that was counted ahead may repeat one that `FutureRows` then moves, so that each passes for the other's repeat. So the ranges ahead are dropped whenever the arrangement's tail moves. A mutant guards that.

**Cost.** The helpers' work is not charged to the program, as with sifting ahead. A range takes up to about 1 MB, and only the first counts as the program's state.
