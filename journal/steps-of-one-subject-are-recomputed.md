# Recursions and streaming counts of one subject are recomputed from its rows

**Problem.** An arrangement spares a program its copy of the facts only where a rule searches the facts themselves. A recursion searches what it has derived, and a count
that streams keeps its members as a set. So `reached`, `long_haul` and `handled_too_often` each kept 12% to 65% of an arrangement's memory for themselves, and each had to
work through all of its look-back before it was live. The benchmark has fifteen such programs. By extrapolation they needed some 25 GB on each twin.

All three have one thing in common: whatever they derive follows from the few rows of a single parcel, and the arrangement has those rows linked together.

**Options.** They were reasoned about, and only the last was built.

1. *An operator for each:* a streaming count over the links, and a closure. Each would be a second engine, and the next shape would fall off both.
2. *Share equal subplans.* That divides the cost by the number of copies, but only of exact copies, and the history is still evaluated once.
3. *Run the ordinary engine on one subject at a time,* and throw its state away.

**How it works.** `ArrangeKeyedSteps` finds the tables of a stage that joins and ranks derive from one subject of one stream. They go to a second engine, the `KeyCache`, which gets no cuts.
When a row comes, the cache loads the earlier rows of its subject and sends nothing, then takes the row and sends what is new. What it sends goes to the program's own engine, which does the rest of the stage.

- **Each tuple is sent with the last row that it needs,** by position. So rows from before a program's start need no evaluation at all, unless their subject already has a later row. A bit for each key says so.
- **A row must now live as long as any derivation that uses it,** and not only until the step that reads it is done. `DerivationSpan` gets that from the analysis of needs, by tracing a row's clock through a copy of the rules.
  For `long_haul` it finds 24 hours. Where it finds no bound and the ordinary plan could forget, the ordinary plan stays.
- **A hot key** stays in the cache until as many new rows have come as it took to load, so its cost is linear.
- **A count of at least n** does not load a subject that has fewer rows.

**Measured** with `SharingCosts examples/northgate 'long_haul|handled_too_often|northgate_reached.dl' 3 3000000 60 start`, alternately, three runs each, in CPU time on a busy machine.
It drew `reached` and two copies of `handled_too_often`, which gave no answers at that size. We have no such figure for `long_haul`.

| | before (cdbef6c1) | after (fdd13b78) |
| --- | ---: | ---: |
| `handled_too_often`, ns a fact; own memory | 556, 640, 626; 20 MiB | 27, 33, 32; none |
| `reached`, ns a fact; own memory | 269, 322, 302; 188 MiB | **611, 748, 688**; 0.4 MiB |
| the history of all three, ns a fact, with the arrangements | 351, 326, 337 | 118, 119, 115 |
| memory of all three, with the arrangements | 228 MiB | 82 MiB |

**`reached` takes more than twice the CPU once it is live,** since each new dispatch derives its parcel's closure again. That is under 1% of a thread at the full size, and we took it for the memory.

**What it does not cover.** Steps that read two streams or a static relation stay in the program's engine, and so does everything with a negation, such as a `.state` of each parcel.
