# N14: a fence outlived the catalog's quorum

**How it showed.** One of two tally nodes stopped while a table was being agreed on. At the other, the table's readers gave no answer and no `progress` until the quorum was back.

**The cause.** Only a change of the catalog lifted a fence.

**The fix, for a part.** Only the node that set a fence proposes a change behind it. If it gives up before it has, it tells the other nodes directly, and their answers go on although the fence stays in the catalog.

**What is left.** If the quorum is lost after the change was proposed, or that node dies too, nobody can tell whether the change was made. The old version's next answer is then false if it was, and the new one's if it was not.
That is the blocking of any atomic commit. We worked through letting the proposing node decide alone, with both plans in the catalog beforehand: it blocks in the same way when that node is the one that stops.
Choosing a time some way ahead only delays the halt, and would put off every change. So those readers wait, and give no wrong answer.

**The tests.** `ChangesThatWouldWaitTest` has one for each part, and the second is expected to fail.

**What it cost.** One more kind of message.

## Attempts to break it

We looked again for a way out of the doubt, and there is none. Take a node that has confirmed the fence and then hears nobody. In one run the others made the change, in another they lifted the fence, and it sees the same in both.
Any answer of the old version past the time is false in the first run, and any of the new one in the second. A lease or another phase only moves that moment. Every node must confirm, or W9 comes back.
