# A flat fee was added once

**Found by.** A model-written check of the project's known issues.

**How it showed.** Five deliveries at 250 added up to 250.

**Cause.** `ShortSums` looked only at the atoms that give the value. A constant or an outer variable has none.

**Fix.** Such a sum is refused unless each atom that leaves a column out has a variable of its own. A time does not count, since a batch of scans shares one. A table beside such an atom is only looked up.
Refusing every such sum would also refuse one that names the parcel. As before, a variable that is not a key, or one of a table that gives the value, gets only the warning.

**Test.** `ShortSumsTest`. It used to demand that `sum 1` is accepted.

**Cost.** Some new texts are refused. Deployed programs go on.
