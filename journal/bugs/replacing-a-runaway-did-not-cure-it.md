# Replacing a runaway did not cure it

**Found by** a model whose run is not on record. It is a relative of what an attack on [the fix of W3](w3-a-shorter-window-lost-alerts.md) found.

**How it showed.** A rule with a negation forgot to join on the parcel, and was suspended. Its mended version was suspended too.

**Cause.** The old rules ran beside the new ones, [for the rows that could fall between](w3-a-shorter-window-lost-alerts.md). `NarrowerRules` could rule those out only if the old rules never waited.

**Fix.** It now matches negations and aggregates too. Both must be the same but for the names of their own variables, read relations with the same rules, and the old one must wait no longer.
Where the mend is of another kind, only the old rules can tell which rows both derive. The reply warns of that, and [`handover=false`](w3-rows-were-given-up-after-eight-versions.md) gives those rows up.

**Tests.** `ReplacedRunawayTest`, `NarrowerRulesTest`, `NarrowerWaitingRulesTest` and their mutants. Some 900 random chains of two to four versions, with changed numbers, added conditions and dropped rules, gave no wrong row, and lost none that the replies did not warn of.

**Cost.** None.

**What cannot be fixed.** A runaway may have streamed an answer with a time past its `progress`. The replacement cannot begin before that time, or a delivered answer would be from a version that did not hold (V2).
The old version then owes all its answers up to that time (V1), and to derive them is the work that had it suspended. So the author must grant that work with `quotas`, or remove the program. `ReplacedRunawayTest` pins it.

## Attempts to break it

We ran 215 more random chains in which each edit added a condition or merged two variables, and read the matching of thresholds, tables and nested points. No row was wrong or lost.
`ifItsRulesMustStillRunTheReplySaysSoAndNoRowIsLost` now mends its rule in another way, since the old way is a cure. It asserts all that it did, and the old way has its own test.
