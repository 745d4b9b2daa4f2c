Partly replaced by [The plan bounds a late read of a reference by the retention](the-plan-bounds-a-late-read-by-the-retention.md), as to a read with no bound.

# Every read of a reference searches an arrangement, and a read with no bound is checked

A deleted customer stayed on the tally nodes in two ways. We planned 47 shapes of reader for one and three shards and each kind of local work, and looked for both in the plans. Nineteen had one or both.

## A copy in the engine

A read by a constant key, or by a column that is no key, got its rows as an ordinary table, which no purge reaches.

| option | why not, or why |
| --- | --- |
| compact that table in the engine | it would need a second table of each key's later changes, sent to every shard. Old layers of a saved state would still have the rows, and the engine knows no retention |
| go through all shared rows for each fact | ten million rows for each scan |
| **arrange it by the constant's column, or by the value** | the engine already searches so, and the purge is the one that exists |

A purge must see all changes of a key. So `ReferenceKeys` lets the shards spread a reference only by one column of its key, and any other search is gathered on one shard.
`EndedRows` had followed the links of a key, which such an arrangement lacks. It now makes two passes for every arrangement. We did not time it against the links.

**A test of a blinded column** runs at the office, so no arrangement can hold the rows that pass. Sending all rows and, apart, the tokens that pass would still keep those tokens, and would send rows that the manual says stay.
So these alone take the first option (`OwnReferenceRows`). The office also sends each such key's changes, and the engine's compactor drops a row once no read can see it. Such a stage is always saved whole, since a layer keeps up to a quarter of dead rows.
If its time has no bound either, it keeps the rows. That is still a known issue.

## A time with no bound

This check has since [given way to a bound in the plan](the-plan-bounds-a-late-read-by-the-retention.md).

In `missing(p, t), booked{parcel: p, customer: c}, account{customer: c} @ t`, a booking may come at any time, and then asks for any customer as of an old `t`. So its model needs every row for ever, and the purge waited for ever.

| option | why not, or why |
| --- | --- |
| refuse it | it is the first program that anybody writes |
| let such a read find nothing | twins purge at different moments, so one would say "unknown" and the other "gold" |
| build the retention into the plan | the retention can change, and it would change the model in silence |
| check each search of the arrangement | a join may search by the key before it has the time, and the sieves do not search through that door |
| **check each tuple that asks, and suspend the program** | it is what I8 already says of expired facts |

`PurgeWaits` cuts each unbounded wait off at the time of the read, and names the table whose tuples ask. `PurgedReadCheck` tests each when it arrives, and again at its verdict.
The price: a rule that waits for a far `due`, and only then reads as of the scan, is suspended where it had held the purge back.
A row that survived the purge and is older than the read would be safe to give. That only puts the suspension off until a customer has changed, so it was not built.

A join of a reference with two other changing atoms has no one tuple that asks. `ReferenceReads` derives one. If a plan still has none, it holds the purge back, and `explain` says so.

## Checked by

Four scripts in `PurgeTest`, each with a mutant, and eleven more shapes in `ReferenceCampaignTest` and `PurgeCampaignTest`.
