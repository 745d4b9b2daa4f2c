# A later row supersedes an earlier one, and only the answer log remembers every answer

**Problem.** Of 27 natural freight programs, 13 had a table that was kept for ever. There were two causes.

1. Seven had an answer with no clock in it, such as `(parcel, depot, took)`. No close shows that such a row cannot be derived again, so the engine
   remembered it in order not to send it twice, at both twins and sometimes at the depot.
2. Six read a `.state`, or asked for the previous or the first scan. Any row might be the latest before some later read, so none was ever spent.

**Answers.** Every receiver can tell a repeat already: the answer log keeps each answer's name on disk. So a table that no step looks up holds only its
latest 65,536 rows (`Compaction.Recent`). Holding none was the simpler choice, but `out(d) :- scan{depot: d}` would then send an answer for every scan.

**States: the options** (reasoned).

1. Carry each live key forward once a day, in rules. Every row would have a lifetime, but after a close for ever the carrying would never end.
2. Read a state in one step, after its need. A read that finds its own key has a need for each key, so this would change labels.
3. Keep the plan as it is, and let a later insert or delete remove earlier inserts once every read before it is done.

**Chosen: 3** (`Compaction.Superseded`). `LatestRead` recognises the uses for which the latest row is as good as all before it. It goes by the form of the steps, so it also serves
`max u : { ..., u < t }` and `!{ ..., u < t }`. The waits come from the same analysis as all lifetimes. A dropped row is complete, so a repeat of it is turned away.

**The trap.** A read was two negations in a row: no later insert, and then no delete. A candidate that waited at the first could lose the delete that should refute it at the second.
`AnyInsertBefore` leaves only the second, with the needs of both. A candidate meets it at once, and never needs a delete that was there when it came.

**Measured** with one shard's engine, over 2 million scans of 300,000 parcels. These are the engine's own peak figures, in MB.

| program | before | after |
| --- | ---: | ---: |
| each parcel's latest status | 181.0 | 1.0 |
| moved while held by customs | 23.4 | 0.3 |
| parcels at a depot, counted each hour | 51.0 | 0.3 |
| each parcel's first scan | 53.1 | 15.2 |

The last keeps one row for each parcel, which its meaning needs. The first also fell from 11.0 to 5.6 s of CPU, in one run each on a busy machine.
