# A row of an overridden version came from a peer

**Symptom.** A subscriber got a row that caught up under version 2, although version 3 had taken that version's place before it began. Seed 17000167 found it, in the merge of answers after a write-off.

**Cause.** Such a row waits at each node's `VersionGate`, which drops it when the version is overridden. A copy of a log brings the waiting rows too, and the lender may not have heard of the newer version.
The borrower offered them to its own gate. That lets every row pass whose version follows no other, and an overridden version is no longer listed as following one.

**Fix.** The borrower leaves out the waiting rows of a version that it knows to be overridden, by the test that the gate itself uses. `CatchUpTest` reproduces it with an emptied node and peers that are cut off from the catalog, and it has a mutant.
