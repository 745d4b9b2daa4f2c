# A sum adds up facts, and a stored text says which meaning it has

It replaces the refusals in [the entry on short sums](a-short-sum-is-refused-and-a-skipped-result-is-told.md). Nothing here was timed. The mark in the text [has since been dropped](bugs/w61-sums-were-short.md).

## The problem
A sum over several atoms counted facts once if they agreed in the columns that it named ([W53](bugs/w53-two-sales-of-250-added-up-to-250.md)).
`ShortSums` refused a sum unless some variable looked like a key. That refused the plainest sum of revenue by region, and still passed short ones.

## Options for the meaning
| option | why not |
| --- | --- |
| Schemas declare keys, and a sum must name them | Every stored schema lacks them, and nothing holds a scanner to a declared key |
| Every `_` of every atom counts, as in SQL | `region(d, _)` would double the revenue of a shop that is in two regions, in programs that are right today |
| Refuse every sum that leaves a column out | It is safe, but the usual sum then needs a variable for each of seven columns |
| **Count the facts of the atom that gives the value** | chosen. The other atoms only have to hold |

Three cases needed a decision:
- Two streams that each give a part of the value, as in `u - t`, count in pairs. Two that are joined on the value are refused, since either could be meant.
- A relation that follows from tables alone is a table, so a rate that is written in the program works as one in a file.
- A table that is only looked up may leave columns out in any sum. Refusing it would push people to name that column, which multiplies the total.

## Options for keeping a stored version's meaning
Some thirty places compile a stored text: resumes, tables, `why`, caps and more.

| option | why not |
| --- | --- |
| A flag in the plan's conventions, read from a scoped value | It is hidden state, and a place that forgets to set it silently changes a total |
| Mark old texts as they are read from the store | The catalog's logs must replay to the same bytes, and digests of sources would change |
| **The linker marks each new text that has a sum** | chosen. Whatever keeps a source keeps its meaning, as it keeps its modules |

The parser and the descriptions leave the mark out, and an author cannot write it. The price: code that compiles a text without linking it, as most tests do, gets Soufflé's meaning. So the random programs and the naive evaluator still cover only that one. The new meaning is the old one with more variables named, which they do cover.
