# Q1: a question was done without its answers

**This is open.** No fix has been tried, and it has no test in `bin/test` yet.

**How it showed.** In the promise check's `roster`, with seed 819, a question about a table gave the founding rows alone, with a `through` of null. It needs no fault:

1. Found a fleet of two depots with a manual clock, and close d001 for ever.
2. Add a stream to the schema. Send d000 a fact of it at 5, and close d000 through 100.
3. Ask for that stream's facts, with no `through`. The reply is only `{"done":true}`. With `through=100` it has the fact.

**Likely cause.** `Ask.closedThrough` takes the least close in the depots' replies. A new stream begins closed as far as a depot's others (G2), but d001's reply seems to have no close for it. A question that reads no stream goes by all of them.
