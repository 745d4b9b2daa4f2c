# X6: protected values were read by guessing

**How it showed.** 157 questions gave every four-digit private PIN. One question of 140 tests gave every blinded parcel number under a cap of 0.

**Cause.** The bound of 64 guesses was for one program. The ledgers count tokens, and which rows a rule selects is no token.

**Fix.** The catalog keeps the fingerprints of each analyst's guesses, and `GuessGate` charges each deploy, replacement and question before it runs.
Under a cap, `BlindedUses` finds any use of a blinded value other than whole, which is refused, and the constants that one may be matched with count as guesses.

**Test.** `GuessesTest` and `AbuseIT`.

**Cost.** An analyst's 1,001st different guess gets 403 until the admin raises the limit, and so does a test of a prefix under any cap. A call with new guesses makes one more change of the catalog, which gets 503 while a voter runs an older build.
Programs that ran before a cap was set go on, and the row that is given to `why` is not counted.
