# A depot that the catalog had lost halted

**How it showed.** All tally nodes lost their disks, and went on from the copy of a site that had missed the joining of a depot. That depot's nodes exited with 70 when they heard so. A backup that had the depot was restored, and did not name it.

**Found by** a tester of the operator's tools.

**Cause.** Every part of a depot's node counts on its site being listed, and so did the sponsor of a newcomer. `LostChanges` did not compare sites or nodes.

**Fix.** The node drops its state machines and starts them again on the same store, as it does after a failed write. It then answers 503 until the depot is listed. A sponsor gives up on a newcomer that is gone, and takes it up again if it returns.
The merge of a backup names each depot, node, removal and write-off that the catalog lacks.

**Tests.** `RosterTest` and `ReplacedFoundersTest`.

**Cost.** The merge does not make those changes again. The operator does, as for a table.

**Tried by a tester.** On real processes the lost depot's nodes stayed up, the merge named it, and after `add-depot` no fact was missing and no alert false, also with another sponsor. It serves on until a newer catalog reaches it. At first its log was not registered again, so on two empty disks it began a new one and then refused its own backup; since that was mended, it refuses to serve from them and the backup restores it.
