# An edited or missing founding file gave false answers

**Found by** a model that wrote none of the fixes, and [tried variants of them from outside](variants-tried-from-outside.md).

**How it showed.** `config/static/region.facts` was edited on a running fleet, and one tally node and one site were restarted. Every tally node then had a final answer from the edited row, below a `progress` that it had given, and every health was 200.
A file that is missing from one host's copy of `config/` counts as an empty table, and `config/schema.dl` was believed in the same way.

**Cause.** Each node reads the founding schema and tables from its own host at every start, and nothing compared them with anything.

**Fix.** Founding writes `config/founding-digests.json`. A node whose schema or table differs from it exits with 1, names the file, and says which command makes the change. The digests are of the declarations and of the set of rows, so comments, line ends and the order of rows do not count.

**Tests.** `FoundingDigestsTest` and `CommandsIT`.

**Cost.** One more file in `config/`. A fleet of an earlier build gets it at the next `up` on each host, from the files as they are there, so an edit that was made before that is not found.

**Attempts to break it.** By reading: only founding writes those files, and the documented recipes copy `config/` whole, so none meets the refusal.

## Two ways past the check

**How it showed.** `salvage` printed a backup's facts by an edited schema. And if a host's copy of `config/` lacked the digests, its next `up` recorded them from the edited files.

**Found by** reading the fix above.

**Fix.** `salvage` checks the schema, which is all that it reads. `config/fleet.json`, without which nothing starts, now holds the digests too, and `up` writes a lost file again from there.

**Tests.** `CommandsIT` and `FoundingDigestsTest`.

**Cost.** The first `up` of this build adds a field to an earlier fleet's `config/fleet.json`, which earlier builds ignore.

**Tried by a tester.** A fleet of the earlier build got its digests in `config/fleet.json` at the first `up`, and its remaining nodes went on serving through a rolling upgrade. With the digests' own file deleted and a founding table edited, the tally nodes refused to start, and they started once the table was put back.
