# N34: no spare stood in for an owner without its uplink

**Found by** independent, model-written tests of sites and of overload.

**How it showed.** An owner lost only its line to the tally nodes. No answer came for 90 s, and every health was 200.

**Cause.** Failovers went only by what the members heard of each other.

**Fix.** Tally nodes answer each of an owner's reports. An owner that hears none for 8 s, and cannot read the catalog either, calls itself unfit, as one with a slow disk does (N31).
Its partner relieves it once the catalog has answered the partner for 4 s. Without that wait, every site could fail over when the tally nodes come back from an outage.
An owner that nobody relieves says so in its health after 30 s.

**Test.** `SlowSiteTest.anOwnerWithoutItsUplinkIsReplacedOnce`, and its mutant.

## A spare far behind at the peak

With 64 scanners at a hub's full rate, a failover took 22 s, all of it copying. The guess was that a spare got only 1 MiB for each round trip, and that its requests queued behind the scanners' calls.
It now gets twice what was committed since its last request, up to 8 MiB, and its health is 503 once a copy has lasted 3.5 s (`aSpareWhoseFetchesQueueAtTheOwnerKeepsUpWithAPeak`).

That did not cure it. In one run with the fleet and the load on three cores, the failover after 32 million scans took 25.8 s, though the spare's health had said that it was behind. Samples of its threads then showed it idle, with a tenth of a core. We take the cause to be that its fetches waited behind the calls that it forwards, each of which it repeated every 300 ms.
The owner now sends ahead of the fetches (`SpareFeed`), and a call is repeated only after the time that all calls before it may take. `soDoesOneThatIsSlowerThanTheOwner` failed before that.
Turning scanners away for the spare's sake was rejected: one slow spare would then stop the closes.
