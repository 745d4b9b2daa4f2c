# P2: a stale node described programs

**How it showed.** A node on an old disk that could not reach the catalog answered 200 with the versions of a deleted program, in place of a later one with the same name. A node that was cut off analyzed drafts by its old schema.

**Found by** the promise check.

**The cause.** These calls went on with the node's own copy when the catalog did not reply, as a subscription must. A draft did not ask the catalog at all.

**The fix.** The list of programs, a program, its versions, the tables of a relation, the tokens, the retention, the caps, `why` and all drafts begin with a confirmed read, or get 503. Answers, `waiting` and `held` still need no quorum, unless the sites have told the starting node that the program is gone.
`tallymark status` now reads the node's own view, so it works without a quorum as before.

**The tests.** `ApiTest#withNoQuorumNothingIsDescribedThatMayHaveChanged`, and `OldDiskRulesTest`. The test of what is served with no quorum now asks for a program's answers, and not for its description.

**What it cost.** Those calls fail without a quorum, and a draft takes one read of the catalog.

## Attempts to break it

The fix stopped two commands without a quorum, against P5: `tail` and `waiting` each read the program's description, and gave up. `tail` now takes the outputs from a page of answers if no node describes the program, and both take its state from the fleet's view.
They then start some seconds later, and `tail` cannot remark on undefined results. `CommandsWithoutQuorumTest` shows both.

By reading, `export`, the Java and Python subscribers, the sinks and the console's Watch page need no description. The console's editor needs a quorum.
The changed cases of `ApiTest` are as strict as they were: one demanded the stale description, and three only got a catalog with a quorum.

A node that is cut off could still serve the earlier program of a name. That [is fixed too](p2-a-name-passed-to-another-program.md).
