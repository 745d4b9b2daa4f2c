# M3: Smaller faults in security

**Found by** the review of 08e68a77, as suspicions and smaller points.

| how it showed | what became of it | test |
| --- | --- | --- |
| Any token could fill a disk through the audit log | fixed; see [X5](x5-answers-filled-every-disk.md) | `AuditAllowanceTest`, `AbuseIT` |
| A close for ever was not audited, and took any token of the depot | it is audited. See [X8](x8-a-depot-could-end-itself-and-the-tally-nodes.md) for who may make it | `AbuseIT`, `KafkaLossIT` |
| The fault proxy's tap appended to any file | it adds only to a file of its own kind. It can still create one. That stays: the proxy is for tests, and whoever reaches it can already cut every link | `TapFileTest` |
| A node that had been removed could propose an expiry, or draw on a cap | fixed | `MandateTest` |
