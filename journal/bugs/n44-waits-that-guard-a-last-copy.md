# N44: waits that guard a last copy

**Found by** a model-written review of the project's records.

## Two tally nodes with unreadable stores

**How it showed.** Each had a bad sector, saw the other's error, and kept its store until the operator came.

**Cause.** [Such errors may pass](d1-one-io-error-condemned-a-store.md), and the two stores may be the only copies of something. The nodes never asked whether they were.

**Fix.** A tally node's health now says whether it is whole and the depots can send everything again. If a voter says so, it has the catalog and the answers, and any shard can be rebuilt. The failing nodes then set their stores aside as they would alone.
We did not break the tie by name. Once the first has given up, the second sees no other error, and follows.
Our first form passed its test and did nothing on real processes. The third voter has lost both twins of a shard, so it answers 503, and only a 200 had the field.
That also hid [the warning about two damaged twins](n36-two-damaged-twins-told-nobody.md), as an independent, model-written test of the operator's tools found. A 503 now has both. Only runs on real processes check that.
Another such test saw that a depot which is switched off could not send its log again. So every site must have just been heard, too.

**Left.** With a retention of facts, a site that is silent or has closed ahead, or no third voter, they still wait. There the earlier argument stands: a node cannot tell errors that will pass from bad sectors.

**Tests.** `HealthProbeTest.aSecondFailingStoreIsNoReasonToWaitWhileAVoterHasAll`. `evenThenTheWaitEnds` is the expected failure.

## Three that stay

None of them gives a wrong answer or loses a fact. We read the code, and built no fix.

| wait | why no small fix is right | what would do | expected failure |
| --- | --- | --- | --- |
| Each twin has suspended another program, so nothing expires | It takes programs whose look-back is gone, and disks too short to keep a checkpoint. Each state is then on one node, so I8 forbids the expiry. A copy of either twin over the other would end a program for good | A copy of one program's state into the other twin, with its share of the arrangements and outboxes | `NeedlessSuspensionTest.andAlsoIfTheyReadAllHistoryAndNoCheckpointCouldBeKept` |
| Both twins have a damaged file, and the lane waits 3 minutes | A shorter wait gives up state that a passing fault would have returned. Two tests demand that it does not | A second twin for the other programs, beside the kept checkpoint, and then the same copy | `TwinFilesTest.andNeedNotWaitForTheDamagedFiles` |
| A depot that alone had a lost addition to the schema does not serve the one that took its number | Open depots are asked first, so it takes one that has left and is off. To wait for it would bar additions for good. To read its rows by the new addition would pass stored values off as another column's | A schema for each stretch of the log, in every reader of facts | `LostAdditionTest.aDepotWithTheLostAdditionServesTheLaterOne` |

Seed 900000253 is the second row, and still fails. It wants every tally node to be a copy again about a minute after the damage. `TwinFilesTest.theLastCopiesAreKeptWhileTheyAreDamagedAndServeAgainIfThatPasses` wants such a node to be no copy after two. A node cannot know whether its file will come back, so no build can pass both. We changed neither.
