# A spreadsheet's error was stored as a parcel

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** `ingest` stored `#N/A` and `#####` as parcels, so that scans of different parcels became those of one.

**Cause.** Cells were checked only for respelled digits.

**Fix.** A cell that is a spreadsheet's error is refused too. JSON takes such a value as it is.

**Test.** `FactsTest.aSpreadsheetsErrorIsRefusedUnlessItComesAsJson`.
