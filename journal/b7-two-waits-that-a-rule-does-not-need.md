# B7: two waits that a rule does not need

Both are open. They delay answers and never change them. `NeedlessWaitsTest` marks each `@KnownBug`.

**`d != "d001"` waits for d001.** Leaving d001 out of the need would give false answers. "Every other depot" includes those that are still to join, and any one depot may let a newcomer join just above its own closes (I7).
So a silent d001 may have admitted a depot whose facts lie below the closes of all the others. The same test plays that history: the newcomer has a fact that refutes the answer.
A fix must change how depots join, so that the news is in one more log than any rule excludes. It also needs a new kind of need in what nodes store and send. We did not build that.

**A tick for an empty group of depots** needs no close of the group's stream, but `TickLimit` makes a tick only once some depot has closed that stream so far. Under a wall clock all streams close together, and nothing shows.
The limit does not know which groups are empty. Lifting it for all groups would make ticks pile up for a stream that nobody closes, so we left it.
