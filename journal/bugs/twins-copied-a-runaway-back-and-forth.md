# Twins copied a runaway back and forth

**Found by** running `RunawayIT` over and over on starved cores, to see whether [its other cause](a-restart-let-a-runaway-finish.md) was the only one. One run in twelve waited over 90 s for a suspension.

**How it showed.** The logs had each twin suspend a runaway, copy the other twin to get it back, and suspend it again. They took turns at that for a minute and a half, and each copy revived up to five runaways.
An earlier full run of the tests had once waited that long for `ticks`, which we put down to the load.

**Cause.** A twin that alone has suspended a program copies its partner after 10 s, since that one may have the only state. But a runaway takes a minute or two of a core to reach the usual quota, so twins often get there more than 10 s apart.
The waits double, so it ends. Until then a whole twin's state is copied again and again, and one twin is no full copy.

**Fix.** A twin's offer names the programs that strain there: those in debt, or with no rest for 5 s. Its partner neither copies it nor starts them again for those, until they come to rest or ten minutes have passed.

**Test.** `SavedRunawayTest.aTwinDoesNotCopyTheOtherToGetItBack`. Without the fix, 36 pieces are copied.

**Cost.** If one twin has suspended a sound program while the other is in a long backfill of it, the repair begins up to ten minutes later, and no fact expires meanwhile. An offer has two or three bytes more for each program that strains.
