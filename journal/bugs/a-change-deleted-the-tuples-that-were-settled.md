# A change deleted the tuples of a state whose key has a time

**Found by** reading. We had expected `cases.dl` to read all history, and the compiler gave it a look-back of 30 days.

**How it showed.** Take `+o(p, t) @ t`, with deletions only in the two seconds after `t`.

- Any replacement deleted every tuple that was older than that, and a program with a `--start` lacked them.
- With a rule `-o(p, t) @ t + 5s`, that deletion came three seconds early.

Rules with a fixed end, as in `t < 5000ms`, did the same. `cases.dl` was right by luck: its last deletion lies just at the end of its window.

**Cause.** A state's output took it that each change waits for its own time. But a need is the least that will do, and a time in the key bounds it. So the insertion with which a version begins was final long before its start, and was dropped.
`EarlyChanges` asked only that one of the output's rules waits. `StateCampaignTest` has a single column, a symbol.

**Fix.** Each rule of the output that cannot be shown to wait for its time gets a negation that no fact can satisfy, and that waits just so long. The plan of any other state is unchanged.

| option | why not |
| --- | --- |
| Refuse such states | a case that shows when it began is the usual kind |
| Raise the stamp in the answer log | the guards of a start and the look-back go by the rules' needs, so the row would never be derived |

That wait makes every old insertion new again, so `cases.dl` would have read all history. `StateLifetimes` finds that each of its inserts has a twin that deletes 14 days later, and bounds the first insertions by that. It now reads 29 days.
`KeptGuards` leaves no fact of a state's output out, since the log would delete those tuples.

**Tests.** Three in `StateOutputTest`, with two mutants. A copy of `StateCampaignTest` with five more shapes, of fixed ends and lifetimes, passed 30 seeds.

**Cost.** Planning `cases.dl` with a start takes 38 million steps, where it took 36.

## What is left

- A state that has no time in its key reads all history even if its tuples all end. The same bound in each read would mend that, but `LatestBefore` and `AnyInsertBefore` would no longer find their patterns.
- `why` of the room's alert is still refused for a parcel with none. Its probe takes 258 million steps, against a budget of 90, and the plan is then too large to store.
  Unfolding fewer rules would fit, but a relation that is not unfolded hides its candidates. We expect that it would then report none for a parcel that is waiting, and did not try it.
