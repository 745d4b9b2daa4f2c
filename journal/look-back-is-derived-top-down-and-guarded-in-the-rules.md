# The look-back is derived from the outputs down, and guarded in the rules

**The problem.** A deploy used to hide every fact before it. A daily count deployed at 21:00 gave 1,933, sealed final, where the day had 11,031.
`start` must choose answers instead: all that were not final at that time, and none that the model of all facts lacks.

**What to read.** We weighed three ways.

| way | why not, or why |
| --- | --- |
| Read everything, and filter the answers | Right, but `missing` would read 2 billion facts for the 960 million of one day, a filter on single facts would read them for nothing, and no program could be added once any fact had expired |
| One span for each program: the widest window | Wrong. Windows add up through rules (`worst_depot` needs 24 h before the start of the hour), and a bucket's reach depends on where the start falls in it |
| Requests from the outputs down, with the start as a number | Chosen. It reuses the analysis of needs, and gives the exact millisecond for each example (`LookBackTest`) |

A row is new if it was not final at the start. Every derivation of a new row has a subgoal whose need is after the start, so each rule splits into one case for each subgoal.
Thresholds need no case of their own: if one was crossed after the start, the need that it would have as an ordinary aggregate is after the start too.
The flag "only the new rows" travels down beside the bounds, because a relation may have projected its time away.

**Which answers to let out.** Reading less makes a negation true too often, and a count too small.

- A filter on each answer's need at the notary was the first idea. It is incomplete: relations are sets, so a wrong early derivation of `out(p)` would be dropped there and would still suppress the right, later one.
  Nor does it stop a wrong row that another rule has used.
- So the guard is a comparison in the rule that has the window. Every derived row is then a row of the true model, and the rest of the planner, the depots and the twins know nothing of `start`.

A guard has the start in it, so programs with guards share less. It is therefore left out wherever the facts that are read imply it. None of the eleven examples needs one. [A join of facts keeps it](the-tail-is-bookkeeping-and-work-that-was-not-due.md).
Only `moved_while_held` is rewritten at all: it reads all of `customs`, and a filter keeps it from shipping all of `scan` as well.

**Ticks** have their own origin in the plan. With one origin for ticks and facts, a program that reads everything would have made every tick since 1970.

**What failed.** Teaching the shared bounds engine that a quotient bounds its dividend from below cluttered the needs of `t / 1h` with redundant terms. That rule now lives in the look-back alone.

**Evidence.** `StartTest` passed 8,000 random cases against the naive oracle. Of the 4,000 general programs, 752 gave answers on part of the facts; of the 4,000 that were generated to have bounded windows, 1,565 did.
