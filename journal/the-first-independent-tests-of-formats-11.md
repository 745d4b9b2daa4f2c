# The first independent tests of formats 11

Three model-written tests began on 9e5374a43 with the promises and the known bugs alone, for under an hour each, on three cores. Five more tried to break the fixes as they were merged, for 15 to 30 minutes each. All ran real processes, and all causes were first only read.

| test | found | what became of that |
| --- | --- | --- |
| the core, with clients' records held against the promises | 4 | three are fixed. A retired depot still bars changes |
| the clients and connectors | 17 | all are fixed |
| the operator's tools | 7 | six are fixed, one of them in part. A write-off still bars edits of a wait for `due` |
| the fixes of imports, sums and waits, and the upgrade | 8 | mended |
| those of closes, retention and the clients | 6 | mended |
| those of the office | 11 | one is open, and for one only the advice that led to it was changed |
| those of changes and states | 10 | mended. [Cases beside them](bugs/what-is-open-in-formats-11.md) are open |
| those of spares, cursors, closes and `status` | 2 | one is mended, and N58 is open with a filter |

**Every first fix of a family had regressions,** and most were found within ten minutes, after the row's own scripts and its new tests had passed. The worst came from parts that widen or withhold on a guess: respelled constants, stand-ins, and reopening a lost office's close. The last mends had only minutes of attack, which found [one more](bugs/stuck-clocks-held-the-closes-without-bound.md).

**Checks that were changed** were read by one of those tests. It found four new excuses in the checker of changes and one in `PurgeCampaignTest`, and a test whose input had been changed. Their authors then narrowed them. A second review found several still wider than the manual, and `TransportTest` and `ReplaceIT` weakened, and those were made stricter again. The older excuses of `ChangeChecker` still stand.

## What the records of clients' requests showed

Two runs had about 5,800 appends, 40,000 events at subscribers, 115 changes and 23 faults. Nothing acknowledged was lost, and no answer was wrong. They were judged by an earlier independent checker, unchanged. Deadlines, power cuts and most promises about security were not exercised.

## Leads that nobody has followed

Most come from reading alone.

| where | lead |
| --- | --- |
| upgrades | Stored plans may have the fault of [two passes that made up one variable](bugs/two-passes-made-up-the-same-variable.md), and nothing looks for those. A catch-up that is under way at the upgrade was not tried. After the loss of all tally disks, an old version's short totals would be derived with the new meaning |
| rules | With a `due` of 2^63 - 1, `u <= due + 1h` has no value, and a parcel that was delivered raises an alert. `.output scan`, replaced by the same text after the stream gained a private column, stayed at version 1 |
| changes | Late facts, and faults of single nodes, were not tried during a change. Under a holiday's close, a wait for `due` puts a table off until its latest deadline |
| snapshots | A file that is replaced between two tries of one command may give a mix. A `begin` that a paused node delivers late displaces a newer snapshot. A quoted address of two lines may be refused. Python's `snapshot([])` deletes every key |
| the Kafka source | One partition whose lag is unknown holds back the others of a reference. `--ignore-column` may name a required column. Two sinks with one `--cursor` overwrite each other's place |
| write-offs | A program that names only another depot got 422 for the lost site's facts. A day's sum whose only facts were lost came as a labeled 0. A successor was not admitted while one of three depots was on holiday |
| commands | `waves` exits with 4 once the founding analyst's token is revoked. The file of `--late-rows` has bare milliseconds. Python's `why` leaves a paused node only after two minutes. `BlindingKeys.distribute` deletes copies, and was not tried from a folder with an old configuration |
| not tried | `waves` under load, `move-node`, `certify`, restores of a site across a purge, offices with spares, and the refusals `late-read` and `keeps-erased` on programs other than their scripts' |
