# W38 again: any variable passed for a key

**Found by** an independent, model-written attempt to break [the first fix](w38-a-flat-fee-was-added-once.md).

**How it showed.** Five more texts added five fees of 250 up to 250: with a tested status, an `if`, a negation, a price column beside the time, and a table of rates.

**Cause.** `ShortSums` took any variable of an atom's own for a key, although most are there to be tested. And where an atom gave the value, it did not look at the other atoms, and let a time count.

**Fix.** One rule for every atom that leaves a column out, wherever the value comes from: it needs a variable with no other use, which is neither a time nor the owner. Only a static relation that is looked up is exempt.

| option | against it |
| --- | --- |
| Refuse every left-out column | refuses the manual's own `sale{parcel: p, shop: d, pence: m}` |
| Exempt a stream that only filters another's rows | scans beside a stream of rates have the same shape |
| Let `_` count | changes the answers of deployed programs, and differs from Soufflé |

**What remains.** Schemas declare no keys. An author who names a status, uses it for nothing, and passes over the warning gets one fee for each status.

**Test.** `ShortSumsTest`, with eight refusals that failed before. One of them used to be demanded as accepted.

**Cost.** A new text whose parcel is also tested or joined must name the other columns, or derive its rows first. The refusal shows both ways. Deployed programs go on.
