# Seeded bugs test the tests

## The problem
Thousands of seeds passed, and every scripted "Else" passed, but none of those for I3 to I7 had ever
been seen to fail. A check that cannot fail looks exactly like a system without bugs.

## Options
Reasoned about; only the last was built.

- **Switches in the production code.** Fast and simple, but they ship, and each is a branch that could be on.
- **Broken subclasses in the tests.** The classes are final and make their own parts. We would be testing seams made for the purpose.
- **PIT.** It flips conditions. The bugs that matter here are wrong *designs* of a few lines, and a
  cluster's worth of seeds for each of thousands of flips is too dear for `bin/test`.
- **Textual edits of the real sources, compiled in memory.** Chosen. An edit must match exactly once,
  so a refactoring breaks the mutant loudly. Only a failed assertion counts as a catch, never an exception, and the
  same edits with nothing changed must pass. Modules before the mutated one are shared, and stay warm.

The first 38 mutants took 31 s on four threads of a busy machine.

## What it showed
`-Dmutants.survey=true` runs the simulator's 400 seeds on every mutant. In the first survey it caught 30 of
37, of which 23 by seed 13; the latest were at seeds 86 and 164. It missed seven, which scripted executions catch:

| mutant | why we think that the seeds miss it |
| --- | --- |
| a log is created twice | the simulator never destroys a site's last copy |
| two twins' cuts are merged | each twin must be cut from a different depot, under a program with two exchanges |
| three about held answers | an answer is held only while its data has come and its seal has not |
| a depot skips what it derived before its checkpoint | it takes 30 s of uptime, a restart, and then a twin that is behind |
| evidence from the node's own catalog | a node must get answers and no catalog, while a depot joins |

Four of our own checks or mutants were at fault.

- The first leak mutant was "caught" because answers went missing, not because a value left. A check
  can now name the promise that must break.
- Our first mutant for counting deliveries had a guard that happened to save it from the scripted case.
- A new test of a shard that hears of a program late passed under its mutant when only the second shard was late. It now tries both.
- "A parcel late at two stops counts twice" survived the obvious mutant, a table that is not a set: any index of
  a table drops repeats, and a share cannot be planned without its owner. Its mutant is
  contrived, and shows only that the test can fail. The slip that is near at hand is a share without its
  sender's name, which had no scripted test here and now has one.

Many mutants die of a production check, "no answer comes after the progress that covers it", before the
judge sees them. That node halts, as it should.

The judge of `progress` looked only at answers that came with a need within it, which leaves out just
those whose other derivation needed less. It now looks at all, and the seeds still pass.

## The same edits make limits tiny
We planted a failing check in three branches: a twin holds a program back, limits a backfill, or gives
other shards credit again. **The simulator's 400 seeds reached none of them**, since a depot there has tens of facts and work
takes no time. `squeezes.txt` shrinks the constants, as FoundationDB's `BUGGIFY` does, but from outside the production code.
Then the three were reached by seeds 5, 32 and 2, and the depot's checkpoint mutant died at seed 21. We
expected bugs there and found none: 1,000 seeds of each of four squeezes passed
(`-Dsqueezed.firstSeed=1000 -Dsqueezed.seeds=1000`). Losing seals on purpose still did not catch the two held-answer mutants that we tried.

## Two real bugs, from reading the code with these in mind
Each was first shown by a test that failed, and is now a mutant.

**Progress could stand still for as long as the weather lasted.** A held answer pins progress where it
was *reported* when the answer came. If another was held then, that is the other's pin, so overlapping holds handed one old
value on for ever. With hundreds of depots and lost seals some answer may always be held. The pin is now what
the *engines* had reached, which is all that safety needs. The simulator asks for progress only after healing, so it could not see this.

**Evidence could leave out a depot.** A node listed "every depot" from its own catalog, which may lack
a newcomer. A first repair had twins name the newcomer earlier in their outbox. But a flow hands data
on as it arrives, gap or no gap, so "earlier in the outbox" is not "earlier at the receiver": lose that one
message, and the node gave 200 with a depot missing. Now each close in the evidence carries the
news that its own log had, as seals do (I7). Whoever shows the sponsor's close knows to ask for the newcomer's.
