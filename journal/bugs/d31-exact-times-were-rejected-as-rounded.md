# D31: exact times were rejected as rounded

**How it showed.** Java writes the double 1799055010 as `1.79905501E9`, without the zeros at its end. One such time in ten was rejected, so 10 of 100 delivered parcels were reported missing.

**Cause.** The test for a spreadsheet's `1.79638E+12` judged every number whose exponent stood for digits, in JSON too.

**Fix.** A number in JSON comes from a program, and is exact. In text, only an exponent with a plus sign is a spreadsheet's, since Java writes none. The same mistake refused `1.5E11` in a JSON `number`, which is now taken below 2^53, where a double holds every digit.
Depots take such times over HTTP too.

**Tests.** `FactsTest.aDoubleIsExactAsJavaWritesItButNotAsASpreadsheetDoes`, `aWholeNumberInJsonMayBeADoubleThatLostNoDigit` and `TimesIT`.
