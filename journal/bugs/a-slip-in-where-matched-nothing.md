# A slip in `where` matched nothing

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** `export --where route==Bern`, `route<>Bern` and `route="Bern"` gave no answers, and exited with 0. A sink with such a filter would pass every alert by.

**Cause.** All that followed the first operator was the symbol, such as `=Bern`.

**Fix.** The tally node refuses a symbol that is in quotes, or begins with a space or an operator's sign. `>=` and `<=` still take any symbol, so the two together find one that really looks like that.
Reading `==` as `=`, or dropping the quotes, would have changed in silence what a lookup of such a symbol gives.

**Test.** `AnswerFilterTest`.
