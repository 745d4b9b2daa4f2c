# A bounded `min` waits for the fact that it found

**The problem.** `found(p, m) :- missing(p, t), m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }` gave a parcel that turned up on day 3 only on day 30.
Without the bound it came at once, since `EarliestByNegation` was tried only on programs that were otherwise refused. So the manual's advice to bound a `min` made its answers late. A model-run trial found that.

**The decision** is the same rewrite, for each minimum whose wait it shortens: a member `m`, and no member before it. Its need is the lesser of `m - 1` and the bound.
Deciding the aggregate early in the engine was the other option. But the rules above it, its look-back and its guards all go by the analysis, and would still have waited for the bound.

The rewrite is not free everywhere, so `BoundedMinima` tells these shapes apart:

| shape | what it gets | why |
| --- | --- | --- |
| a parcel's next event, or its first | the rewrite | the aggregate also read each row's whole window |
| the same, with `m - t > 6h` | the rewrite, behind a negation of the first 6 hours | one early scan then refutes a row in the store, as it did for the aggregate |
| any minimum by depot | nothing | we first rewrote it. One engine bore that, but on the store each row then searched its depot's rows. Even with a bounded search that took about 1.1 µs a fact, for what had been a fold |
| a route's first scan of a day | nothing | each depot sends one minimum. With the rewrite every scan's time would leave it (I1) |
| the least `bucket`, or another function, of a time | nothing | every member of that bucket would be a candidate |
| a duration that only another aggregate reads | nothing | that one waits for the whole bound anyway |
| the first event up to a row | nothing | it is final with the row |
| one in a recursive rule | nothing | see below |

**Deployed programs keep their wait** (replaced by [one planner](one-planner-plans-every-run.md)). A resumed run with earlier stamps would take a row for given that the old run was still holding. A plan with the rewrite says so, and `PlanConventions` reads that before any later run is planned.
A program that cannot be planned with the rewrite is deployed without it.

## The first attempt was withdrawn

- Five seeds suspended a program after every tally disk was lost. The catalog then has only a plan's digest. We next compiled both ways and compared digests, which fails for another planner's plan: seed 20228012 then gave a row from before its `start`. The flag is now kept with the digest.
- `RandomProgramsTest` had not ended after ten minutes, and was still in the analyzer's bounds. That attempt also rewrote recursive rules and computed targets. Without those the class takes 40 s. We did not find out which of the two it was.

It also told old plans by their having a `min`, which any later rewrite of the planner could have broken.

## Cost

`SharingCosts`, with 500,000 facts a day over 60 hours, one run each, on a loaded machine with a cold JVM. The figures are the program's own ns a fact.

| program | backfill, before | after | live, before | after |
| --- | ---: | ---: | ---: | ---: |
| the next scan after each departure, if over 16 h later | 469 | 1,447 | 679 | 760 |
| a percentile of the time to the next scan | 1,594 | 3,470 | 2,482 | 2,535 |

So the backfill of a broad minimum costs two to three times as much. The second program gained nothing by that, and is now left alone. None of the benchmark's 3,011 programs has such a minimum.

**Between versions,** the fact that was found now counts as one of a candidate's facts, as it always did for a `min` with no bound.
