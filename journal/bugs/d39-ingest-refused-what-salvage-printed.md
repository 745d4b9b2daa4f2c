# D39: `ingest` refused what `salvage` printed

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** One scan had the deadline 2999-12-31. The runbook's steps for a lost site then stored none of its facts. For the office, `salvage` printed changes with times that were closed, which nothing takes.

**Cause.** Formats 10 made every door refuse a bare number outside this century, and `salvage` went on printing those.

**Fix.** It asks the doors' own `TimeRule`, and names the unit where that would doubt the number. A reference is printed as the snapshot that holds now. Changes that are dated ahead go to standard error, since a snapshot has one time. An empty reference is printed as a header, and a backup with a part of a snapshot makes the command fail.

**Cost.** None.

**Tests.** `BackupIT`, whose scan has the clock 1, and `ReferencePurgeIT`, which gives the output to `reference`.
