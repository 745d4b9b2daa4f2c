# Questions go on beside a silent depot

With 600 lines, one is down every day. Alerts must then wait, but the room also lost its lookups, even those about another depot ([N52](bugs/n52-a-lookup-at-one-depot-needed-all.md)).

## One way to end early

A deployed question ended at a progress, which needs every depot. `why` already had another way: a *drain*, which finds out when a node has all that follows from the logs of the depots that reply.
A question that names its depots, or is partial, now has both, and ends at whichever comes first. `AwaitedSites` says whose closes the drain must have seen.

| option for `partial` | verdict |
| --- | --- |
| Rewrite the rules to leave the silent depots out | A negation would then be decided without them, so its rows are guesses |
| Choose between a drain and a progress at the start | A depot that falls silent later stops the question, and a `through` in the future ends it too soon |
| **Drain once the depots that reply have closed far enough** | chosen. Each row has still waited for its own need |

Across a change of tables, a partial question gives no later total of a report once a depot was unreached. An earlier version may still owe that key its first total.
A depot that is switched off for a holiday counts as unreached too. That is more cautious than need be.

A table begins after what the depots that reply have closed, but not after a holiday's close. So such a question that reads a table ends no later than the time of day, or than all depots within reach have closed, unless its caller says so.
One case stays: its depots are ahead of all others, and are cut off when a table comes. That table can begin before the question's end, as it can before the last answer of a program that has been deleted.

## `why` no longer refuses

It gave 503 for a row that the program had decided, perhaps by a silent depot's fact. It now says `waiting`, with the facts that it has and the `unreached`.
`refuted` would often be true, but the log may lack the row for other reasons, such as a later start. And it already said `waiting` where every known candidate was refuted.

## Polling `held`

| its cap | verdict |
| --- | --- |
| None of its own | A dashboard uses up the fleet's cap, and programs are suspended |
| Counted apart from the fleet's | The fleet's cap would no longer bound what is disclosed |
| **A quarter of the fleet's, and counted in it** | chosen. With the quarter that is kept for critical programs, the others are sure of half |

A depot cannot tell `held` from `why`, so they share it. The sink polls on another thread, since a call can take seconds and answers must not wait for it.
`--held` is off by default. Its cost to the twins was not measured.
