# The ledgers show what rules can learn, and `offsite` follows a carried value

Two statements about blinded values were too low. Both were found by a model's review of the open bugs.

## Rules spelled values out while the ledger said 0

`o(t, i) :- scan{parcel: p, at: t}, i = range(0, 16), substr(p, i, 1) = "7"` discloses no token, and ten such rules give every parcel number.
[A cap refuses that](bugs/x6-protected-values-were-read-by-guessing.md), but a fleet begins with no cap.

| option | why not |
| --- | --- |
| Refuse it with no cap too | A test of a prefix is an everyday rule, and it is the same rule |
| Have each depot count the facts that such rules test | The count would sit on the path of every fact, in shared extracts, row flags and engines, and need a reservation on both disks to survive a crash. And it would only ever say "all that were read" |
| Work it out from the running programs | A deleted program or a question would leave no trace |
| **Note it in the catalog before the rules run** | chosen |

An `InferenceAccount` says, for a program's name and an author, whether rules took a value apart, matched it with a table or an open column, and with how many constants.
The depots have the catalog, so their ledgers show it. Admins are noted too. A match with a table was not looked for at first: it is allowed under a cap, yet it tells which listed parcels were seen.

Constants are counted, not remembered. Their fingerprints would fill the catalog with every parcel that a call centre looks up. So the number is an upper bound, and only an immediate repeat is free.
Beyond 10,000 accounts new names are added up as `(others)`, so that the catalog is bounded and nothing is refused.

**Cost.** One more change of the catalog for a deploy or a question with new tests. It was not measured.
A program from an earlier build has no account. `residency` shows it for as long as it runs, from its analysis.

## A recursion outlasted `offsite`

`trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d` drops each row a day after its latest scan, and keeps the time `f` of the first for ever.
[An earlier entry](bugs/m2-lesser-broken-promises.md) left that open, because a refusal had to tell it from a bounded trip, and must not stop a deployed program.

Refusing every recursion over such a stream would also refuse nested containers, whose depth has no bound but whose time has.
Adding the longest span of a derivation to the stay would refuse a trip that is bounded by the limit itself, since the two never add up.
`CarriedValues` instead bounds each time column against the clock of the fact behind each value, so the waits of a row can be measured from its oldest value. A parcel's number is renewed by each scan, and is not carried.
A recursion that only a counter bounds is refused, though it may be harmless.

The refusal is one of `NewRules`, so a deployed program runs on. Its description and `residency` now say "without a bound".
Rules with no recursion are still measured from their latest fact, as documented: a chain of joins can keep a value for the sum of its windows.
