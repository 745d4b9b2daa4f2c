# `ingest` stores a row again once a column is added (open)

**Found by** a tester of the clients.

**How it shows.** `ingest` warns that it leaves out a column that the stream lacks. The admin adds the column, and the file is sent again. A row whose time is still open is then stored twice: with the default, and with its own value.

**Cause.** A fact has no identity but its values, and the two runs send different values.

**Why it is not fixed.** We worked through six designs, and built none. No fix can do without a new record of the first run, or a refusal: a depot that got the row without the column is in the same state as one that got a true fact with the default, and the same file must add a fact only at the second.

- *Drop a row if the depot has it with the default.* The depot cannot tell this case from two true facts that differ only in that column. Its state is the same in both, so any rule that drops the repeat also loses a true fact.
- *Have the command remember what it left out.* A note beside the file does not follow a copy, a pipe or another machine, and an archive may be read-only. A note at the depots would have to name each row, since files are cut and joined, and so is a second log in a new format.
- *Replace the stored fact.* Nothing is ever withdrawn, and answers may rest on it.
- *Refuse unknown columns.* That removes a documented feature, and a flag that allows them brings the bug back.
- *Refuse them unless an option names each,* and leave a named column out even once it exists. The same command would then always send the same facts. But every file with a spare column that is sent today would be refused, although nearly all can be sent rightly.
- *Hold a row back if the depot has it with the default, and say so.* Nothing would be lost in silence. But only an audit shows what a depot has, so each file with such a column would read the whole stream, with its private values.

**What changed.** The warning, the command's help and [its page](../../docs/cli.md#sending-facts) say not to send such rows again with that column.

**Test.** `IngestTest.aRowIsStoredOnceThoughAColumnThatWasLeftOutHasBeenAdded`, marked `@KnownBug`.
