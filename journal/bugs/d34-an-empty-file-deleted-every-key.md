# D34: an empty file deleted every key

**Found by** independent, model-written tests of references and of the clients.

**How it showed.** A failed export left a file of no bytes. `tallymark reference` deleted every key, and exited with 0. Three more files did harm in the same silence: a last row of totals became a key (a part of W72), two stray quotes swallowed the rows between them, and in a file of one column `P2,customer called` became a key.

**Cause.** The command read a snapshot as it reads facts. There a missing row does no harm, and a clock in each row gives other faults away.

**Fix.** `RowReader.ofSnapshot` refuses a file with no header, a last row of totals, by the test that static tables have, and a quoted value whose lines all have a row's width. One column is read as CSV.

**Tests.** `SnapshotsTest`, and `ReferencesIT`.

**Cost.** A value of several lines that each have as many commas as the header must be given as JSON.
