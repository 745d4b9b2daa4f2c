# W48: new twins accepted a stale backup

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** While a site was lost, both twins were replaced. The site was then restored from a backup that lacked facts and closes. It served, and later answers contradicted those that a third node had given.

**Cause.** Only a twin's own node remembered how much of each log it had seen, and `RestoreCheck` asked only the present twins. Answers are at every tally node, so they outlived that memory.

**Fix.** Every tally node now keeps those points (`SharedPoints`). A twin sends them to all as it saves them, which is before the answers that rest on them leave. A node that starts asks the others, and all repeat what they know every 10 s, to each site's owner too. So machines that were rolled back also stop once any node that knows more is back.
A restored site asks every tally node. It needs every twin and a majority, and waits 10 s for the rest.

**What we passed over.** Asking the former twins does not help if their disks were emptied. Waiting for every tally node would keep a good backup from serving beside one dead node whose shard has long been taken over. Sharing on a timer alone misses a site and two twins that are lost just after an answer.

**What was left.** If every node that had heard a point was down, the backup served until one was back. It [now waits for all](d28-a-site-and-the-catalog-that-both-go-back.md).

**Cost.** One more message from a twin to each tally node whenever it saves points, and a new topic on the wire.

**Test.** `RestoredSiteTest.anOldBackupIsFoundOutAfterBothTwinsHaveLostTheirDisks`, and the test after it.
