# W64: closes passed scans that were on their way, and one 429 held them for ever

**Found by** an independent, model-written test of a site and its line, and one of the operator's tools.

**How it showed.**

- An upload of 10 s stalled once for 2 s. All 400 of its scans got 409, and 400 delivered parcels were reported missing.
- A cut-off site gave 503 to scans with a new column, and went on closing. They were late when the line came back.
- One scanner kept getting 429, and no alert came in the whole fleet.
- `depot close --all --ahead` closed the office too, so a timely cancellation took effect only after the holiday.

**Cause.** Three mechanisms each had a time of their own. An upload was reported only as its bytes came, and a report lasted 1 s. Only a 429, and the depot's own refusals, counted as "try again", and the watch began after the test for an unknown stream. Each refusal held all closes for 2 s more, with no end. The command took every site in `cluster.json` for a depot.

**Fix.** [One account](../closes-wait-for-one-account-of-calls.md). `--all` leaves out the office, in all three commands that have it.

**Tests.** `PunctualScansTest`, with three new mutants, which put the old behaviour back. `ApiTest.theDepotHearsOfAnAppendThatGets503ForAStreamOrColumnThatItMayLack` and `EveryDepotIT`. The four scripts broke on 9e5374a43, and hold now.
`anUploadIsWaitedForOnlyWhileItProgresses` demanded the bug, and has given way to three tests: a stalled upload is awaited, one that never ends is given up, and a dead node's holds nothing.

**Cost.** A scanner that vanishes in the middle of an upload, with its connection left open, now holds its depot's closes for 30 s, and not for 1 s. A call that is refused for over 30 s can now be late. It was never acknowledged, and health names its scanner. Each refusal at a node that is not the owner is one small message.
