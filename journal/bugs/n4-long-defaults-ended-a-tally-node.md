# N4: long defaults ended a tally node

**Found by** a model that wrote none of the fixes, and [tried variants of them from outside](variants-tried-from-outside.md).

**How it showed.** A tally node with 384 MiB of heap ran out of memory in three ways, each with a default of 2 or 20 KB: an analyst's trial with 30,000 short facts, a table of 300,000 short lines, and a deploy after such a column had been added to a large table.

**Cause.** A depot measures facts with their defaults, but these three went by the length of the request.

**Fix.** A trial's facts may take 8 MiB with their defaults, and a table's rows 24 MiB. Beyond that the call gets 413. A change of the schema gets 422 if its new defaults have over 32 bytes, and would take over 24 MiB in some table of their relation.

**Test.** `LongDefaultsIT`.

**Cost.** Those refusals. Each change of the schema is judged alone, so an admin can still add several columns that are each just within the limit.
