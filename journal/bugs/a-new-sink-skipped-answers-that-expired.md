# A new sink skipped answers that expired while it ran

**How it showed.** A new webhook sink had delivered 100 answers of a burst when its receiver went down, and the burst expired. The sink logged that those had expired before it began, and went on: 23,800 of 80,001 were delivered. That breaks C2.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** Until its first `progress`, a sink took every expiry for one that had happened before it began. Python's `subscribe` did the same. This is a relative of W15.

**The fix.** Only the first event can say that. Each tally node lets answers expire by itself, so a new sink also asks every node how far that had come, and allows for the furthest. A second tester showed that a sink which was killed before its first `progress` still took itself for new. So the cursor's file is now written from the first event on, with a second line that says what was gone at first, until `progress` has passed that.

**The test.** Three cases of `SinksTest`, with a fourth for what is no loss, and `PartialResultsIT.soIsOneThatHasHadAnswersButNoProgress`.

**What it cost.** A new sink reads one page at each tally node. If it reads the oldest answers more slowly than they expire, it now stops. An earlier build cannot read the file's second line.

**Tried by a tester.** The first case and its control now stop the sink, and none of ten new sinks and ten Python subscribers stopped needlessly while answers kept expiring at three nodes. But where older answers had expired, a new sink saves no cursor before its first `progress`. Killed then, and started again after its backlog had expired, it went on with 101 of 301 answers, in both runs. The fix above has since been extended to those cases.

**Tried by a tester.** A sink that was killed before its first `progress` now stops when it finds its answers expired, whether or not any had expired at first. Ten new sinks and ten Python subscribers ran beside steady expiry at three nodes, and none stopped.

**A kill in the first seconds.** By reading, a sink still wrote its file only after its first event, and after up to 3 s of waiting for a silent node. Killed before that, it took itself for new again. It now writes the file at the first reply of any node, and before it sends any answer, and syncs the directory. Two more cases of `SinksTest` failed without that. If it is killed before a node that had let more expire has replied, its restart stops needlessly.

**Tried by a tester.** With the file written at the first reply, a sink that was killed while its receiver was down stopped at its restart, since answers had expired. None of ten new sinks stopped without cause while answers expired all the time.
