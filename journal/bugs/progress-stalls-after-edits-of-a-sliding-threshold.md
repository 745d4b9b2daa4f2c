Replaced by [N51](n51-a-threshold-joined-each-candidate-with-each-member.md), which has the cause and the fix.

# Progress stalls after edits of a sliding threshold

**Found by** an independent, model-written test of the core on real processes. It is open.

**How it shows.** A threshold over `hop(t, 6h, 3h)` is edited many times while the depots close fast. Now and then its progress stands still to the end of the run, once for over 125 s. `waiting` names no depot, nothing is suspended, and no log warns. It came in three runs, and not in four others.

**Cause.** Unknown. The machine was busy, so we did not tell very slow from never. It has no test, since no short case repeats it.
