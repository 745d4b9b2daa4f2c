# A program that reads no stream made no progress

**Found by.** A model-written review of the code.

**How it showed.** Depots closed their streams by name. A program of tables alone then had no progress, and never gave the rows of a new table or version.

**Cause.** `Gauge` took "no stream" for "every stream", the `_late` companions too. `RestartRecovery` had a copy of that rule.

**Fix.** Such a program follows the furthest stream that every depot has closed, and both ask `Gauge`. No table may begin before that time anyway. A stream that is closed for ever does not count while another is open, since that progress would bar every later table.

Leaving out only the companions would have failed where one declared stream is never closed. `AnswerLog.writtenOff` and `RestartRecovery.readsEndedStream` still look at every stream, since the progress may rest on any of them.

**Test.** `StreamlessProgressTest`.
