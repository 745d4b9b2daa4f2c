# A state's output is ordinary rules, and the answer log is its table

Nobody could ask which cases were open. Each user had to fold alerts and their ends into a table of their own.

**The changes are two rules,** which `StateOutputs` writes: an insert of a tuple that did not hold, and a delete of one that did. So needs, seals, `why` and `held` have no new case.

**The tuples that hold are read from the log's identities.** It has a key for each row already, so that no row comes twice, and a tuple's changes lie together there.
A table of its own would be a second thing to copy, expire and keep equal among the nodes. The price is that a reading passes over every change that is kept.
A reading is fixed at one progress, by the stamps of the changes, so it can go on at any node.

**Expiry** spares an insertion that no deletion follows. An expired deletion [takes its tuple with it](bugs/an-expired-deletion-left-its-values.md).

## A new version

| option | why not, or why |
| --- | --- |
| plan the old rules beside the new, and negate one by the other | the old state is what the log shows, which after several changes is no one program's. The old facts may be gone, too |
| delete all and insert all | every reader would see each open case close and open |
| **the version inserts all that hold, and the log takes the difference** | the plan needs only its own rules, and every node has the same changes by then |

The log drops an insertion whose tuple held, and keeps its identity. Once no insertion of a tuple can come, it deletes the tuple if it held. The progress waits for that pass.
The difference lies 2 ms after the change, because a change of a state need not wait for its own millisecond: the old version may have given one at `T + 1`.
For the same reason `EarlyChanges` refuses a state whose changes could be final long before their time.

The changes that are dated before the difference are the subject of [a later entry](finality-is-a-states-only-ruler.md).

Such a deletion has no seal. It rests on the log as well as on facts.

## Checked by

- `StateCampaignTest` draws seven shapes and changes between them, under faults and emptied disks. It compares the tuples at each time with the oracle's, which plays the inserts and deletes in order and has none of these rules. Seeds 0 to 159 passed. It has no expiry, and one column.
- `StateOutputTest` has a script for each rule, with expiry, and the mutants named `state:` break them.
- `StateOutputIT` reads a real fleet with each tool, and stops the PostgreSQL sink while a deletion expires.
