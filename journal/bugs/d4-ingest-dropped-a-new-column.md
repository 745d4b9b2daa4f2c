# D4: `ingest` stored a default in place of a value

**Found by** the review of 08e68a77.

**How it showed.** A column was added while one depot was cut off. A CSV file with that column was stored with the default, at every depot.

**Cause.** The command took the schema from any one depot's copy, and left out other columns without a word.

**Fix.** Before it leaves a column out, it has a depot confirm the schema with the catalog (`GET /v1/schema?confirm=true`), and it names the column in a warning.

**Tests.** `IngestTest`.

**Cost.** A CSV file with a column that the schema lacks cannot be sent while no depot that the command knows can reach the catalog, or to a depot of an older build. It exits with 3.

**Attempts to break it.** By reading only: a history load, standard input and JSON lines, which go to the depot unchanged. Nothing was found.
