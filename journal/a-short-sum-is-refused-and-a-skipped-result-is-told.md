# A short sum is refused, and a skipped result is told

Its refusals are replaced by [A sum adds up facts](a-sum-adds-up-facts.md).

**The problem.** A model-run trial with a carrier's data summed revenue by team, `sum m : { sale{c: c, day: w, pence: m}, account{customer: c, team: g} }`, and got 473,244.90 for 490,024.30.
That is Soufflé's meaning: with several atoms, `_` tells no rows apart, so a customer's equal prices count once. `explain` and `deploy` warned, but `ask` dropped every warning.
A price of `"7,50"` also vanished from a sum, and only the program's meters counted it. A question has no meters once it is done.

## The sum

| option | why not |
| --- | --- |
| Count `_` in every body | The same text would mean one thing here and another in Soufflé, and deployed programs would change their answers at their next resume |
| Refuse every `uncounted-wildcard` | `count : { scan{parcel: p, depot: d}, region(d, g) }` is the usual way to count parcels |
| Refuse in the compiler | A resume, a new table and `why` all compile the source again, so a deployed program would stop |
| **Refuse a new `sum` or `mean` whose value's atom has no other variable of its own** | chosen |

A variable that another atom or the enclosing rule fixes is not the atom's own: `c` above joins, and does not tell sales apart. `ShortSums` finds these, and `NewRules` is asked only where a text enters the fleet.
A text in a program's own history is not new, so going back to it works. `programs compare` may still ask with the running text, since that is how one checks the mended rule.

## The count

Sending the meters with the last line looked like the whole fix. Reading the path showed four ways for it to say 0 wrongly:

1. The first twin to reply was believed, though the other had given the answers. A twin now replies only once it has reached the asking node's progress.
2. A depot with more than 16 stateful programs renewed its counts only every 5 s, so the seal that ends a question could lack them. Counting at every seal would visit every program, so a change of any count is noted instead.
3. A shared extract counted old entries only in rising order. A question that read further back than an earlier backfill counted nothing.
4. A resume, a replacement or a table starts a new run at 0, while the short answers stay in the log. A run that ends now hands its count on.

These were found by reading. Only the second (`UndefinedResultsTest`) and the fourth (`AnalystToolsIT`) have tests of their own.

`ask` and `export` warn, and still exit with 0, as `eval` and `tail` do. A rule may use an undefined result as a filter, and a shared count can be too high, so 5 would fail scripts that are right.
If no twin can say, the caller is told that. A change of priority still starts the count again, since lanes share no state, and so does a twin that was down when a run ended.
