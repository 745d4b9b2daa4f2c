Replaced by [A join needs a quorum of sponsors](a-join-needs-a-quorum-of-sponsors.md), but for the section on a silent depot and no room.

# Waits for a silent depot stay until a join has several sponsors

Three waits of [N41](bugs/n41-a-planned-depot-makes-its-group-wait.md) are open, and [no depot can join after the last](bugs/k28-k29-limits-that-stay.md).
We changed none of them: each design below alters I7 or the depots' positions, and a needless wait is better than an early answer.
**All of this is reasoned from the code. Nothing was built, modelled or measured.**

## An excluded depot, and one that has not joined

Both answers must know that no newcomer has joined below their time. A cut takes a name that it lacks to be as far as its slowest depot, since any one depot may have admitted it.

**The bound.** Let a join need the news in J logs, and let an answer need the closes of A of the n depots. Each such pair of sets must meet, so J + A > n. Today J is 1 and A is n.
So with two depots, either an answer or a join must wait for the silent one. The two tests of these waits have two depots, and `anExcludedDepotMayLetANewcomerJoinBelowTheClosesOfAllOthers` joins one while the other is cut off. No design passes all three from the depots' logs alone.

| option | answers pass | a join needs | verdict |
| --- | --- | --- | --- |
| one sponsor, as today | no silent depot | any one depot | safe |
| a seal in the catalog | any number | one depot and the catalog | built and removed: wrong once the catalog loses changes |
| one fixed sponsor | any but that one | that one | moves the wait to one site, and its loss stops joins |
| **J sponsors** | **J - 1 silent depots** | **any J depots** | the one to build |

We dismissed two sponsors earlier because a rule can exclude any set of depots. That is true, but the wait is for depots that are *silent*, and few of 600 are at once.

**The design.** J is the lesser of 11 and half of the open depots, rounded up. So two depots behave as today, three pass one silent depot, and 600 pass ten.

1. Each sponsor logs `Entry.Join` as now, and offers its time. The catalog admits at the greatest of J offers. `JoinOffer` holds one today.
2. A name that a cut lacks is as far as the J-th slowest depot. If the cut knows nothing of the newcomer, it has none of the sponsors' closes after the news. So J of its depots are at or below the time of the join, and the J-th slowest is too.
   Only the depots' logs are in that proof, so a catalog that loses changes cannot break it.
3. That close must be a column of its own in `Cut`. The J-th slowest of a `meet` can be below that of both cuts, which would break the law that a meet covers what both do.
4. `Cut.resolve` turns a need with an unknown name into every depot. It must keep the names, and the answer's evidence must give the closes that vouched for the unknown ones.

That cures the depot that has not joined, and **changes no stamp and no plan**: a need's time stays, and only the closes that cover it change. Build it first.
The excluded depot then needs a wait for "all but these" in the planner, where [several passes](bugs/b7-two-waits-that-a-rule-does-not-need.md) take a wait that names no depot to be for all. That changes no stamp either.

**What a Spin model must settle first.**

- A twin must never use a greater J than an admission did. J falls as depots leave, and a twin may not have heard that they have. One way is to admit no lower than the last finite close of each depot that has left or is written off.
- A sponsor that is written off counts as closed for ever, so its offer must lapse, as its admission does today.
- A stream that some depots have closed for ever has fewer open depots, and so its own J.
- A twin that learns of the newcomer from one sponsor's log sees that sponsor's time, which may be below the admitted one. It must wait for the newcomer until it knows more.
- An admission with one sponsor may be under way at the upgrade.

The simulator's `Seals` must then demand the J-th slowest close with code of its own.

## A silent depot and no room

With no room, candidates must stay in the depots' logs, and a program has one position in each. So no order of work lets its other rules pass them.

| option | verdict |
| --- | --- |
| a position for each rule | reaches every flow, cut and checkpoint |
| always two runs for a program, one for outputs that keep no state | all programs pay for a rare case |
| **a second run while the program waits for room** | the one to build |

That run has only the outputs whose rules keep no state, starts at the program's progress, and ends when the wait does. It gives rows and never progress.
A program already has several runs that write to one log of answers, as a catch-up does, and the log drops repeats. Its rows are true rows of the same version, so it cannot answer early.
It needs the catalog, and it does not help an output that needs room itself. A user gets the same today by deploying the filter as a program of its own.

## A successor to the last depot

Once every depot has closed for ever, subscribers have a `progress` through all time, and nothing may join. That stands. So the fix must come *before* the last write-off holds.

1. The write-off of the last open depot is refused, unless a successor is listed or the operator says that the fleet ends. `depot add` already lists one while the lost site still counts as open.
2. The change that makes the write-off hold also admits that successor. A twin enrols a version's depots before it closes the lost site (`WriteOffFence.follow`), so no cut is ever closed for all time.
3. It joins above every close of the lost site that any answer relied on.

The third is the hard one. `WriteOff.survived` is the *least* over the shards, and only of the chosen twins, so it is too low. A twin that was not chosen, or has lost its disk, may have answered from a later close.
The bound must be the greatest close in any twin's report and in any tally node's evidence, and the write-off must wait for all tally nodes, as the runbook already asks. `lab/models/write-off.pml` is the place to start.

The test of this limit writes the site off first and adds the successor afterwards. Under this design its write-off is refused, with the cause.
