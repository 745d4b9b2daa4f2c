# Q1: a question was empty while a depot joined

**How it showed.** At cb25f974, a question about a table said `done` with a `through` of null and the founding rows alone, while d003 was joining. A question about a stream gave no rows at all.

**Found by** the promise check's `connectors`, with seed 830.

**The cause.** A newcomer is closed through the time at which it joined, and writes that into its log as its first entry. It replies to `DepotPoll` as soon as it leads, which is one sync earlier. The poll took the empty log for a depot that is closed nowhere, so the question ended before the first fact.

**The fix.** The poll takes a depot for closed at least as far as the catalog admitted it with, which `Site.firstClose` says. That includes the streams that had ended. `why` and the drain of a question use the same poll.

**The test.** Both cases of `QuestionsWhileJoiningTest` fail without the fix.

**What it cost.** Nothing.

**Tried by a tester.** Four callers kept asking with no `through` on real processes, while two depots joined with replicas that were paused again and again, and each twin restarted. One stream had ended, and one depot had left.
All 780 questions that finished had the right rows and a `through` that was high enough. Both tests fail with the fix taken out.
