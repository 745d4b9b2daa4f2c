# Waiting rows lie in runs

**Problem.** The first engine was right, and slower than Soufflé on the main job: 64.7 s against 58.4 s for
`missing` on 20 million scans. A quarter of the profile was in one loop over hash slots, and a fifth in the heap
of waiting rows. Nearly all of it was cache misses, each waiting for the one before.

Each line is one run under the profiler on a shared machine. The load rose from line to line, and Soufflé
went from 58 s to 80 s meanwhile, so the gains are understated.

| design, each on top of the last | `missing` | load on 32 cores |
| --- | --- | --- |
| a four-way heap that tells each row its place; a free list of rows | 70.9 s | 9 |
| read ahead in batches of 128; cancelled rows are swept, not taken out | 66.2 s | 26 |
| a heap of sorted runs of 64; rows allocated next to each other | 53.8 s | 29 |
| runs sorted only on demand; barcodes packed; no set of candidates | 32.9 s | 30 to 66 |

The first is kept as `alternatives/heap-with-places.patch`.

**What each does.**

- *Reading ahead.* Java has no prefetch, but a loop of loads that do not depend on each other overlaps its misses.
  A table of more than 16,384 rows first touches the slots and roots of a whole batch.
- *Sweeping.* A cancelled candidate leaves its indexes at once, and its heap when one row in eight is
  cancelled. That saves a word in each row, and a miss for each level of the heap.
- *Runs.* Rows come and go almost in time order. The heap holds runs of up to 64 that came together, at eight bytes
  a row. A run that is wholly due leaves without being sorted. Forgetting is thus constant time for each row in
  order, and logarithmic at worst.
- *Next-fit rows.* With a free list, consecutive facts ended up all over memory, and even the bitmaps missed.
- *No set of candidates.* Where a stage takes only facts, a fact that is closed over is turned away at the door. A
  candidate can then repeat only while its witnesses are still kept. A stage that receives tuples keeps the set,
  because a table's `complete` may be met later than its witnesses' `spent`.

**Wrong guesses.** I expected huge pages to remove most of the cost. With them the first design took 72.0 s (under
more load), and `reached` in the last 9.5 and 7.7 s, against 8.6 and 8.1 s without, side by side. Reading ahead alone
did little until the heap and the free list stopped scattering rows. Tenuring flags changed nothing.

**Rejected by reasoning.** A timing wheel refiles a whole coarse bucket at once, just before the answers that
the close releases; and with 600 sparse gates it has a bucket for each row.

**Not solved.** A sweep, the growth of a hash table and a collection of symbols each run to their end, whatever the
fuel. They are rare, and linear in the state. ([Solved later](nothing-takes-as-long-as-the-state.md).)
