# A change is judged by goals, against what each version derives alone

The oracle and all checks here are model-written, apart from the code that plans a catch-up.

## The problem

The judges of the division took its clocks, edges and lists from the product, and asked whether each version kept to them.
So they could not see that the division itself was wrong: a replaced table went on raising alerts (W49), and every check passed.

## The options

| option | why not, or why |
| --- | --- |
| Write the definition a second time, and demand equal rows | It cannot find a gap in the definition. And two analyses of waits never agree at the edges, so each difference needs an excuse |
| Only the goals, with "old history" as a row that is over a day old | In the Python model of the design, 102 of 2,460 chains break that by design. It needs a list of excuses |
| **Goals for what must come, and the definition as a ceiling for what may** | Chosen. A loss is judged with no analysis of waits at all, but for one case. A row that catches up needs some reading of the old text under which it was awaited |

`ChangeJudge` has the goals, and `Succession` the ceiling. `WaitBounds` reads the waits off a text and its tables with the naive solver. Arithmetic that it cannot follow may end at any time, so there it allows every row.
The simulator uses the same `Succession`. The checks from outside share `lab/checks/succession.py`, whose ceiling is one longest wait.

## It fails on the division

With the division of eae64049a behind it, 410 everyday chains gave:

| goal | chains that broke it |
| --- | ---: |
| the old version stops | 187 |
| nothing owed is lost | 49 |
| no ordinary change is refused | 26 |
| one total for a key | 2 |

Most of those losses are rows that the new version makes final after the change, which the division never promised.

## What is not owed

Each is a rule in `Succession`, and no seed is excused.

- A past row that rests on other facts than the open one, unless they are one row that bounds the old wait, or an edit left them with no time to show.
- A row whose old wait nothing bounds, such as a threshold over all time, unless after an edit it shows no time, or the clock of the fact that waits.
- A past deadline that is no later than one which the old version had decided for the same names.
- What a version before the last had open, unless this change is an edit, that version was the last of its text, and it had all the row's facts.
  So if one table drops an order, and the next lists it again with a deadline that has passed, no alert comes. The first had cancelled it.
- A row that needs an expired fact, if the change said so.
- One total, for a row that hides a part of its group.

## What it found

Each went to the author of that part, and is mended.

| finding | by |
| --- | --- |
| The planner failed on a new text with a `min` or a threshold over a derived relation | random programs |
| A list that still held a past row was refused once that row's facts had expired: 14 of 30 such chains | everyday chains |
| An output with a daily report and a wait for `due` was refused, or left out rows whose facts were kept | everyday chains |
| While a computed number counted as a time, an edit of a zone lost rows that both versions derive | `ChangesOfValuesTest` |
| A constant in a time column counted as a time, and `w + h * 1h` was not solved for `w`. Each lost a row | composed rules, `ChangesOfValuesTest` |
| A row that showed the clock of a fact on which the old text waited without end was lost. The definition gained that case | random programs |
| A catch-up could not be planned again after the catalog was rebuilt, so its program was suspended | the simulator |
| A question that caught up at a table got 422 | the scripted check, the promise check |

## The runs after those fixes

| run | size | result |
| --- | --- | --- |
| everyday chains | 3,400 with 6,143 changes, and 3,400 more while facts expire | No false or lost row, second total or rewritten history |
| the older families | 2,100 chains | The same |
| random programs | 1,513 chains | The same, once the judge knew of wide catch-ups: two chains gave older rows, after the warning |
| `changes_campaign.py`, seeds 1 and 2 | 48 programs, 213 edits, 65 tables and 75 faults | 3,770 of 19,320 rows caught up, and none was wrong or lost. In seed 1 three tables were refused by the guess about seconds that formats 10 drop |
| the promise check | `calm`, `versions`, `unusual`, `starts`, `no-handover`, `late`, `retention` | Three findings: the question's 422, the version of a streamed row, and one suspension after all tally disks were emptied, which fits a fix of that hour and did not recur in one run |

While facts expired, 829 of 6,141 changes were refused. Their texts read all history, such as `u <= x` with no beginning, or list a wait that is longer than facts are kept.
The judge gained that second rule for one of these chains.

Planning takes most of the time. A chain of `TurnFamilies` costs about 2 s of CPU, so a run of 700 was stopped unfinished, and the long check draws 100.

## Wrong guesses

- The ceiling at first allowed nearly every past row in 25 shapes, and no test failed. `UpperBounds` gave up after too few rounds, and a fact was taken for a member of any aggregate, with no bound.
  It showed only when I counted the rows of over 50 hours before the change that the ceiling let through. It still allows most of them where a window is `t - t % k` or `t / k * k` with `k` from a table.
- I demanded rows from every earlier version whose wait was still open. Two chains in 820 then "lost" a row whose last fact had come after that version's end.
- Half the refusals under expiry were the checker's own: it let facts expire before time 0.

## Checks that changed

| check | now | why it is as strict |
| --- | --- | --- |
| `Tenure`, `Stretch`, `Spans`, `VersionDefinitionTest` | deleted | They stated and tried the division |
| `ChangesAgainstEachAloneTest` | the goals, and 41 everyday shapes beside its own | It excuses no refusal and no family. It no longer forbids a second true alert that shows another deadline, which the definition allows |
| `DividedVersionsTest` | `ChangesOfRandomProgramsTest` | The same programs. Its checks of clocks and edges have no subject |
| `PassedOverTest` | `ChangesWithNoFactTest` | Reports still skip no time, and no table may now be refused. The pairing of deadlines is gone |
| `OpenDeadlinesTest` | four cases expect more rows | A past deadline that is later than the last decided one catches up |
| `ChangesOfValuesTest` | a parcel may get two rows, and a day's number is a `number` | As above. Each row that all versions give must still come, but for one case: a table that moves the number of a day, whose rows then rest on other scans. That is weaker, by the first rule of what is not owed |
| the simulator's `VersionShare` | owes what is final in force, and the rows that catch up | It also checks `catch_up`, and that a key keeps its total. During a silence it no longer demands a later version's totals, which now wait for the old ones |
| `NewVersions` | two kinds of refusal are no longer excused | |
| the promise check, the scripted check | `succession.py` | They also check `catch_up`. Four forgeries of clocks gave way to five of the new promise |
| the promise check's `same_versions` | lets nodes differ in the version of a row that a later version streams | Weaker, by the decision that such a row waits for nothing. Each version that it bears must still derive it. Every other row has one version |
| edits of a comment in three campaigns and the promise check | they add `N >= 0` to a rule | A comment makes no version, so they would have tried nothing |
| the analysts' campaign | no longer excuses lost rows after an edit that warned or got no reply | |

## Three false alarms (M23)

| check | was | is |
| --- | --- | --- |
| `depot-model` | forgot that a first try may have been stored, if the retry got 409 for an expired line | looks whether it was, and then demands all of it |
| the simulator | counted a question as a program (seed 20420012) | leaves questions out, and demands that they leave the catalog |
| Q3 | demanded facts of a `why` that said `incomplete` | accepts that only during a fault |

Seed 20420158 is a short race in the product, and its check stands.
