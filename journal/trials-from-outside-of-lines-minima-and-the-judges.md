# Trials from outside of lines, minima and the judges

A model that wrote none of this code tried it at bf1417a25, on eight shared cores of a host with a load of 40 to 100. Its scripts and models were model-written and are not kept. Each ran once, so no time here is a measure of speed.

## What did not hold

[Rows that streamed past a suspension go with the last tally disk](bugs/rows-streamed-before-a-suspension-go-with-the-last-tally-disk.md).

## The long checks, seed 71

| check | result |
| --- | --- |
| `depot-model` | held: 251,395 facts, 15 faults |
| `power-cuts` | held: 11 faults, 36,886 facts, 31,396 answers |
| `differential` | held: 74 programs, 444,819 answers. Nothing spilled or expired |
| promises, `races` and `limits` | held, through 31 and 19 faults |
| promises, `pair` | broke A5, as above |

## Real processes against a model in Python

| mechanism | trial | result |
| --- | --- | --- |
| a `min` up to `due` | 12 shapes, with a lateness of 0 and 2 h, each also edited twice. Times on a grid with ties and edges of 1 ms, shuffled, a quarter late, with depots up to 9 h apart. The second seed added reordering, loss and a killed tally node | 9,442 and 10,106 rows were exact. None came before every depot had been asked to close through `m - 1` plus the lateness, in the nine shapes checked for that. Some rows of a minimum by route under a lateness, and of the least `due`, waited longer, as expected |
| the line scheduler | 42,000 scans at two sites, five backfills in three lanes, and live scans. In 50 s the lines changed 18 times: 128 to 2,000 kbit/s, 5 to 300 ms, cuts, and losses of up to 20%. Six kills of members and twins | 51,839 rows were exact for two subscribers each, and none came after its progress. No backfill ended during the faults. Then, on 512 kbit/s with 2% loss, the critical one was current after 13 s and the last after 92 s |
| `offsite 4m` | Marked values, searched for in every file of the tally nodes, with a restart of one | A column that only a depot's own join reads was in no file, after a deploy and an edit. Rows of a running and of a deleted count were there while needed, and gone 10 minutes of event time and 22 s later |

The last trial is thin. Six cases with a plain negation showed no marker even while it was needed, so they prove nothing. A checkpoint that one twin keeps was not tried, since no call suspends one twin.

## The weaker checks

| check | now |
| --- | --- |
| a scanner with no key | Its retry with `late=keep` is recognized until 63 wrong guesses, where it was 32, and 64 at eae64049a. The last is kept for a retry without it, since 64 in all is the bound on what it can learn. `norDoManyRequestsOfThem` is as it was |
| `FakeNetwork` | A message in pieces is tested whole against the cuts as its last piece leaves, too |
| `VersionShare` in a silence | It demands a later version's totals once the subscriber's progress has reached that version, and the rows of a version that began after an expiry, but for those that may yield or need an expired fact. Totals of later versions are still not demanded once a site is lost |

**The last gains little by itself.** The 120 drill seeds demand 372 rows in silences and holidays, where they demanded 364. A product in which those rows wait for every depot still passed all 120. Probably they seldom draw a report of one depot, a change and a silence together.
So the rule for totals got a scripted test and a mutant. The rule for a version after an expiry has no wrong product that fails it yet.

## Wrong products against `ChangeJudge`

No mutant names the chains of changes, so nothing showed that they can still fail. Each of these edits ran against the 246 everyday chains, which pass without one.

| the catch-up | result |
| --- | --- |
| takes a wait that ends at the change for open | history stays: caught |
| loses a wait that ends 1 ms after it | nothing owed is lost: caught, by one shape |
| tests no fact; tests no row; gives no row that lacks a time | nothing owed is lost: each caught |
| gives all history; takes a table for an edit; gives a finished fact's row; gives every past deadline | history stays: each caught |
| tests only the last version | **Survived,** also three more families. `CatchUpTest#aSecondEditStillTestsTheFirstVersion` catches it |
| after a suspension, gives only what was awaited | **Survived** all of those. Our first two tests missed it too, since the old waits cover streamed rows, and rows that show a later deadline. It now has a scripted test and a mutant |

We did not find out whether those two survive by the judge's rules or because no chain has the case. `Succession` does state both demands.

From reading, the judges take two excuses from the product: `keptFrom`, which the simulator checks only for being absent while nothing has expired, and `isWide`, which only everyday chains forbid.

## Not tried

The other scenarios of the promise check, the console, the four fixes of the earlier trials, and wrong products against `succession.py` or against the judges of eae64049a.
