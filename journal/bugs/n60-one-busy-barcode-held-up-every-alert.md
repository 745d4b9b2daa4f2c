# One busy barcode held up every alert

**Who found it.** Independent, model-written tests of the limits and of the engine. The step counts written for the fix then found three more forms.

**How it showed.** With 400,000 scans of one barcode in a day, of which one in 1,000 was taken back, a close took the complete alert 55 s. A `top` by `hop` over 24,000 facts had no answer after 220 s of CPU. Four times the facts took 15 to 16 times the steps.

## Causes and fixes

| form | cause | fix |
| --- | --- | --- |
| `gap(p, t) :- scan(p, t), void(p, u), t < u, u <= t + 24h` | A new scan stopped at its first void. But a new void met a day of scans, of which the void before it had met nearly all | `SharedPartners`: where the join only asks whether there is such a row, a new row leaves out the partners of its neighbours. It finds where those end by the bisection that "the next scan" already had, which can now narrow both ends, so voids may come in any order |
| the same barcode with every scan taken back, and any negation with a test that a busy key's rows fail | Each candidate read a day of rows, and found no witness | `SlidingAbsence`: after a long search it keeps, for that key, one stretch with no witness and one witness. A verdict's stay true. Those of an earlier search hold until the arrangement changes |
| a `top`, or a `max` of a computed value with witnesses, by `hop` or by a zone from a reference | The copy of the body that finds the witnesses was joined with each fact and window before the result was known | `SplitAtPoints` leaves it until then, as it did for a `max` of a plain column |
| the cookbook's dwell, at the depots and in `eval` | The minimum is a number and the scan's clock a time, so the projection had the clock twice, and the engine bounded the wrong one | `ProjectInputs` leaves such a second name to the join |
| the cookbook's legs | The recipe paired each departure with every arrival in six hours, so its own result was quadratic | The recipe now takes the first arrival, which is also what a leg is |

The bisection now halves the digits of the distance first. So a busier key takes fewer tries, and the cookbook's "next scan" on the shards takes 375 steps a fact where it took 449.

**Not built:** a relation of its own for the scans that are not void. It would put every scan through the engine, and the sift hands it one in a hundred.

## Tests

`WorkOfBusyKeysTest` allows five times the steps for four times the scans, in the alert with voids in both orders and with all scans void, and in the `top`. `ShapeCostsTest` asks the same of each recipe, with all scans on one parcel, and has the join and the negation by themselves. `AnswersOfBusyKeysTest` checks the answers against a search of all pairs. Our first check, in the oracle, caught neither mutant, since its keys have too few rows. A squeeze makes every search long.

Five recipes grow by 5 to 8 between two particular sizes, and then level off: while a key outgrows the sift's 32 steps, a batch of 256, or the cache. So the test gives a recipe a second size.

## Cost

A negation over a window is compiled twice, unless any row of its key is a witness. An ordinary key pays one test for it. A join that only asks for a match may keep one more index.

## Four more forms

The known issues listed these. The steps are for each fact, with 3,200 scans of one parcel in 30 hours, on the shards unless it says otherwise.

| form | cause | fix | steps before, and after |
| --- | --- | --- | ---: |
| a `top` over the window up to each scan. So was a `max` with witnesses, which nobody had noticed | The cutoff read the whole window, and so did the join for the rows that reach it | [The cutoff moves, and the join skips blocks](../a-join-on-a-value-skips-blocks-of-time.md) | 5,678 and 208; 2,390 and 236 |
| a `min` with witnesses, as the gap `u - t`, at one depot, or in `eval` | The rewrite into "none is earlier" added a member, although the witness is one. The two were joined on a column that no bisection knew | `EarliestByNegation` takes the witness for the member | 10,159 and 447 |
| a state that each scan replaces | Each scan was paired with all inserts since the last close, because their deletes come only at the close | `EarlierDelete`: a scan after an insert either deletes it or finds it deleted, so it is a witness at once | 801 and 398. At 16 times the scans, 419 |
| `count distinct` and percentiles past 150,000 scans | The moving window had 32 MiB | A window that moves by under a 4,096th of itself may have more, until its lane is short of memory | |

`ShapeCostsTest` runs each of the first three at [five sizes](../the-long-checks-of-formats-11.md#what-they-said-of-the-changed-checkers), and allows five times the steps for the last fourfold. Below that the work for each scan still rises: in `eval`, "the next scan" takes 115, 157 and 167 steps a fact at 4,800, 19,200 and 76,800 scans. We first put the test at the smallest of those sizes, where it failed. `SlidingWindowTest.butNotIfItOnlyCrawls` has the last. `AnswersOfBusyKeysTest` checks the answers against a search of all pairs, with rows in any order.

**Still open.** A delete that compares the tuple with the scan, as in `s != status`, has a witness only for one tuple at a time, so no bisection applies. A counter pairs its `!c(p, _) @ t` with all inserts since the last close. The row's other part, an edit of a large state on a node's first thread, was not touched here.

**That edit was timed later,** with no change made for it. A new version deleted half of a state's tuples, while a page of another program was read every 20 ms. Three tally nodes and a depot shared three cores.

| tuples | read at | the edit took | slowest page | median |
| --- | --- | --- | --- | --- |
| 500,000 | a node with no twin | 18 s | 0.18 s | 9 ms |
| 500,000 | a twin's node | 22 s | 0.15 s | 15 ms |
| 2,000,000 | a node with no twin | 94 s | 0.35 s | 34 ms |

So the 2.5 s that one run had shown did not come again. The work is still on the first thread, in steps of 512 to 1,024 tuples.
