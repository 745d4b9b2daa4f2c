# Variants that were tried from outside

A model that wrote none of the fixes looked for their relatives on real processes, in fleets of one to four depots.

**Found and fixed:** [edited founding files](an-edited-founding-file-gave-false-answers.md), [a byte order mark in a table](w17-a-byte-order-mark-changed-a-tables-first-row.md), [write-offs that commands did not name](w15-clients-passed-a-part-off-as-the-whole.md), [a question that outlasted a cap](x6-protected-values-were-read-by-guessing.md), [long defaults](n4-long-defaults-ended-a-tally-node.md), and [four ways to end a small depot](x2-long-symbols-ended-a-small-depot.md).

**Tried, and nothing found:**
- Runs of 54 families of programs against SQL, with and without blinding, with facts that came long before their time. Programs were replaced by others with other windows, restored, moved between lanes, given new tables, asked and explained, while nodes were killed, and in one run while facts expired. The only missing row was one of which its replacement had warned.
- 21 extreme or malformed times as the `start`, `since` and `through` of four programs, and about 35 degenerate programs through every call.
- Odd symbols, numbers and files through `ingest`, the audit, pages, filters, `why`, `export`, `tail` and Python. The only change is that -0.0 becomes 0.0, as everywhere in the language.
- A fleet on the wall clock with TLS: columns added in front of the others, late streams, `salvage`, a holiday, a new depot, a retirement, and data directories in the wrong place.
- Huge numbers and deep JSON wherever a value is read, damaged cursors and seal ids, 23 malformed or unusual requests, and hundreds of unread replies of each long kind at a tally node.
- 26 shapes of rule that match a computed value with a private or a blinded one, and the order of answers as a channel.

**Only read:** the connectors and the Java client. **Not tried:** state of millions of rows, disk errors, OIDC and the console.

**A second person** went on from there, and found [a passing error that emptied a fleet](d1-one-io-error-condemned-a-store.md), [a question that was narrowed between two tries](w15-clients-passed-a-part-off-as-the-whole.md), and mended [`programs compare`](compare-missed-what-an-added-column-changes.md).
The cases that first showed X2, X4, N4, W15, W17 and D11 were run again, and all 24 held.
With the fixes taken out, `FoundingDigestsTest`, `FactFilesTest`, `LongBlindedValuesTest`, `YoungGenerationTest`, `LongDefaultsIT` (at its trial), and the new tests in `PartialResultsIT` (at `ask`) and `LongRepliesIT` failed. Those in `AbuseIT` and `CommandsIT` were not shown to.
The connectors and the clients were read once more, and still not run under faults. Nor was state of millions of rows.
