# P2: a stale node described programs

**How it showed.** A node on an old disk that could not reach the catalog answered 200 with the versions of a deleted program, in place of a later one with the same name. A node that was cut off analyzed drafts by its old schema.

**The cause.** These calls went on with the node's own copy when the catalog did not reply, as a subscription must. A draft did not ask the catalog at all.

**The fix.** The list of programs, a program, its versions, the tables of a relation, the tokens, the retention, the caps, `why` and all drafts begin with a confirmed read, or get 503. Answers, `waiting` and `held` still need no quorum, unless the sites have told the starting node that the program is gone.
`tallymark status` now reads the node's own view, so it works without a quorum as before.

**The tests.** `ApiTest#withNoQuorumNothingIsDescribedThatMayHaveChanged`, and `OldDiskRulesTest`. The test of what is served with no quorum now asks for a program's answers, and not for its description.

**What it cost.** Those calls fail without a quorum, and a draft takes one read of the catalog.
