# A stray comma shifted a row

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** `…,Leeds, north,delivered,` was stored with the status `north`, which raised a false final alert. A row that was a cell short put a private value in a public column.

**Cause.** A row could be as wide as the header or as the first row, so that only one of them might end in a delimiter. An empty last column looks the same.

**Fix.** Every row is exactly as wide as the header, unless there is only one column, in which nothing can shift. One width for all rows would not do: it passes a file of one row, a file whose rows all have the same route, and the first row of a pipe.

**Test.** `FactsTest.noRowIsShiftedByADelimiterTooManyOrTooFew`.

**Cost.** A file in which only the header, or only the rows, end in a delimiter is now refused, with that cause.
