# Repeated requests kept a thin line full

**Found by** the simulator's seeds 50530718 and 50530120, at 1ba85ae45.

**How it showed.** Over 200 s after the last fault, sites on 256 kbit/s still gave no answers. In the other seed a restored site never went on. Their lines were nearly idle on the way up, and had queues of up to 6 MB on the way down.

**The cause.** The way down has no scheduler, and requests were repeated at fixed rates. News of the catalog made the first queue. From then on no request was answered in time, and their repeats alone were more than the line's 320 KB in 10 s:

| in 10 s, to one site | messages | KB |
| --- | --- | --- |
| openings of flows, each second from each twin to each node of the site | 1,080 | 318 |
| polls for a fence, 20 times a second to each member | 3,460 | 121 |
| all others | 800 | 100 |

The restored site made its own queue. While it waited for a fresh catalog it greeted every twin and asked every tally node several times a second, and ignored their answers, which count only after that catalog. Its reads of the catalog timed out behind them.

**The fix.** `Backoff` repeats an unanswered request after half of the time that it has waited. Openings and the polls of `Witnesses` use it, and the poll for a fence is now the ordinary poll. A greeting is still answered at once, so a site that returns waits for no timer. A restored site asks nobody until it has the catalog.

**What was not done.** One filter of repeats in the network would cover every sender, but polls take a new name in each round, and it would change the timing of all recovery. `DepotPoll` keeps its fixed rate, which was 9 KB in 10 s. Answers to greetings are not slowed, since the check after a reboot has only 1.4 s for them.

**Tests.** `RepeatsOnThinLinesTest` and `RestoredSiteTest.untilItHasTheCatalog…` count the messages. Both seeds pass at 1ba85ae45 with the fix switched on from the moment of healing, so that they play the same until then. It was not tried on real processes.

**The cost.** If an opening is lost and the depot has no reason to greet that twin, the next may come 8 s later, where it was 1 s.
