# A second header became a row

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** Two files of a table were joined, with `route,depot` and then `depot,route`. The second's rows were read in the wrong order, which raised false alerts.

**Cause.** A repeated header was known only if it was the same byte for byte.

**Fix.** A row of a table that holds just the columns' names is refused, in any order and case.

**Test.** `TablesTest.aSecondHeaderIsNoRowInAnyOrderOrCase`.
