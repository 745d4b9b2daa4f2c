# A new program took old modules

**Found by** the model-written promise check, in its scenario `modules` with seed 41.

**How it showed.** A tally node started on an old disk while the others were cut off. A program was sent to it, and the line came back during that call. The reply was 201, with version 15 of a module whose version 27 had been confirmed.

**Cause.** Adding a program read the catalog first, but went on if that failed, and only held back its refusals. It counted on the change to fail for the same want of a quorum. That is so only if the quorum stays away.

**Fix.** The call needs the confirmed catalog, as replacements, tables and modules do, and otherwise gets 503. The flag that told it whether to trust its own refusals is gone.

**Test.** `ApiTest.aProgramIsNotAddedFromACopyThatMayHaveOldModules`. The test of a program that cannot fit had used a catalog with no quorum, and now has one with.
