# W3: a shorter window lost alerts

**How it showed.** `missing` was replaced at `T` by the same rule with 12 h for 24 h. No parcel that was last seen between 24 h and 12 h before `T` was ever reported. A table that shortens a wait did the same.

**Cause.** The old rules make such a row final after `T`, and the new ones before it, so it belonged to neither version.

**Fix.** `Handover` adds the old rules to the new version's run, for the candidates that they had by `T`. A row that they derive after `T` is given if the new rules derive it too.
It comes when the old rules make it final, bears the new version's number, and has the needs of both. No row comes that only one of the two derives. `ask` does the same between tables.
Nothing is added where the analyzer shows that the new rules are never earlier, as for a longer window, or where the rules are the same.

We did not just start the new version earlier. That is simpler, but gives rows for the old version's time that the old rules refute.

**Tests.** `VersionBoundariesTest`: a shorter window, a row that outlasts a short version, and a table. `QuestionsTest` has the same for `ask`, and `HandoverTest` for random programs.

**Cost.**

- Such a run evaluates about three times the rules until the last old window ends. Then the depots send nothing more for them, unless the waits come from a table and so have no known end.
- It reads the old version's look-back too, and the replacement gets 422 if that has expired. Its `progress` also waits for the streams of the old rules.
- To `restore` a version gets 422 if the rules before it may be waiting, and use a part of the schema that it does not see. Its source can be put as a replacement instead.
- A run's start point in the catalog may now hold the sources of its predecessors, which an earlier build cannot read.

**Limits.** A run takes over from its latest eight unlike predecessors, and from three whose waits have no known end. A row that the old rules derive only from a candidate after `T` is not handed over, since the old rules would have to run for ever; a test is marked as a known bug for that. Nor is a row with no time that the new rules derive only from facts before the old ones' look-back.
