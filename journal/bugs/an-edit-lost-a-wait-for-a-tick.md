# An edit lost a wait for the tick after a deadline

**Found by** the long check `changes`, in seed 101595 while facts expire: one of 3,500 such chains.

**How it showed.** With `scan{due: y}, tick(12h, w), y <= w, w < y + 12h`, a pickup expired before its tick. A fleet refused every edit to such a text. An edit to a bounded text lost the alert, with only the general warning of a catch-up.

**Cause.** Whether a version can wait on an expired fact was asked with no later fact *or tick*. So this one seemed to have no open wait, and nobody was asked.

**Fix,** in three steps, each of which the checker demanded after the one before:

1. `Changes.lastWaitOnFactsBefore` lets ticks go on. The change was then refused for ever, since an old tick counted as an expired fact, which any later scan could join.
2. Ticks never expire, so a version's own run no longer guards them, and `OldFactWaits` goes by facts alone. The change then passes unless an expired fact is still due.
3. Where only one tick fits a deadline, `ComputeDeadlineTicks` computes it, and looks it up after the wait. The fact is then a candidate, which is handed over. The lookup stays, because ticks begin at a `since` and end at the last finite close.

Under a lateness, a test such as `w < 250` had made that wait count as bounded, so it was split in two and kept no `due`. A bound must now follow from the fact's clock.

The same blindness passed over a version that an earlier edit had stopped while it waited for a tick, so two quick edits lost a row with no expiry at all. Both places now ask one function.

A catch-up's ticks still begin with its facts. So an edit that moves an open wait's tick to before those is refused.

**Tests.** Four in `WaitsOnExpiredFactsTest`, with two mutants.

**What is left.** An edit of the lateness is rightly refused while such a wait is open. `ChangeChecker` does not see that wait, since it evaluates the old text only on the ticks up to the change, and so reports a needless refusal. It was not changed.
