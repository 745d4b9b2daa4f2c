# A depot's engine runs on pseudonyms, and a program may make 64 guesses

**The problem.** `out(p, g) :- g = range(0, 1000000), scan{parcel: p, pin: min v : { v = g }}.` read a private number out. The check of rules
looked at every way to bind a private variable but one, the result of an aggregate. The check of plans followed values only forwards, from a private
column to a send, and here nothing flows that way: the guess flows *in*, and the match lets it out. A static table would have passed it too.

**The checks.** The check of rules now covers an aggregate's result. The check of plans was replaced. `PrivateFlow` marks whatever meets a private value,
in either direction, and `LeakCheck` requires that the marked part is fed only by private columns and constants, and is tested only for equality.

**What the property test found.** `NoninterferenceTest` renames the private values one to one, keeps the constants that a program may name, and compares
all that a depot's stage sends, byte for byte and in order, with its meters. We expected it to pass once the checks were mended. It did not.
The table counts programs by the first kind of difference that was seen.

| | accepted, of 600 | other tuples or stamps | other order | other work | other size of state |
| --- | --- | --- | --- | --- | --- |
| before | 379 | 28 | 13 | 12 | 113 |
| with the checks mended | 365 | 19 | 13 | 12 | 112 |
| with pseudonyms | 1,908 of 3,000 | 0 | 0 | 0 | 0 |

The generator has since gained rules of one fact. A mutant showed the need: in a stateful stage pseudonyms alone defeat the aggregate, so only a stateless one tests the checks.

An index keeps the rows of a key in the order of their other columns, private ones too. A program may put a constant among private values, so the order of
two answers said whether `pin < 5000`. That is a binary search, which finds a six-digit PIN with 20 guesses, and no bound on guesses would stop it.

**The options.**

- *Sort what is sent.* The first derivation still decides a tuple's stamp and need, and an early exit still decides the count of undefined results.
- *Put private columns last in each index.* A join through the private value still visits the next table in its order.
- *A keyed hash as the value.* It needs a secret that a site's members share, and 64 bits can collide.
- *Pseudonyms that the dictionary numbers by arrival.* This was chosen. The engine then sees only which values are equal, so everything that it does is the same under a renaming.

It applies only to a stateful stage that uses a private column, which none of the eleven Northgate programs has. A count of whole scans has one.
For that, a depot's stage took 2,843 ns of CPU a fact without and 3,050 with (best of five runs of 400,000 facts, first-tier compiler as on depots, on a busy machine).
Our first version took SHA-256 of every value, and 3,321 ns against 2,396 in its own run, so short values are now padded instead.

`PrivateWireTest` makes the same comparison for whole fleets. The budget of a shared extract grew with a fact's length, so a program near that budget
could show a private value's length; it now counts public bytes only. The test also found the log's digest in each seal, which [remains](../docs/security.md#private-columns).

**Guesses.** After all that, a program learns only which facts equal its constants. We allow 64 for each program: enough for a watch list, and far from a dictionary.
We decided against a budget for each author. One that deleting a program refills stops nobody. One that is never refilled would in the end refuse an honest
analyst, or a team that shares a token and has a program for each signer. So the audit log records each deploy's guesses, and docs/security.md says what is left.
