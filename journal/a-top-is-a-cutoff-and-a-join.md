# A top is a cutoff and a join

**Problem.** The cookbook ranked a row by counting the better ones, which compares every pair. A top ten of 40,000 rows had not ended after 100 s.

**Options.**

1. An aggregate with several results. Every pass takes an aggregate's result for a function of its outer variables: needs, blinding, the keys of reports and `why`. Reasoned, not built.
2. Ten nested maxima, each below the last. That needs no new fold, but reads the group ten times and makes a plan grow with its places. Reasoned, not built.
3. **One new fold with one result, the cutoff, and the join that `max` already uses for its witnesses, with `>=` for `=`.** Chosen. The planner treats it as it does a percentile, so needs and privacy took no new rule. The oracle sorts the values, and shares nothing with it.

**What we missed.** With groups that a derived relation names, the first version was quadratic too, and so had `max` been all along: [`RepeatedJoins`](a-sliding-window-adds-up-blocks-of-time.md#the-two-other-kinds).

**Measured** on 40,000 scans of one day at two depots, with blinded parcels, on eight cores that other work kept busy. Each run gave ten rows, and those of `eval` equalled a Python model's.

| the ten scans with most slack | seconds |
| --- | --- |
| `POST /v1/ask`, five times on a new fleet | 3.42, 1.28, 0.90, 0.85, 0.85 |
| from `PUT` of the program to its tenth answer, after those | 0.54, 0.44, 0.45 |
| `tallymark eval` | 1.85, 1.71, 1.56, 1.75 |
| the same for a rule that selects no row, in turn with it | 1.19, 1.06, 1.12, 1.28 |

So the first questions and `eval` took over a second there, most of it to start and warm up the JVM.

**On a quiet machine `eval` still misses the second.** With 40,000 scans of one day, six runs took 1.72 to 1.84 s, and 6.3 s of CPU, most of it in the optimizing compiler.
With only the quick compiler they took 1.26 to 1.48 s, which large files would pay for. With a class cache from an earlier run they took 1.27 to 1.41. We built neither, and did not try the two together.
In a profile on a busy machine, the engine had 23% of the main thread. Most of the rest was reading the command line and compiling the program, in cold code.

**Cost.** A group's rows all go to one shard, and wait there as candidates. Each shard could first send only its own best ten. That is not built.

After a change, a group keeps the first version's top, as it does a total. `why` shows the cutoff as the aggregate's value.
