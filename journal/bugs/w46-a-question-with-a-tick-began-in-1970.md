# W46: a question with a tick began in 1970

**Found by** an independent, model-written test of everyday use.

**How it showed.** On two weeks of scans, `ask no_deliveries.dl` gave 1.5 million alerts, one for each region and hour since 1970.

**Cause.** Ticks begin at 0, and a question with no start asked for all answers. Without ticks, that is the same as beginning at the first fact.

**Fix.** Such a question asks the depots for their oldest facts, which their indexes know, and takes the least as its `start`. See `FirstTick`.
A `since` would have hidden the tick of the first fact's own hour, and counted as consent to a write-off. The reply does not name this start, since every client takes one that it did not ask for as news of an expiry.
A clock that is before 1973 keeps its ticks from 0, so questions about a simulation still agree with `eval`.

**The first fix dropped answers**, as an independent, model-written test of the fixes found. A start cuts the whole question, so it overrode a date in the rules (1 of 6 idle days came), and dropped the rows of rules with no tick.
Now it is given only if every output rests on a tick, and no rule or table that is read may name a date. `UndatedTicks` judges that by the form of the rules, so it misses a date that is computed from small numbers through further variables.
Any other question ticks from 0 unless its rules or a `start` say otherwise, even if its date is only an upper bound.

**Test.** `WhereQuestionsBeginTest`.

**Cost.** One more round trip to the depots. With a silent depot, `through` no longer lets such a question wait unless it has a `start` too.

**Left.** A program that is deployed before anything is closed has no first fact to go by, and ticks from 0 unless it is given a `start`.
