# `why` showed second totals, and candidates of another version's time

**How it showed.** After a window was lengthened, `why` called the new total of a key `derived`, or `waiting`, although the key keeps its first.
And a row that hides the time of its facts was `refuted` under a table in whose time it had no fact.

**Cause.** A probe runs one version's rules. Only the answer log knows that a key has a total already. And a candidate was placed in time by the clocks that its key shows.

**Fix.** `SecondTotals` asks the log for the key of each row that a later version derives or waits for. Where the log's answers have expired, it probes the earlier versions. A second total is `refuted`, and the reply shows the first.
`CandidatePlaces` takes the stamp that the probe gave a candidate. Only if that is another version's does a second probe look for a derivation in this version's time.

**Not chosen.** The log's own index, `FirstTotals`, is quicker, but forgets a key when its answer expires, and `why` still explains such rows.

**Limit.** A row that gives only a part of its key, and matches nothing but second totals, gets 422 with that cause.

**Tests.** `WhyOfSecondTotalsTest` and `WhyOfEndedVersionsTest`, with two mutants. One test had asserted the wrong `refuted`, and now asserts `no candidate`.
