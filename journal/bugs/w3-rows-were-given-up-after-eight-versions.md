# W3: rows were given up after eight versions

**Found by** the review of 08e68a77 for W3. Who first met this relative of it is not on record; its silent form was found by reading.

**How it showed.** A version waited until `t + strlen(p) * 100h`, and nine more of that kind followed it. Its open rows never came, and the reply only warned of that.
By reading we found a silent relative: once a full catalog had dropped a program's ended versions, the next replacement lost their open rows, whatever their waits.

**Cause.** `Predecessors` kept at most eight whose waits have no known end. `Lineage` looked for predecessors only in the list of versions.

**Fix.** There is no limit, and a run's own predecessors count even if the list has lost them. If they no longer fit the planner's budget or the catalog, or their facts have expired, the change is refused and nothing is lost.
Only the author can give such rows up, with `handover=false` on a replacement, which may have the same text. The version records that, so no later one goes back to those rules. The 422 of a replacement, a table, a resume and a change of priority names that way.

**Tests.** `LongHandoverTest.aWaitWithNoKnownEndOutlastsAnyNumberOfItsLike`, `OwedRowsTest`, `ReplaceIT`, and three mutants.

**Cost.** Each such version stays in the plan until its rows are given up, so in the end a replacement or a table is refused. The sources of predecessors now count against the catalog's quota.
An earlier build cannot read a version that was made with `handover=false`.

**What is left.** Once the facts of such a version have expired, no new run can be planned beside it. If one of its rows is still open, that refusal is right: whether the new rules derive the row depends on facts that are gone.
If none is open the refusal is needless, but only the engines of the running plan know that, and a suspended one has lost them. We did not build a way to ask them. `OwedRowsTest` pins it as a known bug.

We later weighed asking `waiting`, and did not build that. It does not tell the old rules' candidates from the new rules', of which a live program always has some, so it would help only an idle one. It also sees only the first of several waits in a chain, and a wrong "none" would lose rows unasked.
Where no row is open, `handover=false` gives exactly what the fix would.

## Attempts to break it

Long chains of blinded programs ran into [a fixed limit of the planner](blinded-programs-could-not-be-planned-again.md#attempts-to-break-it), which is mended. We read `Lineage` for overridden versions, dropped ones and repeated calls with `handover=false`, and found no row that is lost unasked.
The test that was removed demanded the warning for the lost rows. The one in its place demands the rows and no warning, so it is stricter.
