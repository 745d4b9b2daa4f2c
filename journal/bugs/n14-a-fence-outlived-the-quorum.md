# N14: a fence outlived the catalog's quorum

**Found by** the review of 08e68a77.

**How it showed.** One of two tally nodes stopped while a table was being agreed on. At the other, the table's readers gave no answer and no `progress` until the quorum was back.

**The cause.** Only a change of the catalog lifted a fence. It stood through two polls, a wait for the sites and all the planning, which takes seconds with many readers.

**The fix, for all but the commit.** A node's first reply behind a fence binds it to nothing. When the runs are planned and the sites have saved the fence, its owner confirms the quorum and asks every node for a final reply. Only then does it propose the change.

- An owner that gives up before it has proposed tells the other nodes directly, and their answers go on although the fence stays in the catalog.
- A node that has given no final reply, and has not heard the owner for 4 s, goes on by itself and never gives one.

**What is left, and why.** A node that loses the quorum between its final reply and the outcome must wait. That is one message to the owner, one commit and one message back.

Every node must confirm, or W9 comes back. So there is a last message from this node on which the change depends. Cut the node off from all who decide, just after it has sent that message.
In one run the message arrives, and the change is made. In another it is lost, and the change is not made. The node sees the same in both.
An answer of the old version past the time is false in the first run, and one of the new version in the second. So it can give neither, in any protocol, and the window cannot be shorter than that message's way to the decision and back.

| we also worked through | why it does not close the window |
| --- | --- |
| A time some way ahead | A fence with a time holds only what is beyond it already. The halt comes when that time does, and every change would be put off |
| The owner decides alone, after a change that only prepares | The owner never waits. But if it dies the others do, even with a quorum, and for ever if its disk is lost |
| A majority of the sites decides | The window is then the loss of that majority, which matters less, since answers need the depots. It takes a second consensus, and both outcomes running at all depots and twins before the decision. That is possible, and we have not built it |

**The tests.** `ChangesThatWouldWaitTest` has one for each way out, one that a bound node does not guess, and one for the rest that is expected to fail.

**What it cost.** One more kind of message, and two more fields in a poll. A fence stands for two more round trips and a sync. A node that restarts behind a fence cannot know whether it has replied, and waits.

## Attempts to break it

`FaultsBehindFenceTest` lets a fault come at every second millisecond of a fence: the owner pauses, or a voter hears no more of it, loses power or goes back to an old disk. Then the earlier polls and replies come again, in reverse.
No change took force below a row that a node had given. By reading, a node that is added or removed behind a fence, and a reply from an earlier life, do no harm either.
The test that was expected to fail now passes with its body unchanged. The mutant of an owner that gives up needs its new test, since the 4 s now end the old test's fence too.
