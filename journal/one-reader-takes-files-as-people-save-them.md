# One reader takes files as people save them

**Problem.** `ingest` had a CSV reader, tables went through the reader of Soufflé's files, and three pieces of code each knew other spellings of a time. Scripts against real fleets showed what that cost.
A space after each comma stored the status `" delivered"`, so a delivered parcel was reported missing, finally. A table's header, quotes and empty rows became rows. Capitals in a header, semicolons and JSON arrays were refused without the cause.

**Decision.** The module `input` reads facts, tables, a broker's records, times and settings. `Rows`, the server's formatter of times and the engine's reading of uploaded tables are gone. [docs/files.md](../docs/cli.md#files) has the rules.

| choice | rejected | why |
| --- | --- | --- |
| Commons CSV | Jackson's CSV; univocity | It was in use already, and hands over a pipe's row without waiting for the next. Its `ignoreSurroundingSpaces` keeps spaces inside quotes, so every symbol can still be written. The others were not timed |
| The delimiter is the one under which the header names the most columns | counting characters | the schema is known, so nothing has to be guessed |
| A title is refused | skipping to the header | a file that went through `sort` has data above its header, which would be lost in silence |
| An unknown column is refused, and `--ignore-column` drops it even once the stream has it | a warning, as before; leaving added columns out of a fact's identity | With the warning, ten scans gave a final count of 20 after the column was added. The other would merge different facts. The sorted history no longer has to record which schema each header was read under |
| A date alone is midnight in UTC, over HTTP too | refusing it everywhere | programs and `eval` already defined it so |
| Symbols are not normalized | NFC | scanners' facts are not, so a normalized table would stop matching them |
| Bytes that are not UTF-8 decode to half a character, which the check of each value refuses | a decoder that throws | that one reads ahead, and cannot name the line |

**Stored tables keep their rows.** Nodes read the founding tables from `config/static` at every start, so the new reader there would have changed old fleets' rows. Those copies are still read literally. `up` now writes the rows that it has read, in that literal form, and no longer the user's bytes. That is why a table's symbol cannot hold a tab or a line break.

**What went wrong.** The first upload to a real fleet ended the tally node, though every unit test passed: the nodes' image left out the CSV library. Tally nodes now have it at the end of their class path, and depots still do not.

**What was tried.** A generator wrote 186 variants of five small files, and each went through the reader. One was misread in silence: a table of symbols with no header and its columns reversed, which no reader could notice. Titles over typed columns, totals and comments were refused for a symptom, and now also name that cause.
A header in other words over columns that are all symbols cannot be told from data either. Demanding a header would settle both, but would refuse every table in use today.
