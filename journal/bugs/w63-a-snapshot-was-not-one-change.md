# W63: a snapshot was not one change

**Found by** independent, model-written tests of the office and of the clients.

**How it showed.** Two snapshots that overlapped gave final answers from both files. A corrected one took effect at two times. A dated row outlived the snapshot or the deletion that came after it. Python missed 1,959 of 2,000 deletions when a member died, and reported success.

**Cause.** A snapshot was many undated lines, which named no claim, and which the office stamped key by key, around the rows that it had. Its difference came from a listing that hid open rows, and whose break Python did not notice.

**Fix.** [The office works out the difference](../the-office-keeps-a-change-until-it-is-closed.md), and gives all of it one time, in the place of every open row. `Reference.rows()` raises if its listing breaks off.

**Tests.** `OfficeModelTest` holds a reader to an independent model in each millisecond, while members fail. With the old office and its client's difference, all 24 seeds fail. `OfficeChangesTest`, `OpenChangesTest` and `ReferencesIT` have the single rules.

**Cost.** Rows that are dated ahead must be sent after a snapshot. The entry above has the times.
