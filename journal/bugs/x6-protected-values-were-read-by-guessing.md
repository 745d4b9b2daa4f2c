# X6: protected values were read by guessing

**Found by** the review of 08e68a77.

**How it showed.** 157 questions gave every four-digit private PIN. One question of 140 tests gave every blinded parcel number under a cap of 0.

**Cause.** The bound of 64 guesses was for one program. The ledgers count tokens, and which rows a rule selects is no token.

**Fix.** The catalog keeps the fingerprints of each analyst's guesses, and `GuessGate` charges each deploy, replacement and question before it runs.
Under a cap, `BlindedUses` finds any use of a blinded value other than whole, which is refused, and the constants that one may be matched with count as guesses.

**Test.** `GuessesTest` and `AbuseIT`.

**Cost.** An analyst's 1,001st different guess gets 403 until the admin raises the limit, and so does a test of a prefix under any cap. A call with new guesses makes one more change of the catalog, which gets 503 while a voter runs an older build.

## Attempts to break it
Two ways round a cap were left. A program that was added before the cap went on, and `why` told whether a depot had any parcel that its row named, as often as one liked.

Now each tally node finds such programs when it loads plans (`CappedRules`), and suspends them in the step in which its twins hear of them, so resuming gives no answer either.
The row of a `why` is charged as a guess, and rules that take a blinded value apart do not run as a capped caller's probe. `LateCapTest`, its mutant and `AbuseIT` show both.

**Cost.** A cap, the fleet's too, suspends analysts' running programs that test a prefix. The catalog does not know who is an admin by OIDC, so their earlier programs are suspended as well.
The constants of a program that was added before the cap are charged when the cap is set, and one that has more than its author has guesses left is suspended (`LateCapTest`).

Eighteen more shapes of rule, each as a program and as a question, got 403 or 422 under a cap. They went through negations, late streams, tables, disjunctions, aggregates and open columns.

A question with a `through` in the future went on taking values apart for up to 30 minutes after a cap was set, and an analyst could always keep some open. A question is now held to the caps before each batch of its answers, and ends with 403 (`AbuseIT`).
Twenty-six more shapes, each at a private and at a blinded column, were refused, but for one match with a stored value. The order of the answers of five programs did not follow that of their blinded values.
