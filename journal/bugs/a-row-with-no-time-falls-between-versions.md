# A row with no time falls between two versions

**Found by** a model-written review of the project's own records. It is open.

**How it shows.** `o(p) :- scan{parcel: p, status: "depart"}` is edited to read `"arrive"`. A parcel arrived before the edit and departs after it. Each text alone gives the row, and the edited program does not.

**Why no fix is right for every history.** Take a parcel that departs a year after the edit. If it arrived before the edit, both texts give the row, so it is owed. If it did not, only the replaced text gives it, and it must not come.
The old rules never sent that arrival from its depot, and under a retention it may have expired before the edit. The fleet is then in the same state in both cases. It can be sure of the row only by giving all that the old rules derive, for ever, which undoes the edit.

Where all facts are kept, there are three ways, and each breaks another promise.

| way | why not |
| --- | --- |
| A bridge with no first and no last clock | We built it, and ran it on real processes. The row came. But no replaced version ended, so the 64th edit got 422. And under `local_work=depots` its plan sent off site the token of each parcel that had ever arrived, or departed later, though none was an answer. An exact way must send one of those, since the two scans may be at different depots |
| The new version gives all its past rows | They are true, and nothing else leaves. But an edit from "lost" to "damaged" then alerts on each parcel that was ever damaged. Not built |
| Refuse the edit | That is nearly every edit of such a program |

**What was done.** The manual promised the row, and now says that it does not come, and how to find it. That is no fix.

**Test.** `QuestionsAcrossVersionsTest.aRowThatEachTextGivesAloneComes` is marked as a known bug.
