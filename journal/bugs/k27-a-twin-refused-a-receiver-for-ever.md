# K27: A twin refused a receiver for ever

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** Facts had expired. One twin of a shard was down while the other trimmed its outbox, and then both twins of the shard that they feed went back to old disks.
Answers went on, but those two nodes never became whole, and the outbox was never trimmed again.

**Cause.** The twin that had been down gave them all that they lacked. So they had no reason to give anything up, and no copy of their own shard could make the other twin serve them.

**Fix.** A twin that has refused some receiver for a minute copies the other twin, if that is good and refuses nobody. `TwinRepair` does it, so the twin keeps its own state until the copy is whole.

**Test.** `OldReceiversTest`.

**Cost.** An offer of a copy has one more flag. If each twin refuses a different receiver, neither copies, since either choice would leave one receiver with no sender.

**Attempts to break it.** We made each sender refuse a different twin of one shard. That [lost the shard's state](two-twins-erased-their-states-to-copy-each-other.md), and is mended.
Then each sender refused a different shard, which takes four old disks at once. Answers went on, but those four nodes never became whole.
One outbox cannot be copied alone, since it belongs to its twin's state, so that case needed a fix at the receiver.

## Senders that each refuse a different shard

**Fix.** Whatever a sender has trimmed follows from the depots' logs as they are later. A twin that has been refused for 75 s asks every depot where its log ends. It then checks, at each stage of each program that other shards feed, that it has had all that follows from those logs, from whichever senders serve it (`TrimmedPartsProof`).
Those are the checks with which a question learns that it is complete. Only then does it pass over the trimmed part, and the sender that refused it serves it again.

**Tests.** `OldReceiversTest.sendersThatEachRefuseADifferentShardAreMended` is no longer a known bug. `noReceiverPassesOverWhatTheOtherSenderHasYetToGiveIt` shows that nothing is passed over without that proof, and has a mutant.
The mutant of the first fix now switches this one off too, since either mends that case.

**Cost.** The proof needs a reply from every depot that is not written off, so such nodes become whole only once all are on. It takes a few seconds for each 32 programs.

**Tried by a tester.** On real processes with facts expired, both twins of a shard came back on old disks, after one sender had been away. The counts were right, and every node became whole. No log showed a refusal, so the proof itself was only read, which found nothing.
