# M25: two rules that are nearly always slips got no warning

**Found by** an independent, model-written test of what the project's own records admit.

**How it showed.** A day's sum of the sales of promoted items gave 20,100 for 10,050, since the item had two promotions. And `status: delivered`, without its quotes in two atoms, matched every status. Both rules are valid, and mean just that.

**Cause.** `Sums` asked only about columns that are left out, and `LoneVariables` only about names that are used once.

**Fix.** Two warnings. The meaning stays.

`RepeatedFacts` warns if another stream's atom in a `sum` or `mean` has a named variable that the summed row does not fix. A derived relation counts only by its times, since it often has one row for a key.
It spares a variable that begins with `_`, which is how the manual says to count every row, and one that an equality, an inner aggregate or a negation may narrow to one value.

`RepeatedWords` warns of a name that stands only where a symbol could. A join looks just the same, so it goes by the column and the name.

| spared | since |
| --- | --- |
| a column of a table or a derived relation | `parent(x, mother), parent(y, mother)` is ordinary Datalog |
| an owner, a private or blinded column, a stream's first symbol, a reference's key, and columns with those names | rules join on them. A code such as `d007` is warned of even there |
| the placeholders, `s1`, `same…`, and names that hold the column's | nobody misreads them |

**What it cannot tell.** `depot: leeds` twice passes, as `depot: here` must. `route: leg` twice is warned of, though it may be meant.

**Tests.** `LikelySlipsTest`, `LoneVariablesTest` and `UnclearSumsTest`. `CookbookTest` and `ReferenceTest` demand that the manual's programs get no warning.

**Cost.** One more pass over each sum's body.
