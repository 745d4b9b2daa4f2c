# A slow twin took a program's later stages back to its own pace

**Found** in the twins' own account of brakes, in a run at the full size.

**How it showed.** At one twin the complete alert's first stage was about 21 hours behind. Its second was 30 hours behind, and in the next four logs 43, 26, 42 and 27. The others stayed at 41 to 43, and then the read window held the first stage too. No answer was wrong.

**The cause.** Two twins' cuts may not be joined (I3), so one stands for the shard until a twin states one that is ahead somewhere. A twin that waits for the depots' rows finishes its whole cut, with the office's live closes.
One that has more rows finishes parts of its cut, in which all streams are level. So neither includes the other, and each statement replaced the last. A later stage got on only while every shard's last word was its faster twin's.
We infer that from the log and the code. It would explain the stalls of 90 to 120 s on idle cores in an earlier run, which no small fleet showed.

**The fix.** `Neighbours` passes over a cut that is over a minute behind on the streams where the two differ. Once in 10 s each twin's statement stands all the same, and twins repeat theirs every second. So a twin whose partner has died is still heard (I5).

**The test** is `NeighboursTest.aSlowTwinThatIsAheadWithAReferenceTakesItsShardBackOnlyNowAndThen`, which fails under the mutant that restores the old rule. The gain has not been measured: the fix came after that run.

**The cost.** If the faster twin dies, an answer that only the other's cut allows can wait up to 10 s more at each stage, for as long as that twin is over a minute behind with some stream.
