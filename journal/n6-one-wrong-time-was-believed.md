# N6: one wrong or early time was believed by the whole fleet

**How it showed.** A scan of 2099 was taken, and put off every new table. One large upload of such scans stopped expiry at its depot. A close in microseconds, or one for a holiday, got programs with a tick suspended.

**Cause.** No fact, and no close of a manual depot, was compared with the time of day. Expiry would carry no entry of over 256 KiB. Ticks were made up to the greatest close of any depot, though nothing could come of them yet.

**Fix.** Where a depot or its fleet is on the wall clock, a new fact that is over a day ahead gets 400, and so does such a close at a manual depot. Under a manual clock a close gets 400 from a century on. Expiry carries at least one whole entry, and goes on at once if more is due. `TickLimit` gives a program's engines ticks only up to the furthest close that its tick's rules wait for.

**Still open.** A rule on the shards that waits for a group of depots, or for one that its row names, gets every tick up to the greatest close. Some of its rows may be due that far, and the engine joins a tick with all rows at once. Stopping at the time of day was weighed and left, since answers whose needs are closed would then not come.

**Test.** `WrongTimeTest`, which has the open case as a known bug.

**Cost.** Those refusals. One such fact has its whole request refused, with the lines in `far_ahead`. Future facts that are already stored are copied once in each retention. The members of a site have one new kind of reply.
