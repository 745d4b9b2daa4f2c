# W50: a change lost rows that both versions derive, or gave two totals

**Found by** the checks of formats 9, which listed the cases as known issues.

**How it showed.** `seen(parcel)` never came if it was final for the new rules before the change, and the old ones derived it from a later scan. An edit of the grace after `due` lost a parcel with two pickups. A table gave a count for each parcel two totals.

**Cause.** Each fact was decided by one version, and nothing compared the keys of totals.

**Fix.** [The new version catches up, and the log keeps a key's first total.](../a-change-stops-the-old-version.md)

**Tests.** Three that were marked as known bugs pass: `aRowThatEachTextGivesAloneComes`, `anEditOfAGraceLosesNoRowOfAParcelWithTwoPickups` and `aCountForEachParcelGetsOneTotal`. `CatchUpTest` has the totals under a silent depot, a restart and a lost disk.

**What is left.** After an edit of a sliding window's length, each open start gets one total, where formats 9 promised one from each version and sometimes gave one. The rows of both lengths have the same key, so no reader could tell them apart. [The manual](../../docs/programs.md#what-a-change-does-not-promise) lists the rest.
