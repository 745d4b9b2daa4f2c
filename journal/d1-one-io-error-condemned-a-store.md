# D1: One passing I/O error condemned an intact store

**How it showed.** One `fdatasync` failed with EIO at each member of a site, and both set their stores aside. The same at every tally node lost delivered answers.

**Cause.** `RocksStore` took any error of the device for damage, and `Supervisor` set the store aside on that one report.

**Fix.** An error of the device has its own kind, and the node starts again on the same store. `Condemnation` sets a store aside only if a second reading of all of it finds damage,
if the same damage is reported a third time, or if a file stays unreadable for 90 s while the disk takes writes and serves other reads. A write that fails never condemns.
RocksDB calls a file that it cannot open a corruption, as when there are no file handles left. That no longer counts either.

**Test.** `PassingErrorsTest`.

**Cost.** A damaged store is read once more before the refill begins. A bad sector keeps its node out for 90 s.

**Attempts to break it.** A disk that failed every read for 90 s, but took writes, still had its intact store set aside. A store now counts as unreadable only if some file of it, and a new one, can be read.
`PassingErrorsTest.oneUnreadableFileCountsAgainstAStoreButADiskThatReadsNothingDoesNot` shows it. Errors that hit only some files for that long still pass for bad sectors.
