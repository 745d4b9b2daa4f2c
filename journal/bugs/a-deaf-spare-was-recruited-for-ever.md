# A spare that heard nothing was recruited for ever

**Found by** a model-written test of slow spares, whose lost member could send but not receive.

**How it showed.** One member was slow, and the quick spare's line failed in one direction. The site took no scans and made no close for as long as that lasted. Nothing was lost.

**Cause.** A member ends its session to recruit a spare, and went on for as long as that spare's beats came and its log was nearly whole. A spare that hears nothing still sends beats. We had taken any fresh word of a spare's for its answer to a ping.

**Fix.** A beat says whether its sender has heard the receiver in the last 1.4 s. A spare that has not is not warm. So it relieves no member that runs, whether that is slow, unfit, leaving or out of step, and a recruiting that is under way ends. `status` no longer counts it as a spare that could step in.

Asking for the reply to a ping would have mended only the start of one of those four paths.

**Left.** A line that fails within about 2 s before a recruiting still stops the site for that long, once.

**Tests.** `QuickestPairTest.soIsAQuickOneThatIsHeardButHearsNothing`, its mutant, and `SlowSpareTest.soIsOneThatIsHeardButHearsNothing`. It was not tried on real processes.
