# Questions failed, or mixed two sets of rules, when a node was lost

**Found by** an independent, model-written test of the clients and connectors, on real fleets.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A module was edited while `ask` ran, and its node was killed. The command printed two final totals for one day, and exited with 0 | The second try pinned the times, but linked the imports afresh | The `question` line has a digest of the imports, and a try with another one fails | `PartialQuestionTest.aQuestionThatBreaksOffDoesNotGoOnUnderOtherRules` |
| With the first tally node paused, `ask` and Python's `why` failed without trying another | One try may take longer than the whole call | Java's questions, pages and `why` leave a node that hangs, as its other reads do. Python tries a second node before it gives up | `HungNodeTest.soDoAQuestionAndAWhy` |
| A question of a minute was run three times and failed, on a healthy fleet | The node wrote nothing while it counted the waiting rows, for as long as the question had taken | It goes on writing progress | Only the tester's script. A test would need a count that takes seconds on any machine |
| The manual's loop of `why` over alerts got 400 for a row that shows a length of time | Neither client named the unit of an answer's own times | Python says `time_unit=ms`, and so does Java's `inMilliseconds()`. Saying it always was tried, and `TimesIT` showed that the command then took seconds for milliseconds | The same test in `HungNodeTest` |

**Cost.** A call of those that takes over 200 ms now probes its node's health twice a second. A caller who passes seconds to Python's `why` gets a verdict about 1970, and no refusal.
