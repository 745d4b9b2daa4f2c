# D32: an honest retry passed for a guess

**How it showed.** After 64 late facts that differed only in a private column, a scanner's retry of a punctual one got 409. Its retries of late facts that counted were listed as `too_late`.

**Cause.** The retry had the same bytes as [a thief's right guess](x20-a-scanner-guessed-without-limit.md).

**Fix.** A request may carry an `Idempotency-Key`, the header that the webhook sink already sends. A scanner's acknowledged call in a stream with a private column then leaves an `Entry.Receipt` in the log: a fingerprint of each line, and what that line was told.
It follows the facts and travels in their message, so every member, spare and backup that has them has it too. Lines that the limit on guesses would hide are looked up there.
A receipt repeats only what its caller has been told, so a thief's own keys teach him nothing. A call that no receipt of its key covers is a miss, and 64 end the key.

Kept lines stop at 63 misses, which leaves the last to a retry with no key and no `late=keep`. We first stopped them at 32, and deleted the rule that a long request is answered only up to its next miss. That halved what a scanner without keys had, so both were taken back.

| option | why not |
| --- | --- |
| A digest of the whole body | The Java client splits a body that has timed out, so the retry is only a part of the first try |
| Trust a known key, and answer its lines truly | A thief stores 10,000 guesses with `late=keep`, and repeats that call |
| Look the lines up in the first try's entry of facts | A right guess is not stored again, so it is the one line that the entry lacks |
| A receipt only when something was stored | For the same reason its absence shows the right guess. The mutant "a right guess gets none" is this |
| 422 for a key that comes with another body | It shows whether a receipt exists, and forbids the parts |
| List receipts by key alone | Expiry would delete them one by one. By the hour of their clocks it is one range |

**Tests.** `ScannerGuessesTest`, where `norDoSixtyFourSingleOnes` had been the expected failure, with five mutants. `AbuseIT#butItsRetryUnderAKeyIsRecognized`, and `ClientFaultsTest#linesInDoubtGoAgainUnderTheirKeyAndNoOthersWithThem`.

**Cost.** One more entry for each such call, with 8 bytes for each line, and a hash of each line. Other callers, and streams with no private column, pay nothing. We did not measure the time.
A scanner's call with a key is limited to 100,000 lines, so that facts and receipt fit one message.
