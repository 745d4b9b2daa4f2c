# `apply` gave up while an edit was planned

**Who found it.** An independent, model-written test of a month in an operations room.

**How it showed.** On busy cores an edit of `cases.dl` took 40 s to plan. `apply --timeout 1m` exited with 3, with the alert new and `cases` old.

**Cause.** The client gave a try 10 s, then 30, then 90, and each went to the next node, which planned from the beginning. So 40 s of planning needed 80 s, and the abandoned tries competed with it.

**Fix.** A call that plans gets its 90 s at the first try. After 10 s the client probes the node's health, as it does for a long question, and asks a second node only if the first hangs. The first try then counts as in doubt.

**Test.** `HungNodeTest.aNodeThatPlansForLongIsLeftToFinish`, and `aDeployGetsPastAHungNode` for what must stay.

**Cost.** A client that knows only one node waits 90 s for it if it hangs, and not 40.

## The planner's own time

[`why` refused the alert](n64-why-refused-a-parcel-with-no-alert.md) for another reason. Planning the alert itself takes 0.35 to 0.5 s for each layout in a warm JVM, and 2 s in a cold one. Its profile is flat: half is the analysis of needs, which five passes call on different rules.
