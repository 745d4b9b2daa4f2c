# Trials from outside of keys, claims, times, sums and tickets

A model that wrote none of this code tried it at 748ec4e9e, on real processes on one busy machine. Its scripts and expected values were model-written and thrown away. Each trial ran once, and nothing was timed.

## What did not hold

- [An importer showed restricted rules](bugs/an-importer-showed-restricted-rules.md).
- [A lateness changed an imported program](bugs/a-lateness-changed-an-imported-program.md).
- [A fleet with a history took seconds for milliseconds](bugs/a-fleet-with-a-history-took-seconds-for-milliseconds.md).

Three things are by design, and the manual now says them. A name with a hyphen cannot be imported. An imported sum from before formats 10 has today's meaning: 15,950, where the deployed version gave 4,200.
A sum that joins a second stream must name that one's clock to bound it, and then counts each fact once for each such time: 20,100 in place of 10,050.

## What held

| mechanism | trial |
| --- | --- |
| `Idempotency-Key` | With every guess used up, retries got their first reply whole, in parts and reversed, also with late lines, after a kill of each of three nodes and after a restart. Without the key they got 409. New lines under an old key were stored or called late. A right and a wrong guess got equal replies. 483 requests through two kills left exactly their 2,415 facts |
| The history's claim | It held a source's close through `--keep-open`, a killed load of 400,000 rows, a failover and a late row. No row was missing after the last load, and the held close was then made. A depot's token could not withdraw it. `--keep-late`, `depot add --history` and `end-history` did as written |
| Times | 66 spellings as facts on both clocks: each was read rightly or refused. As CSV and JSON tables, we checked only which were refused. `ingest` read seconds, fractions and three marks for "none" rightly |
| Sums | 16 forms, on streams with blinded and private columns, with and without late facts, agreed with a Python model when deployed and asked, and `why` derived each. `eval` agreed on the punctual facts. An unclear one was refused. A version of eae64049a kept its meaning through the upgrade and a new table, and took the new one when replaced by its own text. It was never suspended, so its resume did nothing |
| `.import` | Deploys, questions, drafts and estimates refused a stranger, and so did a grant. An importer kept its version through an edit and a deletion |
| Founding | On nine loopback hosts: `configure`, `depot add` with lapsed tickets and then `--found`, `move-node` of a member and a voter, and a member that was installed afresh. A wiped site began no log: not with `--found`, nor with fresh tickets while every tally node was down |
| The Kafka source | 23,406 of 23,406 records and none late, with every send awaited, under 60 KiB/s. The one broker was killed twice and stopped twice while the source lagged, and the source was killed once. That does not try a lost end of a log, or a change of leader |

Refused, though they have one meaning: `2027-01-04 9:30:00 UTC`, `20270104T093000Z`, `9:30 AM UTC`, `GMT+1`, a zone in brackets after the offset, `04/Jan/2027:09:30:00 +0000`, and 2^63 - 1 as a double.
Taken: a weekday that does not fit its date, the year `0027`, and a rounded `1.79906E+12` as a JSON number.

## The tests that were changed since 1d221f670

| test | verdict |
| --- | --- |
| `CommandsIT`, `StoreOwnerTest`, `PermitFileTest`, `StoredFleetsIT` | As strict or stricter. They now supply the ticket, record or `--adopt` that is required, and new cases refuse its absence. |
| `IngestTest` | Stricter on the claim. The cases that it lost accepted small numbers, which the rule for times now refuses |
| `WhereTimesIT`, `CompilingExaminerTest`, `AnalystToolsIT` | They differ as the rules for times and sums demand |
| `ModuleFilesTest` | It differs as `.import` of a program demands. `ModulesIT` still refuses a module's `.output` |
| `FactsTest` | Its times differ as the rule demands. It is weaker on symbols: eleven forms such as `940011000017.0` and `9.400.110.001` need no longer be refused. The changelog says so |
| `norDoManyRequestsOfThem` | Weaker. Its retry had no key and was recognized, and now needs one. So a scanner without keys is worse off after 32 late variants. The changelog says so |
| `RowImportTest` | Its checks are the same, but its setup now says that the site has not rebooted. Otherwise the site waits for the unplugged tally node, which is a new loss of availability that the guarantees state |
| `MutantsTest`, `SqueezedTest` | Weaker on each run: only changed mutants, and squeezes in groups. They are as strict as before only under `bin/long-checks` |
