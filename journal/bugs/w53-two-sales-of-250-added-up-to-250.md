# W53: two sales of 250 added up to 250

**Found by** a model-written reading of the known issues, and confirmed on a fleet.

**How it showed.** `sum m : { sale{parcel: p, shop: d, pence: m}, region(d, "north") }` gave 250 for two sales of one parcel at one price. There was a warning, and the total was final.

**Cause.** The language had Soufflé's rule, by which `_` tells rows apart only in a body of one atom. Two earlier fixes refused the sums that looked short, by guessing which column is a key. A parcel is no key.

**Fix.** [A sum adds up facts](../a-sum-adds-up-facts.md). The guesses about keys are deleted.

**Test.** `SumsOverFactsTest` works eight totals out in plain Java, over sales that differ in one column, private ones too. It also shows the short total of a stored version. A mutant takes the fix out.
