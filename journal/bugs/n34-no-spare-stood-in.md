# N34: no spare stood in for an owner without its uplink

**Found by** independent, model-written tests of sites and of overload.

**How it showed.** An owner lost only its line to the tally nodes. No answer came for 90 s, and every health was 200.

**Cause.** Failovers went only by what the members heard of each other.

**Fix.** Tally nodes answer each of an owner's reports. An owner that hears none for 8 s, and cannot read the catalog either, calls itself unfit, as one with a slow disk does (N31).
Its partner relieves it once the catalog has answered the partner for 4 s. Without that wait, every site could fail over when the tally nodes come back from an outage.

**Test.** `SlowSiteTest.anOwnerWithoutItsUplinkIsReplacedOnce`, and its mutant.
