# D28: a site and the catalog that both go back

**Found by** a model-written review of the project's records. **It is open.** This entry checks, by argument alone, which of its cases have no fix.

| case | can it be fixed? |
| --- | --- |
| Both machines of a site are rolled back whole, and acknowledge facts while cut off | Not while a site that is cut off must serve after a power cut. Take a run in which the power fails just when the snapshots are made, and returns later with the line down. Its disks, clocks and messages equal those after the rollback, so the nodes do the same in both |
| Nobody notices, because no tally node had seen the lost facts | No. No state anywhere differs from a run in which those facts were never sent. Only an acknowledgement that waits for another site would leave a trace. Since [W48](w48-new-twins-accepted-a-stale-backup.md), any one tally node's memory is enough |
| The catalog loses its last changes with several voters' disks | No. A change that was only on lost disks leaves no trace. Voters already take the newest copy of any node |
| A moved node's old machine serves a removed program while cut off | Not while programs go on without a quorum. No message reaches it, so it cannot tell this from a plain partition. A lease would end both |
| Both members are installed afresh, and the catalog has lost the site's log | Yes, at a price. The files and commands are those of a founding, so the founding would need a step that an installer does not repeat. We did not add one |
| An abandoned disk wins over the live log, after the site and the catalog were both rolled back | Probably, with the catalog's reign in each epoch. We did not try. The live log's facts are set aside, and not erased |
