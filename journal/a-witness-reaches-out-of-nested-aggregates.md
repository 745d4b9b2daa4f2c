# A witness reaches out of nested aggregates

## The problem
Seed 1396512 had a program of this shape, on which the product and the naive evaluator disagreed:

```
out(n, w) :- m = max x : { a(x, w) }, n = count : { d(y), min z : { c(z, w) } <= y }.
```

Is `w`, inside the `min`, given by the `max`, or is it a witness of both?

## How we settled it
By 29 variations, put to Soufflé before reading how the product does it. Its rule: **a `min` or `max` at any depth that binds a variable
which the rule uses, and which no atom of the rule binds, acts as if it also stood in the rule's own body.** So `w` must satisfy both,
even when the count is of nothing, and there is no answer if the `min` is over nothing.

Soufflé refuses 8 of the 29. In two more the inner `min` uses the count's `y`, and there Soufflé's answer is of no use: in one it gives two counts
for one `w`. For those ten we follow the rule where the `min` could stand alone, and otherwise take `w` as outer.

## Both sides were wrong
- **The oracle** saw no witness inside a `count`, `sum` or `mean`. `Scoping` now puts a copy of such a `min` beside the count. Nothing inside the count has to change:
  for a `w` that is a witness, the minimum given `w` is the minimum over all.
- **The product** agreed with Soufflé on the seed's shape, but not on three others, which no seed had met. It lifted a `min` through one `count` but not two,
  nor through a `count` inside a `min`, and through a `max` only if nothing else bound `w`. `Witnesses` now lifts through any number of any kind.

The two now agree on all 29, and with Soufflé on the 19. The three are in `values.cases`.

## The oracle again
Seed 3711857 (on ed5ab42) had an answer that was not in the model. Sharing and expiry were new, and so were the suspects, but the run had neither. Its shape:

```
out(w, m) :- _ = max x : { a(x, w) }, m = max n : { d(y), n = count : { c(z, w), z >= y } }.
```

Soufflé refuses this, and `docs/language.md` says that `w` is outer in the count. With an atom in place of the first `max`, Soufflé gives the product's answers.
The oracle supposed that a `max` binds every variable of any aggregate within it, so it took `w` for a witness of both. No member of the second had a `w`,
and it put the maximum itself in its place, which matched nothing. It now asks what the inner aggregates really bind, and throws if a member lacks a witness.

Of eleven variations, the oracle and the product now agree on all; four are in `values.cases`. Soufflé refuses eight and agrees on two.
On the last, `max y : { d(y), w = count : { c(z, _), z >= y } }` with the witness `w`, it does not count `_`. We do, as the rule for a body of one atom says.
