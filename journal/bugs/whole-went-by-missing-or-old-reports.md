# `whole` went by missing or old reports

`whole` compares a node's twin with what the other twin reported some seconds ago.

| how it showed | found by | cause | fix |
| --- | --- | --- | --- |
| It turned false with no fault. And at the full size it was true while over 200 programs were behind | the benchmark | Each new program made the lane forget all reports. The next comparison was with the other's very latest, or with nothing, which passed for none behind. For the full size that is inferred | `TwinLags` keeps its own reports, and forgets none |
| After a pause of 20 s at 110,000 answers a second, it was true throughout the 30 s in which the node caught up | a model-written trial of [old repeats](old-repeats-filled-every-nodes-first-thread.md) | A report comes behind the answers that it covers, so a node with a backlog of those had a report from before its pause | A twin sends a receiver that is behind its newest report too, each second. Only `TwinLags` reads that |

The age of a report would not have done. A healthy node also has old reports, of the partner whose backlog it reads.

**Tests.** `WholeTest.aWholeNodeStaysSoWhileProgramsComeAndTheFactsGoOn` and `norWhileItReadsThatTwinsAnswersLateAfterAPause` failed before.

**Cost.** A byte in each seal between tally nodes, and a second report while a receiver is behind.
