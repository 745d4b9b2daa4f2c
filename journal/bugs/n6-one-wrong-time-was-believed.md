# N6: one wrong or early time was believed by the whole fleet

**Found by** the review of 08e68a77.

**How it showed.** A scan of 2099 was taken, and put off every new table. One large upload of such scans stopped expiry at its depot. A close in microseconds, or one for a holiday, got programs with a tick suspended.

**Cause.** No fact, and no close of a manual depot, was compared with the time of day. Expiry would carry no entry of over 256 KiB. Ticks were made up to the greatest close of any depot, though nothing could come of them yet.

**Fix.** Where a depot or its fleet is on the wall clock, a new fact that is over a day ahead gets 400, and so does such a close at a manual depot. Under a manual clock a close gets 400 from 1,000 years on. Expiry carries at least one whole entry, and goes on at once if more is due. `TickLimit` gives a program's engines ticks only up to the furthest close that its tick's rules wait for.

A rule that waits for a group of depots, or for one that its row names, may have a few rows due that far, and the engine joins a tick with all its rows at once. So ticks beyond the time of day are made a few at a time, and only while the program keeps less than 16 MiB on that shard. The rest come as their time does.

With several shards the ticks are made in one stage and pile up in the next. So a stage also stops once it has passed 100,000 tuples of future ticks on, and the later stages are told only of the closes whose ticks it has made. `ask` takes the same steps.

Under a manual clock, ticks before the time of day, and those that most depots had closed, were still made at once. They are now made in steps too, until three quarters of the lane's memory quota are used. So a depot whose history is loaded first has its answers while there is room, and the rest wait where the program used to be suspended.

**Test.** `WrongTimeTest` and `LimitedTicksTest`. A close that used to get a program suspended no longer does.

**What remains.** Under a manual clock the state still grows, up to that share of the quota. The known bug that demands under 20 MiB had been replaced by the weaker demand above. It is back unchanged, and still fails.
To stop making ticks at 20 MiB would hold back the answers of the depot that has closed (I5). To have both, an engine would have to give each row its ticks only when that row's depot has closed, and we did not build that.

**A second attempt** was to rewrite the rule instead: decide the negation once for each depot and tick, and join the depot's rows afterwards. Written so, the known bug's program kept 0.56 MB in place of 36.1 MB, and gave as many answers.
We did not put that into the analyzer. It changes the plans of running kinds of program, and it only divides the state by the rows of a depot. With one row for each of 600 depots, as is usual, the state is what it was. The known issues give the rewrite as advice.
We tried the limit of 16 MiB and 100,000 tuples under a manual clock too. The known bug then passed, but the depot that had closed got 992 of its 7,200 answers, so that was taken out again.

**Cost.** A large program gives the answers for the future ticks of a depot that has closed ahead only as their time comes. Then there are those refusals. One such fact has its whole request refused, with the lines in `far_ahead`. Future facts that are already stored are copied once in each retention. The members of a site have one new kind of reply.

**Attempts to break it.** No wrong answer was found, also in 100 seeds with the limits set so low that hardly a tick was made ahead. Four faults were, and are fixed:

- `waiting` no longer named a silent depot, since a tick that is not made leaves no candidate. It now names those for whose sake ticks are not made, even if nothing would come of those ticks.
- With more than one shard, the ordinary rule for each depot's own ticks was not made in steps at all.
- One rule that named the closed-ahead depot, or a stream that had ended, let the ticks run for all the other rules.
- Under a manual clock that ran ahead of the time of day, one silent depot held a large program back. The present is now as far as most depots have closed.

The rule for each depot also went on through a holiday on real processes, with two shards. While a program of several stages is held back so, a tally node that restarts cannot confirm that it has all its answers, which a replacement of it waits for.
