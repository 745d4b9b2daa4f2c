# A resumed program goes on from a progress that two nodes have saved

**Problem.** `resume` and a change of priority evaluated a program again from its first `reads_from`. After a month that is a month's backfill,
and with retention it was refused, even for a program that looks back an hour.

| option | why, or why not |
| --- | --- |
| Keep a suspended program's state, and go on from it | The state is often why it was suspended, and it would pin every later fact. It does not help a change of lanes, which share no checkpoint |
| **Plan it again with its last `progress` as the start** | Chosen. `start` promises all answers that were not final at that time, and `progress` promises exactly the others |

The catalog keeps the start that the author asked for beside the run's own. A program that would read no less, such as `reached`, keeps its plan and start.

**The hard part was the answers, not the facts.** Until now any run gave all answers, so a node could drop an old run's the moment that the id changed.
A later run does not give them again, which needed three rules.

1. *Two nodes have saved the progress* (`ProgressPoll`). One node's word is not enough: it may lose power just after the catalog has taken the change. Waiting for all nodes would let one dead node stop every resume.
2. *A node takes the run's progress only once it has the earlier answers.* Otherwise a node that was away would tell its subscribers that they had everything. It copies the lane's answers from a peer.
   A copy of one program's answers would be smaller, but would need its own way to bring the evidence. So that this stays rare, the poll waits up to a second for nodes that are only a little behind.
3. *If no node has them, the program goes back* to what is saved, or to its first start. If those facts have expired too, it says that its answers are lost.

Progress was not stored before, since the twins repeat it. It now rides in the record that each write of an answer log updates anyway.

Two runs with different plans now overlap during a change of priority. So each run reads its answers with its own plan, and is held only to its own progress.

**Not done by itself:** a program whose state is lost after its first facts have expired stays suspended until someone resumes it. Losing both twins is something that an operator should see.

**The upgrade from version 1** uses the same path, but that version stored no progress. A twin's checkpoint says how far the depots had closed, and its answers are at most moments behind that,
so the program goes on from there, less an eighth of the retention. Answers that come again are dropped as repeats.
For a program that cannot go on, we weighed keeping the old checkpoint against refusing to start. The kept checkpoint would be useless, because the depots' stores are upgraded too and the old build then refuses them.
So every node checks before it stamps its store. With real processes and the old build, `missing` went on with no answer lost, `reached` was named, and the old build still started after the refusal.
