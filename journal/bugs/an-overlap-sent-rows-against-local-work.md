# An overlap sent rows off site against `local_work=depots`

**Found by** an independent, model-written test that read the wire.

**How it showed.** After an edit of which scan gives `seen(parcel, day)`, both versions' rows of that day left the depots, and most never became answers.

**Cause.** Two depots may derive one row, so a bridge meets the rows on a shard, unless they show their depot.

**Fix.** If the program names the depots, and one depot decides such rows, the change is refused. Its author can name `shards`. A table that is accepted with `--no-handover` gets no bridge. A new deadline for a parcel's pickup is not refused: it gets no bridge, and [a warning](a-change-of-values-lost-open-rows.md).

| option | why not |
| --- | --- |
| Compare at each depot | It loses a row whose two facts are at different depots |
| Let the old version answer for the whole window | Replaced rules would alert on facts after the change, and `local_work` would change answers unasked |

**Tests.** `RowsOpenAtAChangeTest.rowsThatMustStayAtTheirDepotAreNotCompared`. `rowsThatShowTheirDepotAreComparedThere` reads the wire for the case that is allowed.

**Still open.** Those rows leave if no place was named, which `otherRowsOfTheWindowStayAtTheirDepotUnasked` shows. So do rows on facts when a table unlists a deadline, since a refusal would bar each daily list.
