# Programs search shared arrangements in place, and batch operators only sift

**Problem.** A program's engine kept its own copy of every tuple that it could still meet. With real windows that is facts times
programs: about 318 GB for the benchmark's 3,000 programs, by extrapolation. The sieve avoided the copy for one shape of rule and the shelf for
a second. A rule that was written a little differently fell off both. On the real-time benchmark the old code finished `missing` at
12 depots, and made no headway in 13 minutes at 60.

**What is kept.** An `Arrangement` has the rows of one stream, for one key, once for all the programs of a twin. Rows lie in order of arrival and
link back to their key's previous row. Full segments are packed to the bytes that their values need. A key with 128 rows gets an index by time.
`ArrangeInputs` decides what a plan reads that way. Its result is still an ordinary plan, so the oracle's trials run it unchanged.

**How programs read it: three options.** They were reasoned about, and only the third was built.

1. *Hand over by key*, as the shelf did: when a candidate survives, copy its key's rows into the engine. The engine needs no change. But it
   needs a second account of which keys it holds and for how long, and a hot key is copied once for each program.
2. *Exact operators* that decide answers themselves. That is the fastest, but it is a second engine, with its own needs, evidence, undefined
   results and recovery. Every rule that it did not cover would be a cliff again.
3. *Search in place, and sift conservatively.* The ordinary engine probes the arrangement wherever it would have probed its own table
   (`InPlaceProbe`). Filters, semi-joins and anti-joins run in front of it, 256 rows at a time, and discard only rows from which nothing can follow.
   What they cannot evaluate they leave out.

**Chosen: 3.** A mistake in choosing operators can cost time, but the engine still decides every answer under its own need. A program holds
positions and no rows. Its cursors are never saved, since they follow from the arrangement and the cut under which the engine has settled.

**When is a candidate sifted?** As late as possible, because by then nearly all have met a witness. Our first design has the cursor trail the *most advanced*
depot. For a need on every depot we trail the *slowest*: nothing can be decided sooner, and while one depot is silent the
candidates stay in the arrangement and do not pile up in each engine. Only where each row names the depot that it waits for does the most advanced one set the pace.
That first version was wrong for a depot that has closed ahead, which made every row due at once. Such a depot now has a second cursor for its own rows.

**Counts.** A count of distinct parcels for each route and hour used to send every scan to its group's shard, which kept a set.
Now each shard counts its own parcels from the arrangement (`WindowCounter`): a row counts if no earlier row of its key is in the same group and window.
Only the counts change keys. It applies where the count waits for every depot, so that no label changes.

**Measured.** These are one twin's thread at a70fe1ef, as the median and range of three runs. [the figures of that time](figures-of-the-single-threaded-twin.md#a-full-window) has the commands and limits.

- With 100 million facts in the window, `missing` costs 453 ns a fact (405–477) and 1,803 MiB. With a tenth of the facts on one parcel it costs 520 ns (487–578).
- A further broad program costs 74 ns a fact (73–74) at the median of 20 shapes, against a target of 100. Sixteen shapes keep at most 0.2% of the arrangements' memory.
  `late_by_region` keeps 1.4%. `handled_too_often`, `skipped_step` and `long_haul` keep 12% to 65% and cost 650 to 3,500 ns, in a window of 30 million.
- Of twenty variants of `missing`, 17 are within twice its own cost, and 18 when the shared cost is counted. `missing_unless_held_first` costs 2.4 times as much.
  `missing_by_deadline` and `missing_bound_by_route` cost 22 times as much, in a window of 40 million. So some cliffs remained. These two were [taken up later](a-candidate-is-sifted-by-its-own-deadline.md).

| about 10 million facts in the window | the sieve and shelf (8e78b66), ns a fact | MiB | arrangements, ns a fact | MiB |
| --- | ---: | ---: | ---: | ---: |
| `missing` alone | 570 (566–574) | 80 | 316 (307–321) | 174 |
| ten copies with different bounds | 758 (739–758) | 80 | 837 (833–838) | 174 |
| twelve broad programs | 1,374 (1,296–1,436) | 40 | 817 (816–828) | 146 |

**The sieve is better at what it was built for.** It held 1.5 million pending rows where the arrangement holds all 7.1 million scans, and a further copy cost it
about 20 ns a fact against 58 now. We pay that for rules that the sieve could not run.

**What went wrong.**

- We saved the rows at the start of a checkpoint and the programs after. An engine could then be restored with a cut ahead of its rows, and take
  their absence for a fact. The rows are now saved last.
- The existing fault tests failed in three ways that we had not foreseen: long keys did not spill, fast depots filled memory while a slow one pinned
  the window, and a refusal for expired facts suspended every reader. We fixed the system in each case.
- One scan with a clock far in the future pinned the oldest segment for ever, and with it everything after. That suspended `missing`.
- Sparing a new join the rows from before its `start` made those optional answers depend on timing, and a check in the answer log then halted every tally node.
- Moving `missing` to arrangements silently took the path of extracts out of five scripted fault tests. Only the mutants showed that. They now run both ways.

The sieve and the shelf are in [alternatives/sieve-and-shelf.patch](alternatives/sieve-and-shelf.patch).
