# Edits that could not be handed over passed in silence

**Found by** earlier model-written checks. The four cases had been moved into the manual as limits, and an independent test then showed each on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| An edit counted from the pickup in place of the arrival, and a parcel got no alert, though either version alone gave one | No one row or fact ties the two | `StandIns`: the row of a parcel's last pickup catches up if the old version was waiting on another fact of that parcel |
| A table listed an order again after its deadline, and no alert came | Nobody was waiting | `NewListings`: a name that is new in a table with times catches up |
| An hourly count became a daily one, and the rest of that day went uncounted | The day's start had had its total, as an hour | `LongerWindow`: the fleet begins the change where both windows do. Any other `start` gets 422, with one that passes |
| An edit put off the end of a count, and a group that the row does not show got a second total | The log cannot tell that from another group's first | `EditedReports`: 422, unless `handover=false` |

**Why the first is not refused.** By its rules alone, it looks like any edit that swaps one status for another, and most of those lose nothing. A refusal would have barred them all. The catch-up costs at most one true row for each parcel with an open wait. It is left out where any later scan ends the new wait, as in `missing`, since a scan after that wait begins another story.

**A mistake on the way.** The first version joined the two facts by the shown parcel alone. For a wait at one depot, that sent parcels to the shards which gave no answer. `RowsOpenAtAChangeTest` caught it, and the join is now by all that both waits search by.

**Tests.** `MovedWaitsTest` and `EditsOfReportsTest`, with four mutants. The oracle now allows the first two kinds of row, and the simulator the two refusals, where its own reading of the rules finds a report.

**Cost.** An edit of the first kind reads all facts that are kept, and the progress waits for that.

**What stays.** A table is never refused for a hidden group, since one analyst's program must not bar it. If a newly listed order needs facts that are gone, it gets no row.
