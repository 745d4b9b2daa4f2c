# W70: the console and `status` were green while no alert could come

**Found by** an independent, model-written test of the console in a browser.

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

## A stop of any cause
Each check above knows one cause, so a lane that stopped for another left all green, and a tally node's health named neither a silent depot nor a suspended program. `Standstill` now watches the effect: on a wall clock, a progress that has not moved for 20 s. It does so for each critical program, and for the normal lane as a whole, since one analyst's slow program is no outage. Health then has a warning, and `status` exits with 1. Watch does the same for its own program, for readers too. The status of health stays 200, since no other node would do better. `StandstillTest` has the cases, which were not run without the fix.

| smaller faults of the console | fix |
| --- | --- |
| A paused tally node stayed "live" for 38 s | The page had waited for comments every 15 s, and nodes send one every 5. It gives up after 12 s (`answers.test.ts`) |
| "Why?" showed only "Loading…" for a minute | It says that it may take that long |
| Under a manual clock, "held back for" counted from the last close | Nothing says when the wait began, so it says how long the close has stood still |
| "Why not" took a date for one instant | It says so. A day's total has just such a time |
| A first snapshot's time was printed as a number | "the beginning" |
| One filter served all outputs | Each has its own |
| "Replace" was offered on another analyst's program | The dialog says whose it is, and its button is off |

The last six have no test. The list of versions that once closed by itself was not seen again.
