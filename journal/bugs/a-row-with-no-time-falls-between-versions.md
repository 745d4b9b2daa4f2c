# A row with no time falls between two versions

**Found by** a model-written review of the project's own records. It is open.

**How it shows.** `o(p) :- scan{parcel: p, status: "depart"}` is edited to read `"arrive"`. A parcel arrived before the edit and departs after it. Each text alone gives the row, and the edited program does not.

**Why no fix is right for every history.** Take a parcel that departs a year after the edit. If it arrived before the edit, both texts give the row, so it is owed. If it did not, only the replaced text gives it, and it must not come.
The old rules never sent that arrival from its depot, and under a retention it may have expired before the edit. The fleet is then in the same state in both cases. It can be sure of the row only by giving all that the old rules derive, for ever, which undoes the edit.

Where all facts are kept, the row could be given by running both texts over all time and joining their outputs. Then no replaced version ever ends, a runaway's included, and the 64th edit is refused. An earlier attempt at that was dropped, and we did not repeat it. To refuse such edits would refuse nearly every edit of such a program.

**What was done.** The manual promised the row, and now says that it does not come, and how to find it. That is no fix.

**Test.** `QuestionsAcrossVersionsTest.aRowThatEachTextGivesAloneComes` is marked as a known bug.
