# W46: a question with a tick began in 1970

**Found by** an independent, model-written test of everyday use.

**How it showed.** On two weeks of scans, `ask no_deliveries.dl` gave 1.5 million alerts, one for each region and hour since 1970.

**Cause.** Ticks begin at 0, and a question with no start asked for all answers. Without ticks, that is the same as beginning at the first fact.

**Fix.** Such a question asks the depots for their oldest facts, which their indexes know, and takes the least as its `start`. See `FirstTick`.
A `since` would have hidden the tick of the first fact's own hour, and counted as consent to a write-off. The reply does not name this start, since every client takes one that it did not ask for as news of an expiry.
A clock that is before 1973 keeps its ticks from 0, so questions about a simulation still agree with `eval`.

**The first fix dropped answers**, as an independent, model-written test of the fixes found. A start cuts the whole question, so it overrode a date in the rules (1 of 6 idle days came), and dropped the rows of rules with no tick.

**The second fix guessed from the text** whether a rule might name a date. It missed `a = 200, b = 100, w / 1d >= a * b`, and took any number in a table, or an upper bound, for a reason to tick from 1970. It did nothing for deployed programs.

**The third looks at what the rules do.** `FactlessRun` runs the question over the first 400 days, with its tables and no facts, at the node that is asked.
If no tick gives an answer, the question gets no start, so no date can be passed over. Otherwise it begins at the first fact, unless that could drop dated rows. Then it is refused, and the reply gives the first fact's time.
Behind that, a twin stops any run with no start at its first answer from before 1973, if the fleet's closes are all after 1998 (`TicksFrom1970`). That covers deployed programs, which have no first fact to go by, and a fact with a broken clock.
A deploy or a table with no time waits up to 7 s for a site's report of the time of day, and then gets 503. At first a fleet in which no site had served was exempt, and a fast clock still began its programs too late. `up` returns only once the sites serve, so that exemption went.

**At first it took every rule that did not fire for one with a date.** An independent, model-written test of that fix got 422 for "idle or busy", and for a rule over an empty table. And a rule that fired for one row of a table passed for all.
Now the rules run twice over empty streams (`WithoutFacts`): as they are, and without their tests of the date (`TickTests`, `UndatedRule`). A series of rows that only the second gives has a date. A test that stays true once it holds is kept, and tested against the first fact, so a depot that opens later bars nothing.
To ignore the rules that do not fire would drop dated rows. A second run just before the first fact would miss a span of dates that has ended. To drop the tests of weekdays too would take a depot with no shifts for a dated one.
A further such test found a second shift whose hour shows only within the row's time, and later dates that were refused unless compared plainly. So definitions are spelled out first. A later date behind a test that is not seen to stay true is still refused, which is the safe side.

**Rejected.** To refuse every tick with no start would break each simulation. To drop early answers at the twins needs a first fact on which they agree. To begin the ticks later, and not the answers, loses sliding windows that open before the first fact.

**Tests.** `WhereQuestionsBeginTest`, `TicksFrom1970Test` and two cases of `TableInForceTest`.

**Cost.** One more round trip to the depots, and up to 20 million steps of the engine. With a silent depot, `through` no longer lets such a question wait unless it has a `start` too.
A simulation of 1970 whose depots all leap to a real date needs `since=0`.
