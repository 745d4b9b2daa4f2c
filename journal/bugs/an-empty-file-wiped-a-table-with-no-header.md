# An empty file wiped a table, with `--no-header`

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** A failed export left no bytes. `static --no-header` emptied the table, and 20 of 20 parcels got a false alert.

**Cause.** The check for an empty body was skipped under that option.

**Fix.** The exception is deleted. A header alone still empties a table.

**Test.** `ReplaceIT`.
