# On a slow line, a depot never learned what the twins had saved

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** With 500 ms each way, 70 s of repeated closes ahead never said `saved`. One call after a pause did. It may explain a depot that was once not told for 30 s that it could be switched off.

**Cause.** The depot asked every 500 ms, and took only answers to its last question. Expiry asks in the same way every second, so by the code a slower line stopped that too.

**Fix.** `Outlink` takes the answer to any question of the last 30 s. Each inquiry still forgets what has come so far, so a twin that has gone silent does not go on counting.

**Test.** `ClosedAheadTest.onASlowLineARepeatedCallComesToSaySaved`, and a mutant that undoes the fix.
