# W13: answers were delivered before they were synced

**Found by** the review of 08e68a77.

**How it showed.** Every machine lost power just after an alert, and the site was restored from its backup. The alert was gone, nobody noticed that the backup was too old, and a false alert came in its place.

**The cause.** Answers and `progress` were synced up to a second after their delivery. So was the point in the depot's log by which a twin knows an old copy.

**The fix.** A stream or a page is sent only once the answers and the `progress` in it are durable (`Subscription.whenDurable`). A twin sends nothing to the answers until the points of the closes that it has heard are durable (`FurthestPoints`).
Both share their syncs with whatever else waits. We found nothing cheaper that is safe: a node with no twin has no other record of the close.

**The tests.** `DurableDeliveryTest`, and `ApiTest` for the stream. The simulator's subscribers wait for the sync too.

**What it cost.** An answer that waited for a close now also waits for two syncs, one after the other, and a streamed one for one or two. Reading a backlog waits once. We have not measured it at the full size.
A streamed answer is durable too, but the point of its fact is known only from the next seal. A site that loses both disks within those two seconds is not known for an old copy.

## Attempts to break it

We read every way out of a log: streams with and without a filter, long batches, keep-alives, pages and their cursors, answers that waited for their version, and copies from another node. Each waits for the sync. We ran no new power cuts.

Later, under load and real power cuts of one, some or all nodes, with old, empty and damaged disks and moves of a shard between them, no delivered answer was false or gone in two runs of 21 faults together.
