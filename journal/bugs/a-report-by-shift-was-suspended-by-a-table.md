# A report by shift was suspended by a table

**Found by** an independent, model-written test of changes, once.

**How it showed.** Under a retention, a report that shows each shift's start as `w + a` took 40 s to plan for a table. It got 422 once, and the next table suspended it. The build before had refused all three.

**Cause.** By the times of its files, the test ran on a build between 1fcc9fba5 and 65591650d. For that half hour a table suspended any reader that lacked facts, also one with a bounded look-back. The same tester found that with a weekly report, and it was undone. The sighting was written down afterwards, and so passed for another bug.

**How we know.** The test had left this report out six minutes before the undoing was committed. On 626e737b5 the same three tables get 422 each, after about 26 s, and the report goes on to its end. Planning is limited by steps and not by time, so busy cores change nothing. A table now suspends a running reader only if its own run reads all history, or with `handover=false`, and the reply names it either way.

**Test.** `RefusalsOfChangesTest` has the case that came with 65591650d.

**What is left.** The refusal itself is needless, and is a known issue (`TablesThatMoveTotalsTest.aReportThatShowsEachShiftsStart…`). A like report passes if its rule bounds `a` on both sides. No fix was tried.
