# D29: a holiday expired fresh answers

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** Every depot was closed ahead for longer than the retention. Answers of that very day were deleted within half a minute.

**Cause.** Answers aged by their program's progress, which leaps to the holiday's end. Facts were held to the time of day, but only in a fleet on the wall clock.

**The same mistake elsewhere.** A fleet that Kafka feeds has a manual clock. There a holiday also raised `expired_through`, which barred programs over fresh facts. Depots on holiday counted as agreeing with any close of the others up to the holiday's end. And a replacement took fresh answers for expired ones.

**Fix.** Under either clock, a close ahead counts only up to the time of day (`SiteStatus.timeAt`). A tally node takes the earlier of its own clock and the sites'. A depot does not wait for the catalog to record its close ahead, since its first step of expiry would overtake that.

We did not hold every manual close to the time of day: played traffic runs ahead of it, and would then never expire.

**Test.** `HolidayRetentionTest`.
