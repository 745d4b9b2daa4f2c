# A history was closed before one of its rows was refused

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** One row had the year 2062. `ingest --history` stored and closed most others, and then stopped at it. Once mended, that row was late.

**Cause.** Only the depot judged how far ahead a row was, and sorting put that row last.

**Fix.** In a fleet on the wall clock, the load asks a depot for the time, and refuses such a row as it reads the files. A manual fleet takes any year, as it does from scanners.

**Test.** `IngestTest.norIsAHistoryClosedBeforeSuchARowIsRefused`.
