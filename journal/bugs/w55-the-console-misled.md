# W55: the console dropped warnings and called an open span complete, and forgotten quotes passed

**Found by** a model-driven session in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A replacement that could lose a row showed no warning | The reply was thrown away, as it was for a deploy, a restore, and a question's last line | A change's warnings stay on the program's page until dismissed, also after a reload. A question shows its own |
| `status: arrive` got "no problems", and matched every scan | It is a sound rule, with a variable | The compiler warns, so every interface does |
| Ask showed an old result as current | The mark was in a box that clips, and compared only the text | It compares all inputs, and replaces the green badge. An old result cannot be exported |
| "The last hour" was "complete through 13:00", above "answers after 15:00" | `done` means complete through the slowest close, which the page never compared with the span | A span is covered wholly, in part or not at all, and the depots that have not closed it are named |
| Found by the new test: with no program running under a manual clock, "the last hour" was all history | Twins hear of closes only for a program, so the page knew no "now" | It says so, and asks for a `through` |
| `since=1970-01-02` and `depot<>d001` matched nothing | A date was its midnight, and `<>d001` was `<` and the value `>d001` | A date is its day, and `<>` is `!=`. An unknown operator, an open quote, a lone column, or seconds for a time are errors |
| An export had more rows than the paused page | It [reads from the node](../the-console-exports-from-the-node.md) | It still does, since the page may have dropped rows, and now gives both counts |

## Which variables get the warning

| rule | verdict |
| --- | --- |
| Every variable that is used once, as Soufflé has it | Rejected. `count : { scan{parcel: p, depot: d} }` is the usual way to say what is counted. A rough search of this repository's test programs found over 100 such variables, nearly all of one letter, and none a mistake |
| The same, but not inside aggregates | Rejected. `count : { scan{status: delivered} }` is as likely a slip, and its wrong total is harder to see than a wrong row |
| **One in a `symbol` column, or equated to another variable, unless it is a placeholder** | Chosen. A placeholder begins with `_`, is one small letter, or begins the column's name. The search found no program in the manual or the examples to mend |

Uses are counted in the clause as it is written, and the alternatives of a `;` do not add up. Counting in the expanded rules would accuse `a(p, x), (x = "k" ; p = "l")`.
It misses `grade: a`, and a word that is left unquoted twice in one rule, which is a join. The pass charges nothing to the compiler's budget, so no stored program can be refused for it.

**Tests.** `LoneVariablesTest`, `filter.test.ts`, and `faults.test.ts` in Chromium on a real fleet.
