# A reader with no bound kept deleted customers

**Seen.** `missing(p, t), scan{parcel: p, status: s}, account{tier: s} @ t`, with its work on three shards, left a deleted key on the tally nodes' disks until it was removed. So did any such reader that tests a blinded column.
Other readers with no bound were suspended by one late fact.

**Causes.** The first had its rows fetched into a table of the engine, as the links of a recursion are, and no close ever spent that table. The second waited for ever before it dropped a row.

**Fix.** A reference's rows are never fetched, and [the plan bounds each read by the retention](../the-plan-bounds-a-late-read-by-the-retention.md).

**Tests.** `PurgeTest`, `PurgeCampaignTest`, and `ErasureIT` on real files.
