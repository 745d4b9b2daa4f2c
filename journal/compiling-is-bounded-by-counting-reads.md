# Compiling is bounded by counting the reads of a program's records

**The problem.** Only the language's own passes had a budget. Thirty `count : {…} >= n` in one rule never finished planning. A fuzzer then
showed that this was one case of many: a `max` of 800 arguments took 27 s, and a rule of 273 atoms planned in seconds and then took a minute
to become an engine, which every depot and twin does on a thread that others need.

**The options.**

- *A time limit.* It is the simplest, but a busy node would refuse what a quiet one accepts.
- *Limits on the source,* such as atoms in a body. Each pass has another worst case, so the limits would be low, and still incomplete.
- *A counter in every loop.* There are over 80 classes of passes, and each new one would have to remember it.
- *Counting in rewritten bytecode.* Nothing could escape it, but it needs a build step that the mutants and every editor must repeat. We did not build it.
- *The records count.* `Rule.body()`, `Atom.arguments()` and their like charge a `CompileBudget` that is bound to the thread, by the length of what
  they return. A pass cannot look at a program without paying. This was chosen. The price is accessors with a side effect.

The engine builds its queries from the same records, so `StartupCost` measures a start by making the engines once, at admission.
The budget applies only there: a program that the catalog holds is never refused by it later.

**The figures.** The largest Northgate program takes 104,000 steps of the 30 million allowed, and at most 4,000 of the 16 million for starting.
Two JVMs counted the same steps for each of 76 hostile programs, with a heap of 256 MiB and twice today's budget.

**What we got wrong.**

- Accessors alone missed `equals` and `hashCode`, which read fields. That was the wide `max`. `Term.Call` now charges for both.
- A record pattern wraps what an accessor throws in a `MatchException`, so some refusals came out as failures of the compiler.
- The first budget for starting, 5 million, refused thirty thresholds. Choosing a body's order took the fourth power of its length. It now takes the third.
- A start point adds work, so the fleet's fuzzer met a program whose draft passed and whose deployment did not. A program near the limits is now
  judged as its draft is, and then has three times the budget for its start point.

A count can still miss work. So a compilation also ends after 30 s of its thread's processor time, as a defect and not as a verdict.
