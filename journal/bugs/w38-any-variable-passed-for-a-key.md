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

**A later fix.** An author who named a status and left out the parcel still got one fee for each status. Now a stream's first column that is neither a time nor the owner may be left out only for a blinded one. `offsite` takes much the same columns to stand for a fact.
Under a lateness the owner passed for a key too, since the union with late facts has no roles. The check now reads the stream's own.

**What remains.** Schemas declare no keys. Rows that agree in every named column count once, as in Soufflé, with a warning. Refusing all such sums [was taken back](w37-w38-guesses-became-plain-rules.md).

**Test.** `ShortSumsTest`, with eight refusals that failed before. One of them used to be demanded as accepted.

**Cost.** A new text whose parcel is also tested or joined must name the other columns, or derive its rows first. The refusal shows both ways. Deployed programs go on.
