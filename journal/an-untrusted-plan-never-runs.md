# A plan of an untrusted planner never runs

**The problem.** Early planners had faults that lost rows after a `start`, or cut waits short. [The first cure](bugs/w1-old-plans-kept-their-faults.md) guessed which stored plans were affected,
by looking for unusual terms and comparing the shapes of their waits with a fresh plan. The guess was relaxed four times, and a plan whose facts had expired still ran on and lacked rows, with only a line in the log.

**The decision.** Plans have carried a mark since those faults were fixed. One without it is treated like a plan that cannot be decoded, for which there was a path already:
the program gets a new plan, from its start or else from its saved progress, or is suspended with the reason. If this build makes the very same plan, nothing happens.

| option | why not |
| --- | --- |
| guess better | Each guess needs the old planner's faults to be known in full |
| raise the version of the plan format | It would also stop the plans of commit 1803a769, which are right, and whose facts may have expired |
| go by the mark | Chosen. It is one condition in `PlanLoader`, in place of two classes of 395 lines |

**A trap.** A lane waits with answers whose plan it cannot read, until some node says which outputs they belong to. No node runs this plan, so a suspended program would have blocked its lane. The old plan is therefore still decoded, for that alone.

**Cost.** An old plan that happened to be right is suspended too, if it differs from today's and its facts have expired. A new plan waits for a depot that has left and is switched off.

**A second trap, which a recorded fleet of formats 2 found.** One unusable plan made a twin's whole checkpoint unreadable. With all facts stored that only cost a replay, and the scripted tests passed.
With expired facts the whole lane waited for ever, for programs whose plans were fine. A twin now passes over that one program's sections, which it counts in the old plan. All six programs of that fleet then gave the old build's answers.
