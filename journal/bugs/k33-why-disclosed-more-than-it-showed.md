# K33: `why` disclosed more than it showed

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** An explanation that showed 25 parcels had 200 disclosed, and charged to its caller's cap.

**Cause.** A probe is a program, and twins have every answer of a program disclosed.

**Fix.** A probe's answers keep their tokens. The verdict is found on those, and the asking node has only the rows disclosed that it will show (`HiddenValues`).

**Test.** `LesserPromisesTest`, `WhyDisclosesTest` and its mutant.

**Cost.** A round trip to a depot for each part of the tree that shows new values, and 503 if no depot replies in 5 s. The rows of a sample are chosen by the order of their tokens.
Some more are still disclosed: bindings that turn out to be circular, and all candidates if one variable holds both tokens and open values. A twin of an earlier build discloses all, as before.

## Attempts to break it
A replaced version had all its later answers disclosed until the closes passed its end, although every node dropped them: 6 values for 1 answer. Its twins went by the tenure that it began with.
They now go by the newest catalog (`OldVersionDisclosesTest` and its mutant).

Two programs whose rules mix tokens with constants or open values had no more disclosed by `why` than it showed (`WhyDisclosesTest`). The cases under "Cost" were not provoked, and have no test.
They disclose only to the person who asks, on that person's account, as [security.md](../../docs/security.md) allows.

## A twin that had not heard of the replacement

It still had the old version's later answers disclosed. Every tally node knows the fence before the change is made, so its twins now go by that (`DisclosureLimits`): an answer that the node's own log would hold back is not disclosed either.
When the fence is gone, those beyond the version's end are dropped. `OldVersionDisclosesTest` shows it, with two mutants.
A blinded answer now takes its round trip to a depot after a fence, and not during it. One that was disclosed just before the fence went up can still go to the new version, but it was a final answer then.

A second reader found nothing by reading, and ran no new case. The mutant of the replaced version, which now edits `DisclosureQueue`, has the same meaning and the same test.
