# One check decides who reads what

## The problem

Any analyst's token could read every program's source and answers, and a read left no trace. In a model-run trial as a carrier, that included finance's revenue.
About twenty calls show something of a program or a stream, and several run for minutes or for ever.

## Where the check is

| option | for | against |
| --- | --- | --- |
| each handler tests the caller | no new concept | twenty places, and a new call is open until somebody remembers. A stream would need a second mechanism |
| the gate tests by the path | one place | it runs before the node has refreshed its catalog, so a program that was just restricted at another node would be served. It cannot see `schema_of`, or a seal's program |
| **the lookup registers a check, which runs again whenever the token is checked** | handlers find a program in one way, and link a text in one way. Tokens were already checked before each step and each batch | lists must still leave entries out by themselves |

We chose the third. `ReadRights` has the rules, and `ReadGuard` holds one call to them and writes the audit log. Deleting a program and setting its readers use a lookup whose name says that it does not check.

A program's readers enter the catalog in the very version that adds it. With two changes, a crash between them would leave it open.

## What a program reads

| option | against |
| --- | --- |
| the stored plan | an ended version has none, and its answers stay |
| compile each version | a stored text may no longer compile, and the first list after a grant would compile thousands on the thread that serves alerts |
| record the relations at each deploy | programs from earlier releases have no record, so a second way would be needed for them |
| **the text's tokens** | it also counts a program's own rule that no output uses |

A relation is read if its name comes before a bracket or in `.output`, and the text does not declare it. The compiler refuses a text that declares a relation of the schema, and a test holds it to that.
Stored texts have their modules linked in. A module's rule counts only if the program depends on it: at first one rule about revenue closed a whole shared module to everybody else.
Our first idea, any use of the name, would have refused every program with a variable called `region`.

We do not open a program again when the answers of the version that read a granted stream have expired. `why` can derive them again, and `versions` shows that version's source.

## Less obvious ways to read

Reading each reply found these, and each is closed:

- Adding the same text under the same name replied 200 with the program's summary, which confirmed a guess at its source.
- `GET /v1/fleet` and a depot's metrics have each stream's count, and the schema has each table's.
- A seal's id can be made up, with an open program's number and a need for a granted stream.
- A module lists the programs that import it, and the metrics have each program's meters.
- Merging a backup of the catalog added lost programs again, and would have added them open.

Totals over all streams, such as a log's length, still show. In a fleet with one granted stream, they bound its traffic.

## Cost

Without restrictions a check is a few map lookups. An idle subscription is now checked twice a second, and not once, so that it ends within a second. We did not measure either.
