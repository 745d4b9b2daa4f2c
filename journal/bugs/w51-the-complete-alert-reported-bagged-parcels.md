# W51: the complete alert reported parcels that were bagged after a weekend

**Found by** a model-written trial of three weeks of a carrier's traffic, in which 5,480 of 5,704 alerts were false.

**Cause.** `lost.dl` counted its deadline in working hours, but let a container vouch for a parcel for only two calendar days. A parcel that came on Saturday and was bagged on Monday was past that. Each of its tests had either a weekend or a bag, and none had both.

**Fix.** A container vouches until the parcel's deadline after next, by the same calendar, and for eight days at most. A voided scan of a container no longer vouches. `found` became a program of its own, which [imports the alert](../a-program-imports-another-as-a-module.md).

Ending the bounds at the parcel's first deadline would mend the reported case. But it still reports a parcel whose trailer leaves on Friday and arrives on Monday.

**Test.** `CompleteAlertTest`. `CarrierWeeks` decides what happens to each parcel around Christmas, at three depots with different holidays, so it knows the alerts without evaluating a rule. One run of `eval` on 120,000 of its parcels, of which 7,172 vanish:

| text | alerts | not among the true rows | true rows not given | looks back |
| --- | ---: | ---: | ---: | --- |
| before | 30,026 | 23,604 | 750 | 39 days, or 8.4 without `found` |
| after | 7,172 | 0 | 0 | 14.4 days |

**Wrong guesses.**
- The generator first gave each alert the deadline of its last sighting, and differed in 8 rows. The rules take the later of that and the parcel's own deadline, on purpose. The generator was changed.
- We took `v <= e` for enough, since `e` is bounded where it is derived. It is for the needs. But the probes of `why` then read all facts, and are refused after an expiry, as `WhyAfterExpiryTest` showed. The rules repeat the bound, and the weakness of `why` is a known issue.

**Cost.** The alert looks back six days more than it did without `found`. `eval` took 28 s of CPU in place of 27, in one run each on a busy machine.
