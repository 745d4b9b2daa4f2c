# A rolled-back site on a thin line took itself for cut off

**How it showed.** Seed 50000010, one of the first with lines: all machines of a site behind 256 kbit/s went back to old disks, and 1.4 s later it committed on top of its old log.

**Cause.** A site that hears no tally node for 1.4 s after a reboot counts as cut off, and serves. The tally nodes had answered at once. But they were also sending each of the three old disks the catalog's news, 35 kB in all, and the answers waited behind that.

**Fix.** News of the catalog shows that the line is up, as an answer does. So `RestoreCheck` waits on once the catalog's version has moved.

**The second fix.** News that was long enough still held up every answer for 1.4 s. So a connection to a tally node now counts too. It is made before anything can queue on it. Behind the fault proxy there is none, and only messages count.

**What failed.** One wait of 15 s for every silence would be simpler. But a site that starts while it is cut off then refuses scans for that long, which four cases of `RestoredSiteTest` forbid.

**Test.** `RestoredSiteTest#rolledBackMachinesDoNotTakeASlowLineForNone`, with a mutant.
