# A9: `waiting` missed a depot, or names one too many

**Found by** the review of 08e68a77, as K35, for the missed depot. Who found the failed trial is not on record.

**How it showed.** Where each candidate has several waits, `waiting` looked at 100,000 of them, and missed a depot that only later ones wait for.
If a candidate passed a bound of the engine while `waiting` tried it, the reply left out all of that shard's candidates.

**Cause.** The look was one step, which had to be short. And the trial shared its failure with the rest of the search.

**Fix.** `WaitSurvey` goes through all the candidates in slices, and keeps only the span of the times that each group of depots is asked for. A trial that fails now ends alone.

**Test.** `HoldupsTest`, and `EngineBoundsTest`.

**Cost.** A reply for over 100,000 such candidates takes longer, within the fifth of a twin's time that `waiting` has. After 1.5 s it still replies by what it has seen.

## Still open

A candidate that is still in an arrangement may be refuted by a row that only the engine has. It is tried on a copy of the engine, but only if that is at rest and under 1 MiB. Otherwise `waiting` names the depots that it would wait for.
We tried it with no limit on the copy. The test passed, but a copy of 2.5 MB took 160 ms of the twin's thread in one step on a busy machine, and any analyst can ask for it. So we took that back.
`NeedlessWaitsTest.norIfItsProgramKeepsMuch` is marked `@KnownBug`.
