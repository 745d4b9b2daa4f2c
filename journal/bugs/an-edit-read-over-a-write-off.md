# An edit read over a write-off without anybody's consent

**Found by** an independent, model-written test of the operator's tools, on real fleets.

**How it showed.** After a write-off, a program that looks back an hour was deployed. An edit widened it to a week, and got 200, where the same text as a new program got 422. It called ten known parcels new, and a monotone output lacked all its rows.

**Cause.** `MissingFacts` took every program that is younger than a write-off for one that had accepted it. That is true only of one with a `since`. Any other was accepted because it read none of those facts.

**Fix.** The runs of a change count every write-off, unless the program has a `since`. The catalog's own test is as it was, since its log must replay alike.

**Test.** `ChangesAfterAWriteOffTest`, with a mutant that puts the old rule back. **Cost.** Such an edit needs a later start.
