# Placing steps on shards

**Problem.** A join may find a binding on any shard. A negation decided on a shard that has only some of
its witnesses gives a wrong final answer. So the question is where a *candidate* may be.

**The rule.** A relation either lies by a key (each tuple on the shard that it hashes to, and on no
other) or is merely somewhere. Only the first kind may be a candidate without an exchange. Three things
are on every shard by nature, and each needed a decision. These were reasoned, not measured.

| on every shard | options | chosen |
| --- | --- | --- |
| candidates from ticks | broadcast the witnesses; teach the engine its shard; route them | route: one more stage with a few tuples, and the engine stays ignorant of shards |
| candidates from static relations | the same | broadcast the witnesses: a relation that never changes is complete from the start, so sent tuples would be repeats |
| a fact that seeds a recursion | | its results count as merely somewhere; with a point in the cycle, every shard runs all of it |

With no common key a step is gathered, unless the atoms that lack the key are aggregates' results.
Broadcasting a stream would give each shard the load that gathering gives one, for more traffic.

**Each fact is sent once.** The first plan for `missing` sent nearly every scan twice, as candidate and as
witness. `SendOnce` has the shard derive one from the other. On 1,459,824 generated scans (200 depots, 4
hours; commit 2782235, with the pass switched off in the source for the comparison):

| | tuples before | after | bytes of values before | after |
| --- | --- | --- | --- | --- |
| `missing` | 2,718,190 | 1,459,824 | 63,280,274 | 36,897,747 |
| `late_per_route` | 120,314 | 60,157 | 2,022,659 | 1,522,664 |

**Demand.** `cut_off` asks only about paths from d000. Magic sets would pass any demand, but a shard's
demand cannot travel back to the depots, and demand through negation can break stratification. So only
demand known in advance is pushed: constants and columns of static relations, after a transitive closure
has been made linear. On one day of 232,642 dispatches among 200 depots, one run each on a busy machine:

| | shard CPU | shard's peak state |
| --- | --- | --- |
| as written | 1,328 ms | 2.1 MB |
| linear | 108 ms | 1.9 MB |
| linear, with demand | 46 ms | 0.1 MB |

I expected demand to be the larger gain. In time it was the linear form; demand is what saves the memory.

**Not done.** A join of three or more atoms with no variable in all of them is gathered, not split into
binary joins. Other non-linear recursion is left as written. What was sent twice is in
`a-recursion-sends-its-inputs-once.md`.
