# Trials from outside of the main job and the office

The trials and their models are model-written, from the manual, apart from the code that they try. All ran on real processes at e1fc56f45.

## The main job held

`main_job_campaign.py` demands equal rows, where the campaign of changes has goals and a ceiling. That is possible since its one program shows the scan's time, so the manual fixes each row's version and `catch_up`.
The program is like `lost.dl` in its holidays and cancellations, but has no containers or voided scans.

Seed 1 took 94 s, and killed 14 nodes and 4 sources. All 1,470 alerts equalled the model's at three nodes and a subscriber, and 131 of them caught up. New holidays called 459 off, and cancellations 200.
Seed 2 held too, with 1,502 alerts and 15 nodes killed.
Each step also repeats a recent request of unstamped lines under its key, while the office's members are killed. None undid a later change.
As a control, the same run with `handover=false` and no faults was reported as broken, for the rows that did not catch up.

It lets no fact expire, and loads with `--keep-open` and `depot end-history`, so a load's own handover is not tried.

## References on a wall clock

Each was tried once, by a script that is not kept.

| trial | result |
| --- | --- |
| scans before the first snapshot; a later snapshot with a change and a deletion | right rows |
| a snapshot of 400,000 rows, killed after 30,000 and run again | readers waited, and then saw all of it |
| two rows for a key and time; a key twice in a file; a reference sent to a depot | 409, refused with its line, 403 |
| a blinded key that no answer shows | in no file of a tally node |
| the office paused, while a reader and another program are replaced | the other went on, and the reader lost nothing |
| a newcomer depot; a grant | its scan found its customer; 403 for deploy, rows and ask |
| a reader deployed or replaced after expiry; a table for four readers after expiry | right rows, none suspended |

**Open:** each reader of a reference has no `retention_for_changes`. A window of 4 s gives 4,000 alone, and null with `account{...} @ t`. So under a retention it is told to bound rules that are bounded, and an edit warns of facts that it does not need.
From the code, `FirstFact.neededByRules` takes the least time over all input atoms, the reference's too. It also feeds `narrow`, so a fix needs the oracle's runs. It has no test yet.

## Whether changed checks are as strict

From reading the diffs. The last three rows rest on the table in [the judges' entry](changes-are-judged-by-goals.md).

| check | verdict |
| --- | --- |
| `NarrowUplinkTest` | Stricter: a known bug must now pass |
| `SlowLine` | As strict: the same delay, with no loss. Taps no longer see a slowed message twice |
| `PagesTest` | As strict: the sender dies once the fourth page is asked for, so pages certainly remain |
| `FakeNetwork` | Taps and cuts by address are as strict. A cut by content meets a message in pieces only on arrival, so one that is mended while the pieces travel no longer loses it. That is slightly weaker |
| `OpenDeadlinesTest` | Still exact rows. The added ones are the definition's third test |
| `ChangesOfValuesTest`, two rows for a parcel | The definition allows them. The test no longer bounds their number itself, and leaves that to the judge |
| the same, a table that moves a day's number | Weaker. The definition permits it, since the row rests on other scans, but a row that every table derives may be lost |
| `VersionShare` | That a total waits for the old version is the definition's. But during a silence it also demands nothing of a version that began after expiry, and no output that may be a report even once the old version has ended. That is more than the definition demands |
| `same_versions` | Weaker, and not by the definition of a change. It follows from I5, covers only rows with no need, and is in the guarantees |
| `ChangesAgainstEachAloneTest`, a second true alert | The definition allows it |
| the deleted tests of clocks, edges and pairing | Their subject is gone |
| `NewVersions`, the analysts' campaign | Stricter: they excuse less |
