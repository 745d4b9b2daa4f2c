# An author's costliest extracts leave the pack, and are not suspended

**The problem.** A shared extract may cost 500 steps a fact, but nothing bounded their sum. One analyst deployed 20 programs of 450 rules such as
`o(p) :- scan{parcel: p, at: t}, (t * K) % 1000003 < 0`. No constant guards such a rule, and it derives nothing, so no twin's quota saw it.
At 2,000 facts a second the depot's thread could not keep up, and the pack moves as one. So the `progress` of another author's `missing`,
which has no extract at all, was 27 s old after 25 s of traffic. It is 2 s old when all is well.

**The options.**

1. *Charge the work to each reader's quota.* That was the plan, and it would have changed nothing: a fact earns a program 50,000 steps, which is more than 450 such rules take.
   A lower quota does not help either, since the same rules can be spread over a thousand programs.
2. *Suspend the programs of an author who is over a sum.* It is the least code. But 3,000 analysts may share one token, and a history that is being loaded overloads any lane.
   Honest programs would be lost for being briefly slow.
3. *Treat the extracts as heavy,* as one that passes its 500 steps is. The pack would still match each fact against all 9,000, and each would get an engine of its own.
4. *Leave the programs out of the pack.* They become strays, which already get only the time that the pack leaves, and the pack no longer asks for their extracts.

**We chose 4,** because it costs only time. The other three were judged from the code, and not built. `CostlyPrograms` acts only when there is harm:
the pack has worked 3 million steps without reaching the log's end, the lane has more than one author, and one of them costs over 1,000 steps a fact.
That author keeps their cheapest programs in the pack, up to that sum. The others are tried again after a minute.

**The result,** from one run on a shared machine: `progress` was 4.0 s old once, and then 2.1 s at most. A squeeze in the simulator sets programs aside all the time.

## Thousands of guards

The same attack with arrangements had 36 programs that each ordered 32, with another constant in each. It made `progress` 11 to 16 s old.
We first meant to give all constants on one column one unguarded arrangement. That would have sent the twins rows that nobody asked for, and made every table sift them all.
A profile showed three plain costs instead: each fact was tried against each guard, each reopened flow searched the log once for each arrangement,
and the twin compared each table with each arrangement. With an index for the first and the last, and one search for each time, 90 such programs left `progress` 2.1 s old at most.
