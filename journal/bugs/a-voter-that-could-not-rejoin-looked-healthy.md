# A voter that could not rejoin looked healthy

**Found by** `LastingFaultsTest`, once it also drew restarts under a lasting fault (seeds 1009 and 1036).

**How it showed.** One voter could not send, and a second restarted. The catalog took no change, and every health was 200.

**Cause.** A voter that starts must hear both others, by design. Health said nothing of that wait.

**Fix.** After 90 s its health is 503, and names whom it waits for. It still takes calls.

**Test.** `LastingFaultsTest.norAfterTwoFaultsAndRestartsAndAllIsWellOnceTheyEnd`.
