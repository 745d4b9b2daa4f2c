# Java's ask hid that facts had expired

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** After an expiry, `ask` with a lambda gave 29 of 100 answers and no sign. Python warns, and the command exits with 5.

**Cause.** The commands worked out for themselves that a question was narrowed, from what `started` told them. That method and `writtenOff` did nothing by default.

**Fix.** The client works it out, and calls the listener's `narrowed`, which the commands now use. By default, that and `writtenOff` log a warning, as caveats do. An exception would have refused the documented default of a question, which is all that is kept.

**Test.** `PartialQuestionTest`.
