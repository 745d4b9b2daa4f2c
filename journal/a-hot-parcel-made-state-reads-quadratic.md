# A hot parcel made state reads quadratic

**Problem.** One parcel or route with a tenth of all facts must not stall its shard. `bench --hot parcel` for 50 s showed
nothing: the p99 wait of `missing` was 68 to 120 ms, against 73 to 137 ms without. I had expected `reached` to fail.
Counting the engine's steps (`tallymark contrast skew --depots 600`) showed the real fault, which grows with time.

Steps for each fact over 49 hours of event time, and in the worst hour:

| `moved_while_held` | no hot key | hot parcel |
| --- | --- | --- |
| as a join, 11,112 facts an hour | 2.0 (2.3) | 7.1 (15.8) |
| as a join, 55,560 | 2.0 (2.2) | 32.8 (66.3) |
| as a maximum, 11,112 | 2.7 (3.3) | 2.9 (3.6) |
| as a maximum, 55,560 | 2.8 (3.1) | 3.1 (3.6) |

`held(p) @ t` was a join of each read with *every* earlier insert, all but one of which a negation then cancelled.

**Options.**
- An interval for each insert, ending at the next event. Its end waits without a bound. Reasoned only.
- A fourth kind of step, for states. One more thing for needs, placement and forgetting to get right. Reasoned only.
- Chosen: `LatestBefore` rewrites the three literals to `a = max b : { +held(p, b), b < t }`, with the need of the
  negation that it replaces. The engine finds a maximum over an index's range by bisecting. Analysts' own `max` gains too.

It costs 0.7 steps a fact without a hot key, because every read now waits as a candidate.

**What remains.** `reached` takes 3.3 steps a fact instead of 1.4, but the hot parcel also has an answer for every pair of
depots. The other nine programs do not notice a hot parcel, and none notices a hot route. A state that is read within its own
cycle, or inside an aggregate, is still a join. So is any join that an analyst writes to be quadratic.
