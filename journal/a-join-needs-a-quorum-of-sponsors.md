# A join needs a quorum of sponsors

**The problem.** A table listed a planned depot in the north, and the north's answers waited for a silent depot of the south ([N41](bugs/n41-a-planned-depot-makes-its-group-wait.md)).
An answer must know that the planned depot has not joined beneath it. Any one depot could admit it, so only the closes of all proved that. With 600 lines, one is down every day.

## The bound holds

[The earlier entry](waits-for-a-silent-depot-stay-until-a-join-has-several-sponsors.md) says that the depots which a join needs must meet those which an answer needs. We looked for a way round that, and found none.

| option | why not |
| --- | --- |
| a seal in the catalog | built and removed: wrong once the catalog loses changes |
| the consent of all tally nodes, kept on their disks | those are the voters' disks too. If all go back, a twin knows nothing of the newcomer, and no log that it hears tells it |
| the same, kept in memory, by twins that have heard every depot since they started | safe, but after any restart one silent depot stops both joins and these answers |
| one keeper for each planned name | moves the wait to the keeper, whose holiday bars the join. It also needs to know the names |
| the news in every log | one silent depot of 600 stops every join |
| **J sponsors** | **built.** Answers pass J - 1 silent depots, and a join needs any J |

So with two depots one of the two must wait, and that is a choice. An answer that waits breaks a promise, and a join that waits does not.
But a join beside a holiday or a silent site worked in fleets of two, and most have no use for the quorum. **So two depots begin to need each other only when a table lists a depot that has not joined.**
That is found by a column that has both a depot's name and another. It is a guess, but it decides only who waits: no answer's truth rests on it. Facts in a program's text do not set it off.

## The design

1. **Each depot promises its J in its own log,** and its seals carry the promise. The unbuilt design had both sides compute J from the size of the fleet, and listed five ways in which they could differ. With a promise none arises: a twin goes by what the admitting depot has said, and that never falls. A depot that has promised nothing, as after the upgrade, is waited for as before.
2. Each sponsor writes the news as before, and tells the catalog. The admission is unchanged, but for a floor: the J-th least of their closes. We kept the rules for ended streams and closes ahead as they were.
3. `UnlistedDepots` finds the earliest time that any quorum could still offer. A cut carries that as the close of the names that it lacks, and a need keeps one placeholder for them. Both come from the first attempt, whose only fault was where the time came from.
4. **A fleet can shrink below its J.** So the promise has a second number, of depots that sponsor or have gone. The catalog has the last close of one that has left.
5. **A lost site's closes are known only to the tally nodes.** The chosen twins are not enough, since another may have answered from a later close. Each node already synced how far it had heard each log before any answer left, and told all the others. That note now has the closes too, so it costs no further sync.

J is half of the open depots, rounded up, and at most 11. Each sponsor's seals carry the newcomer's name for good, and a join needs that many depots that are not on holiday.
The news holds up every answer that needs all depots. So nobody writes it while too few are open to finish the join.

**Costs,** by count and not timed: up to about ten entries in each log as a fleet grows, about five bytes in each place of a seal, and two sorts of the depots for each cut.
A cut that is level is the same object as before.

**What went wrong on the way.** We first meant to take J from the founders, which needs no new entry. A fleet that begins as a pilot of one depot would then never have gained.
The totals of windows carry their plan's names and never pass `Waiting`, so they must resolve those too. Else their evidence would wait for a depot that does not exist.

**What stays open.** If the catalog loses so many sites that no promised quorum is left, they must be added again in their old order, since each goes by the promise before its own news.
A question about a planned depot still asks every depot. The seal shows the closes of the group, and not those that vouched for the planned name.

## An excluded depot

`d != "d001"` now gives a wait for *all but* the constants that the owner differs from. A cut meets it when the other depots and the unlisted ones have closed. No time changes, so no stamp does.
The need that leaves an engine names the depots, so the notary, the evidence and the clients have nothing new to know.

[We had feared](bugs/b7-two-waits-that-a-rule-does-not-need.md) the passes that take a wait which names no depot to be for all. But they already knew groups, which also end before the slowest depot.
Only two fell through to "all" for anything that was no group: the delay of stored candidates, and the counter of windows. Both now carry the exclusion, so such programs keep their quick plans.
A fleet of two learns of the exclusion from a flag beside the plan's digest, and promises a quorum as it does for a planned depot. Only a constant is excluded: `d != e` with an outer `e` still waits for all.

`ExcludedDepotTest` runs fifteen rules beside a silent depot, on one shard and on three. Ten must answer and five must wait, and all must end with the rows of a fleet whose excluded depot closed first.
It found that the counter's need went out unresolved, and so held the totals back on several shards.

## A successor to the last depot

The unbuilt design refused the last write-off until a successor was listed. It is simpler to let it go ahead, and only not close the site: with no open depot, nothing could be final anyway but answers "for all time".
The tally nodes then admit the successor, above the bound of point 5. To end a fleet, the operator closes the successor for ever, so there is no new option.

Three things had to be in that bound, and each has its test and mutant:

- Closes that only a lookup has heard. It asks the depots directly, and its answers are final.
- The closes of an earlier successor that the catalog has lost.
- Streams that the site had ended, which the successor must end too.

If every tally disk is lost with the site, nothing bounds its closes, and no successor is admitted. If they all go back to older disks unnoticed, the bound goes back with them, as a write-off's labels already do.

## Not built

[A silent depot and no room](waits-for-a-silent-depot-stay-until-a-join-has-several-sponsors.md#a-silent-depot-and-no-room) has nothing to do with joins, and its design stands. A bounded `min` for each tick still waits for its bound.

## Checks

All are model-written. `lab/models/join.pml` holds with two and three depots (776,201 states for three), and fails without any one of eight rules. It does not model a successor, whose bound is the same note.
`JoinQuorumTest` and `SuccessorTest` play the cases, and the former draws random fleets whose depots go and whose catalog forgets.
In every seed of the simulator, `Seals` counts from the depots' own records whether those that an answer passed could have admitted anybody, and holds each later join against that answer.
That check caught the mutant that passes a whole quorum, but only after 515 s of seeds on a busy machine. So the mutant names a played test, and the seeds should draw planned depots more often.
