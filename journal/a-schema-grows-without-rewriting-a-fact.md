# A schema grows without rewriting a fact

**The problem.** One new column meant founding a new fleet. The schema was configuration, and everything went by it: a stream's position is its number in every close and seal,
a fact's bytes are its identity, and a stored plan names columns by position. Nodes hear of a change at different times, and some never do, such as a depot that has left.

We built only the options that we chose. The others were rejected on paper, so they have no figures.

## A fact's identity

| option | why not |
| --- | --- |
| Rewrite the logs with the new column | two billion facts, and every digest in every seal changes |
| Store each entry with its revision, and compare rows after filling them | the index hashes stored bytes, so a retry needs one look-up for each revision |
| **Leave out the added columns at a row's end that have their defaults** | chosen |

An old fact and its retry then have the same bytes, so the index, the late facts' hashes and the counts needed no change. It follows that a default can never be changed.
Columns are numbered in the order in which they came, whatever the text says, and the parser maps the one order to the other. In a companion, added columns come after `recorded`.

## What an old program means

Our first idea was to fill its atoms with `_`. But `count : { scan(p, d, _, …) }` would then tell apart two facts that differ only in the new column, while its stored plan and its saved
state have no such column. The answer would depend on whether the program had been planned again since. A new stream could also take a name that an old program declares.

So a plan records its revision, and the program is read by that revision for as long as it runs. It sees each fact cut down to the old columns, as a set. We feared that some count relied on
facts being distinct. None does, since carried facts and restarts repeat rows already.

## What a new stream has closed

If it began open everywhere, a depot that has left, is written off or is switched off for a holiday would hold back its readers for good or for days. So would a depot that was told to close
"all streams" just before it heard the news. Each would have needed a rule of its own.

Instead a list of marks speaks for the streams that it lacks: they are closed as far as the least of the others, with no facts. That is true of every prefix of every log, also those written before the change, so a twin can apply it
with no word from the depot. The price is that a new stream cannot be given history.

A `Cut` does not use that rule, but takes a stream that it lacks as not closed. Cuts are met and raised in several places, and the cautious reading only costs time.

## How a node hears

| option | why not |
| --- | --- |
| Restart the state machines with the new schema | simple, but every subscriber is cut off, every twin reads its checkpoint again, and all at once |
| From the catalog alone | a replica that is cut off from it could not index its owner's entries, and a copied twin could not decode its programs |
| **From whatever comes first: the catalog, the depot's log, a forwarded call or a checkpoint** | chosen. Revisions form one chain and are passed on only once committed, so the longest is right |

Only a depot's feeds start again, since nearly all of their parts are sized by the schema, and they do so at each change of owner anyway.

A scanner may use a new column a moment after the `PUT` returns. A 400 would make it drop the fact. So a depot that meets an unknown column keeps the rest of the body, asks the catalog, and goes on parsing.
If it cannot ask, it answers 503.

## How it is checked

A fifth of the simulator's seeds add to the schema twice, under all faults, with new things declared in front of old ones. Each node starts from the founding schema. The oracle judges each program on the facts as its own revision sees them.
`SchemaGrowthTest` has the cases that seeds seldom reach, and seven mutants.
