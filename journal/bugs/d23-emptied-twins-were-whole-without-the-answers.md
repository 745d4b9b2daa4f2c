# Emptied twins were whole without the answers

**Found by.** A model-written check of the project's known issues.

**How it showed.** Both twins lost their disks after an expiry. They never copied the answers of the third node, yet said `whole`, and the program could not be resumed.

**Cause.** A node copied only after a refusal or a gap. Empty twins refuse nobody.

**Fix.** `PeerAnswers` compares logs with every peer. A running program's log must come as far as the peer's had at first contact. A suspended program's must have the same sum of rows, since progress alone misses answers that ran ahead. A log that lacks something and stands still is copied by itself.

**Test.** `PeersAnswersTest`, and two mutants.

**Cost.** A peer that is down delays `whole` by up to 2 s. While a program's state is lost, a restarted node is not whole until it has heard every peer. While any program is suspended, nodes exchange summaries every 5 s.

## That fix left a new disk never whole

**Found by.** An independent, model-written test of the core.

**How it showed.** A row was derived first from a scan dated 12 hours ahead, and then from a punctual one. A node that copied the answers later was not `whole` for those 12 hours.

**Cause.** We took a log's latest stamp for something that every complete copy reaches. But a row has the stamp of any one derivation. A copy would have settled the doubt, and was made only of a log that stood still, which none does under a wall clock.

**Fix.** A log that has passed the peer's progress counts as standing still, whatever comes later. So each goal is reached, or settled by a copy.

**Test.** `PeersAnswersTest.aNewDiskIsWholeWhileClosesGoOnThoughARowWasOnceDatedAhead`, and a mutant. Our first two drafts, with plain projections, passed without the fix. It failed once a join derived the row on two shards.

**Cost.** Until the progress passes such a stamp, each start of that node takes 20 s and one copy of that log to become whole.
