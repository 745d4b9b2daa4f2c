# N6: one wrong or early time was believed by the whole fleet

**How it showed.** A scan of 2099 was taken, and put off every new table. One large upload of such scans stopped expiry at its depot. A close in microseconds, or one for a holiday, got programs with a tick suspended.

**Cause.** No fact, and no close of a manual depot, was compared with the time of day. Expiry would carry no entry of over 256 KiB. Ticks were made up to the greatest close of any depot, though nothing could come of them yet.

**Fix.** Where a depot or its fleet is on the wall clock, a new fact that is over a day ahead gets 400, and so does such a close at a manual depot. Under a manual clock a close gets 400 from 1,000 years on. Expiry carries at least one whole entry, and goes on at once if more is due. `TickLimit` gives a program's engines ticks only up to the furthest close that its tick's rules wait for.

A rule that waits for a group of depots, or for one that its row names, may have a few rows due that far, and the engine joins a tick with all its rows at once. So ticks beyond the time of day are made a few at a time, and only while the program keeps less than 16 MiB on that shard. The rest come as their time does.

**Still open.** That does not hold for a question, or for a program that passes what follows from a tick between shards, since later stages would have to be told how far the first has come. If those wait for such depots, they still get every tick.

**Test.** `WrongTimeTest`, which has the open case as a known bug.

**Cost.** A large program gives the answers for the future ticks of a depot that has closed ahead only as their time comes. Then there are those refusals. One such fact has its whole request refused, with the lines in `far_ahead`. Future facts that are already stored are copied once in each retention. The members of a site have one new kind of reply.
