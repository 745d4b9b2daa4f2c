# A change lost or doubled a local day

**Found by** two independent, model-written tests: a month in the operations room, and one of the planner.

**How it showed.** The manual's count for each depot's local day had no total for Monday if a zone moved east, or a lateness shrank, at 02:00 on Tuesday. The opposite changes gave Monday two.

**Causes.** There were three.

- A date was taken to name its window only in a constant zone and in a few spellings. Otherwise the report had no key.
- The date counted among the row's names, so "the last past deadline of these names" was looked up for the very day that was open, and none was found.
- That deadline was searched among 32 ticks, which is eight hours of `tick(15m)`. With none found, no row caught up.

**Fix.** `Windows` works out which period a label tells, whatever functions make it ([the decision](../a-key-needs-a-proof.md)). A row on a tick catches up if it became final within the time for which the old version waited after a tick, unless the old ticks had decided that very row. A local day's start counts as its date there, so a zone that moves gives no second row for yesterday. The search for a past deadline widens up to 16,384 ticks, and where it ends counts as one.

**Tests.** `ChangesOfReportsTest` lost a day in four shapes and doubled one in four without the fix. `LocalDaysTest` has single cases, with two mutants.

**Cost.** The catch-up's tests call the calendar many times, and each call held its own copy of all zones' rules. An independent, model-written test found that a table then suspended 7 of 16 such reports in a heap of 768 MiB. An engine's calls now share one copy.

**What stays.** A day that shows its start, and that ends on one side of the change in one zone and on the other in the next, gets a row for each start, as before. Those are different keys, and to withhold one would be a guess.
