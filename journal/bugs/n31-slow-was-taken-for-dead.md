# N31: slow was taken for dead, while every health was 200

**Found by** independent, model-written tests of sites and of overload.

**How it showed.** With syncs of 0.9 s at one member, a depot took scans but never closed. With 5 s it took none, beside an idle spare. Voters with syncs of 0.35 s never elected a leader. One handheld's backlog held the closes for 100 s.

**Cause.** Each limit measured age, and was tried again unchanged, so slow became never. Health listed known troubles, and did not look at what was overdue.

**Fix.** `Pace` says how long a step usually takes. It needs two slow steps in a row, so a pause teaches it nothing, and the first failover stays quick.

- `Closer` counts as an outage only a commit that is late by that pace. Closes stay behind the batches whose scanners wait (`WaitingScanners`), since more scans may be queued behind each.
- A member whose own syncs are too slow says so (`Fitness`), and a spare relieves it.
- Voters time a vote (`VoteTime`), and `Turns` stretches MicroRaft's clock. Doubling after each failed election was rejected, since it would also slow the election after a partition.
- The owner's health is 503, with the cause, when commits take 3.5 s or closes are 15 s overdue.

**What failed.** Stretching the timeouts was not enough with syncs of 1 s. A follower that knows no leader starts a pre-vote at its next tick, even if it has just voted. `Voter` now drops those.

**A backlog.** Any fact that only the grace let in renewed it, so one idle handheld held every close for 100 s. A model-written check of the promises saw a steady trickle of late facts do the same for 85 s.
Closes now follow just behind a backlog (`Backlog`). A fixed bound of 10 s was rejected, since it makes queued scans late. A scanner that sends as fast as it is answered is waited for as before, and so is one that sends in order and as fast as it scanned.
The cost: a scanner that idles between calls, and also falls further back or sends out of order, gets 409 after the grace. Three tests in `SlowSiteTest` failed before this.
An independent, model-written test then had thousands of scans refused: from a sender that emptied two queues in turn, and from one whose delay peaked and so looked steady. A sender in a hurry now holds the closes until it is done, and a steady delay only turns that hold into following.
`soIsOneThatEmptiesTwoQueuesInTurn` and `aQueueWhoseDelayPeaksIsStillFollowed` failed first. The price is that a quick trickle of late facts holds the closes for about 20 s, and any trickle keeps them a few seconds behind for 100 s. Its new test had demanded 13 s and 35 s, and was loosened.

**Open.** Scanners that keep being turned away still hold the closes. A body that gets 429 is not parsed, so the depot does not know its times. Even if it did, a scanner that repeats one batch would hold them there, and any bound would refuse punctual scans (D21).

**Test.** `SlowSiteTest` and `SlowVotersTest`, which sweep delays from 1 ms to 10 s, and three mutants.
`LastingFaultsTest` draws slow disks, slow lines and one-way cuts for a whole simulated fleet, and fails if work stops while every node says that it serves.
