# Everyday use found mixed units of time, and a gap behind ticks

A model that wrote none of the new reader, versions, ledger or sinks used them from the documents alone. The fleets had two depots, three tally nodes and a manual clock, on a heavily loaded machine, with no faults.
Where it says "before", a fleet of commit 1803a769 was given the same input. The scripts were throwaway, and are not kept.

## What was tried

| area | input | result |
| --- | --- | --- |
| `ingest` | some 90 small files, and a history of CSV, TSV, JSON and gzip, with `--ignore-column` | the three misreads below. No refused file stored a row |
| Tables | 46 uploads, and 69 generated variants of one table through `eval` | no variant was misread. Four kinds of upload were, below |
| Versions | 19 shapes of rule through four chains of six windows, and four shapes that read a table through one chain. Some changed priority on the way | 22 shapes lost nothing. One did, below |
| Many changes | 70 daily tables for eight readers, and 70 replacements each of three programs | none was refused or stuck. A version that waits for a `due` shows as `running` for over 15 s after its last wait, and then ends |
| Changes after expiry | 25 programs, 14 days of facts, 5 kept | eight replacements and two tables got 422, the same as before |
| The ledger | 19 accepted tests of a blinded value | each was in `blinded_tests` |
| `offsite` | 15 recursions | one slipped through, below |
| Short sums | 11 sums; undefined results by `ask`, `export`, `tail` and Python | each client told of the skipped results |
| A scanner's token | every call of `openapi.yaml`, at its depot, another, and a tally node | it reached only appends, the schema, `/v1/me` and what needs no token. It cannot set offsets |
| PostgreSQL | 12 changes that a reader might make, such as unique, partial and deferred indexes, and a trigger | the sink stored every answer with its `_version`, or stopped before `complete_through` moved |
| Secrets | 21 URLs and header files, most of them wrong | no output had the secret |

Versions were judged by subject, against `ask` of each version's text alone. A subject that every version reports must come, and each fact must be in some window of a report.
One replacement with no `start` got the documented 409, since the manual clock was months ahead and `progress` lagged. That chain lost nothing, but the check of which version gave each row assumed six versions, and was void there.

## What was mended

| fault | now | why so |
| --- | --- | --- |
| A history had one file in seconds and one in milliseconds. The refusal advised `--time-unit s`, which stored the second 55,000 years ahead, closed over its true time, and exited with 0 | under `s`, `us` or `ns`, a number that is a date of 2000 to 2049 in another unit is refused | a limit on the year would miss seconds under `us`. The price is that a clock in 1970 which counts microseconds or nanoseconds has ranges that it must write in another way |
| One clock of 0 vouched for ten rows of seconds | 0 vouches for nothing | it usually means "no time" |
| U+200E, U+200F, U+202C, U+2060 and U+00AD stayed at the end of a symbol, so equal-looking ids differed | they are refused by their Unicode class, and not from a list | the two joiners are left alone, since words can end in them |

Each has a test that failed before its fix.

## What remains

- **A report that looks back from its tick loses time when its period shrinks.** Take `o(w - 12h, w, n) :- tick(12h, w), n = count : { job{at: u}, w - 12h < u, u <= w }`, and make it 2h at 22.6 h. No row covers the jobs from 12 h to 22 h, and nothing warns.
  The code follows the definition: a tick counts for the period after it, so the old tick at 24 h is nobody's. The form `w <= u, u < w + 12h` lost nothing. A tick could also count for the time that its rule reads before it, but that changes the definition and its oracles, and was not attempted.
- **A table takes seconds, or a spreadsheet's date, in a `time` column as milliseconds.** Such a column may hold durations, and a table has no option for a unit, so a refusal needs a way out first.
- With no header, `a,<tab>b` in a table of two symbols gives `a,`, and so does `a,` in a table of one. `["a","b"]` is one symbol, and a Markdown table's line of hyphens is a row.
- Once any fact has expired, a program whose window comes from a table, as in `sla(k, m), !{ ..., u <= t + m }`, takes no new table. The refusal advises `handover=false`, and that got 422 too. It was so before.
- After more than 64 tables, such a program is refused if it has a `since` but no `start`, even where most tables ended before that `since`. With a `start` it is accepted.
- `bucket(t, 1ms)` passes for a rounded time, so a recursion can keep it beyond `offsite`.
- `sum 1 : { j(_, d, w), region(d, _) }` is only warned of. A sum of prices from a table, `sum m : { job{id: i, at: u, kind: k}, sla(k, m), ... }`, is refused although `job` has variables of its own.
- These tables loaded before, and now need a header or quotes: one whose first row has an empty last value of two, or a value that is a column's name, and one with a value such as `"Big" Joe`.
- A `.DS_Store` in a history's folder stops the load.

## Not tried

Faults of any kind, a wall clock, several shards, TLS, OIDC, Kafka, PgBouncer, the console, the Java client, late facts across versions, `eval`'s own files of facts, and stores of an earlier build.
