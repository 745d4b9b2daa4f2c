# W36: two stray quotes swallowed the scans between them

**Found by** an independent, model-written test of files as people save them.

**How it showed.** Two ditto marks in one column made one value of everything between them. `ingest` stored two of four scans and exited with 0. A delivered parcel was reported missing, and a private `signer` came out as part of a `route`.

**Cause.** The file is valid RFC 4180. Quotes in the same column leave the row with just the right number of cells, so no check saw anything.

**Fix.** `CsvFacts` refuses a row of which two lines would each be as wide as the header. That holds for every delimiter and line end, and for ignored columns. JSON is the way to send such a value on purpose. Tables refuse any line break already.

Refusing every line break would be shorter, but an address with several lines is ordinary. Counting the delimiters of the whole value would refuse a long address too.

**Tests.** `FactsTest.twoStrayQuotesSwallowNoRow` and `anAddressMayHaveLinesAndCommas`.

**Cost.** Two searches for a character in each cell.
