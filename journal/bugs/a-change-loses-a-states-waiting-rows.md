# A change loses a state's rows that were still waiting

**Found by** [a trial from outside](../trials-from-outside-of-late-reads-the-room-and-states.md), which replaced the operations room's `cases` on a real fleet.

**How it shows.** A case is dated at its deadline, and is final ten hours later. At an edit at `T`, the model had 78 cases that were dated in the ten hours before.
The fleet gave no row with such a date. By its counts, those that still held came as insertions at `T + 2`. Two that a scan had closed at `T - 1.6h` never came, although both versions derive them.

No tuple is false, and none stays open. The tuples that hold are right again once the difference is final.

**Cause.** The old version stops by when a row is *final*. The new one begins by a row's *date*: `StateOutputs.after` keeps only the changes that are dated after `T + 2`. A change that is dated before `T` and final after it belongs to neither.
Any lateness makes such changes, and so does an insertion that waits. The trial's own first judge found it. Its second had been fitted to the manual's "2 ms after" and passed over that span, and only a check that each alert has a case caught it again.

**Fixed later,** as [W59](w59-a-state-lost-the-changes-that-waited.md), by the first of these options. It was found after the last change of formats 10, and no way was small.

| option | what it takes |
| --- | --- |
| The new version also gives its changes that are final after `T`, whatever their date | The old one may have given later changes of the same tuple. So the log must hold these until it has all of a tuple's, and admit in order those that change it, alike at every node. The progress must wait for that |
| The old version goes on until it has given all that is dated up to `T + 1` | Versions overlap again, and a replaced table would go on opening cases |
| Move the difference back by the lag | It is right only if every change of both versions has the same lag. A deletion at a fixed time has less |

**Test.** `StateOutputTest#aChangeKeepsTheRowsThatAreDatedBeforeItAndFinalAfterIt` showed it: its unedited twin gave both rows, and the edited program none.
