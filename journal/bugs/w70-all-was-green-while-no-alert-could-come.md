# W70: the console and `status` were green while no alert could come

**Found by** an independent, model-written test of the console in a browser. It is fixed in part.

| how it showed | cause | fix |
| --- | --- | --- |
| An office that was three days behind was "on time", while 411 alerts waited | A reference was compared with its own leading close | One that a program reads is compared with the depots' |
| On a wall clock nothing showed a broken-off snapshot, a reference with none, or depots that were all set to `manual` | `behind_ms` went by the other sites alone | `DueCloses` holds each stream that a program reads against the clock. A close that has stood still for 15 s, and is that far behind, is `overdue`. `status` then names the site and exits with 1 |
| A reader saw "live" beside a depot that was a day behind | A reader may not see the fleet | `waiting?silence=true` says how far each stream is due |
| A full reference was listed as empty and complete | The listing went by the depots' close alone, and kept an earlier question's times | It goes by the office's too, and clears the form |
| Another draft's plan was shown beside "could not be checked" | The last good plan stayed in sight | It is hidden while the check fails |

To judge every stream by the clock was the first idea. A Kafka source closes only the streams that it feeds, and nobody closes an unused reference, so most fleets would have been red for good. Which streams are read comes from the same reading of tokens that decides grants.

**Tests.** `FleetJsonTest.sitesThatStandStillTogetherAreBehindTheClock` and `anOfficeThatIsReadIsBehindTheDepots`, `lag.test.ts`, and the browser's `references.test.ts`. The reader's badge and the hidden plan have no test yet.

**Cost.** `status` is red while a fleet with programs awaits its history, or its Kafka source is stopped. So the upgrade now starts the connectors before it waits for `status`.

**Still open.** A paused tally node stays "live" for 38 s. "Why?" on the complete alert takes a minute on busy cores (N64). Under a manual clock, "held back for" counts from the depot's last close. "Why not" takes a date for one instant, "Why?" prints a first snapshot's time as a number, one filter serves all outputs, and "Replace" is offered on another analyst's program.
