# Voters on old disks waited for a node that had been removed

**Found by** the simulator, seeds 10000039 and 10000328.

**How it showed.** In the simulator's seeds 10000039 and 10000328, all voters went back to disks from before a tally node was removed. The catalog never took a change again, and new tally nodes never served.

**The cause.** Voters that start together wait for every tally node that their copy lists. They asked the depots for a newer copy only once all of those had been heard, since depots hold only the digests of plans. So they never learned of the removal.

**The fix.** While a tally node is silent, `Survey` fetches a depot's newer copy only to see which nodes it names as removed, and stops waiting for those. It takes the copy itself only once all the others have been heard, as before.

**The test.** `OldVotersTest`, and a mutant.

**What it cost.** One more copy of the catalog is fetched for each newer version, while voters wait for a silent node.
