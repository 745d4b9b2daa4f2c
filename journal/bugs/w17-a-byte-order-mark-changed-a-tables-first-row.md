# W17: A byte order mark changed a table's first row

**Found by** a model that wrote none of the fixes, and [tried variants of them from outside](variants-tried-from-outside.md).

**How it showed.** A table that a spreadsheet had saved was accepted, but its first value began with U+FEFF and so matched nothing. The first depot of `region` was then in no region, and the answers were final all the same.

**Cause.** `ingest` and the compiler passed over such a mark, and the reader of `.facts` files did not.

**Fix.** A mark at the start of the file is dropped: in a new table, when a fleet is founded, and in `eval`. A fleet that was founded with one keeps that row, since old and new nodes must agree on it. Give it a new table.

**Tests.** `FactFilesTest` and `CommandsIT`.

**Cost.** A first value that is meant to begin with U+FEFF needs a mark before it.
