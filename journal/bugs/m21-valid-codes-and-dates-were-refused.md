# M21: valid codes and dates were refused

**How it showed.** A whole file was refused for the bin `01.002.003`, the tariff code `610910.00` or the tag `#RUSH!`, and for dates such as `2027/01/04`.

**Cause.** The patterns for a spreadsheet's damage had grown to cover every way in which one might respell a barcode, and real codes have those shapes. One exception had already been added, for IP addresses.

**Fix.** A symbol is refused only if no real code looks like it: an exponent with a plus sign, `="…"`, an apostrophe or a tab before five or more digits, and the errors that spreadsheets really write, by name. `WrittenDates` reads the dates that begin with their year or name their month.
Programs still take only ISO 8601, so no string in a rule changes its type.

**Cost.** `94001100.0` and `9.400.110` are now stored as they are, although a spreadsheet may have made them. No reader can tell them from codes.

**Tests.** `FactsTest.aBarcodeKeepsEveryCharacter` and `TimeRuleTest`. Those spellings left the list of refusals in `FactsTest`.
