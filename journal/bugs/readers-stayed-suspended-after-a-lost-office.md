# Readers stayed suspended after a lost office

**Found by** an independent, model-written attack on real processes. It was our own regression: these readers had gone on before [readers kept their state](../readers-keep-their-state-when-the-office-is-lost.md). Their message said that they would.

| when | cause | fix | test in `LostOfficeTest` |
| --- | --- | --- | --- |
| The tally nodes were killed with the office | Their checkpoints lacked its last close. They remembered its position, but not its counts, so nobody could tell that the reference had not changed | A node stores the office's last seal with that position, before any answer that rests on it leaves. The new log begins from that seal | `aCloseThatNoCheckpointHasIsNotTakenBack` |
| 9e5374a43 had sent a row that was dated ahead | The new office does not know that row, and no later row can take it back | The twin copies the arrangement without the rows beyond the close, as a purge does, and the copy goes on | `aRowThatWasDatedAhead…` |
| The reader tests a blinded column | It has its own rows, and nothing deleted them | `LostOwnRows` gives its engines the tuples that a deletion of every key would bring. `OwnCopies` finds those tables in the stored plan | `aReaderWithItsOwnRows…`, and the campaign, which no longer excuses such readers |
| `purge_awaits` stayed in a fleet with no retention | The office counts the snapshot's own rows as changes that may have ended one, and only a retention starts the purge that clears them | No purge is awaited while all facts are kept | `aFleetThatKeepsAllFacts…` |

**Options that we dropped.** To run such readers again from their progress brings back the second row of one millisecond. To keep the row that was dated ahead makes old twins and new ones disagree.

**A wrong guess.** We took it that a reader cannot have used a row that is not closed. One that lists keys, or looks up by a value, joins the row first and asks later whether it is the latest. With a new row of the same time, the old value would pass. So only readers that `ClosedReads` clears move to the copy, and a test and a mutant hold that.

**What the fix broke.** A reader with its own rows can go on only at rest, and until then the office refused its twin's whole flow. An independent, model-written test showed that one such reader with a backlog held all others back for as long as it had work. It is now suspended after 15 s, and the plain reader answered after 16 on real processes. `butOneThatNeverRests…` has it.

**What is left.** Those other readers are suspended, which `andThatReaderGoesOnToo` shows as a known bug. So are the readers of a change that only the killed twins had: answers rest on it, and no machine has it. A table of changes with more columns than the time is not handled, since its deletions would keep the lost keys.

**Cost.** One more seal in each record of a tally node's points, for the office alone.
