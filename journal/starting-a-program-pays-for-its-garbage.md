# Starting a program pays for its garbage, and the sifter gives up work that it cannot afford

**The problem.** `bin/fuzz fleet 200 5000` ended with a verdict of a depot's watchdog, and the log did not say for which step.

**A wrong guess.** We suspected the search for a need's depots in seed 5041, since it cannot pause. Then we ran the depots' stages of all 200
programs and measured what each step allocates. No slice took more than 32 MiB. But *building* the engine took 165 MiB for seed 5034 and 164 MiB
for seed 5181, and the watchdog allows 128. We also made the watchdog log the stack of the step that it blames. In the next run it blamed
two programs on the tally nodes and none on a depot, both in `QueryBuilder`. Which node is blamed varies, because a step is only watched
once it has lasted 200 ms.

**The cause.** `QueryBuilder` orders a body greedily, so it asks whether a term is known some n³ times for a join of n atoms. Each question made a
stream of some hundred bytes, and was charged one step of the admission budget. An accepted program could allocate 623 MiB in one step.

**The options.**

1. Allow a start more memory, since it is nearly all garbage. That would blunt the one check that notices a start that really keeps too much.
2. Lower the budget tenfold. That would also refuse long programs of short rules, which are cheap.
3. Make the inner loops allocate nothing, and charge the rest by what it allocates, at about four bytes a step.

We chose the third. Over 402 hostile programs, the most that all the stages of one program allocate is now 86 MiB, with escape analysis off as on a
depot. The price is that a rule that joins about 40 windows is now refused. The largest example takes 27,000 of the 16 million steps.

**Relatives.** The fuzzer now fails on a start that allocates 128 MiB. In 900 fresh programs it found seven more, of up to 231 MiB. `Shape` and
`ArrangedReads` walked all the steps of a stage to find the readers of each relation, and now keep an index.

**Arrangements.** Admission now builds each stage as a twin does, with its batch operators (`StandaloneStage`). One batch of 256 rows cannot be
interrupted, and a program of 16 rules with 60 conditions each made a batch cost 7.3 million steps of the engine, where a slice has 8,000.
We could have refused such programs. But arranging and sifting only save work, and the engine behind them can pause and is charged. So beyond
these bounds the work is left to the engine, and no program is refused for them:

| bound | beyond it |
| --- | --- |
| 32 arranged tables in a program | the others are ordinary extracts, of which a program may have 500 |
| 32 triggers of a table | the engine is handed all its rows |
| 4 semi-joins and 4 anti-joins of a trigger | the engine finds out the rest |
| 16,384 values read or computed for a row of a table, at the worst | the operators that do not fit are left out |

The fuzzer has eight attacks on arrangements. Only seeds from 10,000 on draw them, so that the seeds which found defects still give the same programs.

**Later.** With these charges a rule with thirty streamed thresholds was refused, which a test requires us to accept. Working out a query's limits once for each loop, and not twice, left it at
20.7 million steps. The budget is now 22 million. By proportion the largest start that we saw, 88 MiB, could become 121 of the 128 MiB that the watchdog allows. That margin is thin.
