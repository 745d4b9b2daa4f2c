# A reference's reader could not catch up once facts had expired

**Seen.** `PurgeCampaignTest` replaced readers under a retention. Five of eleven were refused: the catch-up "reads the facts from the beginning on".

**Cause.** `FirstFact.neededFor` counted a reference's rows among the facts that a run needs, and those have any age. So no catch-up and no question was narrowed to its look-back, and `KeptGuards` never found guards that were enough.
An earlier fix had left references out for one caller, in a second function.

**Fix.** The one function leaves them out. `KeptGuards` puts no guard on a reference's clock, which would have dropped every unchanged customer, and makes sure that no read is as of a purged time.

Two of the five also had a fault of the test: their facts had expired through a time before 1970, where a start is never narrowed.
