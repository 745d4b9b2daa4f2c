# `programs compare` missed what an added column changes

**Found by** a model whose run is not on record. The second model that [tried variants from outside](variants-tried-from-outside.md) mended it.

**How it showed.** After a column had been added, `programs compare` said that a count of whole facts would stay the same, although the replacement then counted more.

**Cause.** It asked both texts under the newest schema, while a running program keeps the one that it was deployed under.

**Fix.** `POST /v1/ask` takes `schema_of`, the name of a running program, and the comparison asks the running rules with it.

**Tests.** `ReplaceIT` and `PartialResultsIT`.

**Cost.** One more parameter. A node of an earlier build refuses it, and the command then says what it cannot show, and goes on as before.
