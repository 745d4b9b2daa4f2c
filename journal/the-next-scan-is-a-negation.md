# A minimum with no bound becomes a negation

**The problem.** "The next scan" is `m = min u : { scan{parcel: p, at: u}, u > t }`. It was refused, because nothing bounds `u`. With the advised `u <= t + 24h`,
an answer that was plain after five minutes waited for a day.

| option | why not, or why |
| --- | --- |
| A need that the engine lowers while it runs, as rows come | Needs are fixed when a candidate is made. `Waiting` indexes by them, lifetimes are derived from them, and the notary checks them. All three would change |
| **Rewrite it**: there is a scan at `m`, and none before `m` | The negation is bounded by `m`, so the existing analysis finds the need `m - 1`. It is about 50 lines, and nothing that runs has changed |

The rewrite is tried only when the program would otherwise be refused, and kept only if it then passes. So no running program gets another need.

**What it costs.** The rewritten rule joins each scan with every later one of its parcel, and refutes all pairs but one. That is quadratic in a key's rows, which for a parcel are about ten.
Any later scan could be the next one, so as far as the planner can see, no row is ever spent. `explain` and the estimate show that growth.

A `min` that does have a bound still waits for the bound. Rewriting those too would make dwell times final sooner. It would also change the label of existing answers, and trade a fold for a join, so I left it.
