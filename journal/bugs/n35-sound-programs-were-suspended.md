# N35: sound programs were suspended

**Found by** an independent, model-written test of the store, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A recall that listed a day's scans "derived more than its input accounts for". After a restart its candidates could not spill | A row earned on arrival, a rest or a restart forgot that, and the work came later | A stored row earns when a search finds it (`FoundRows`, `Debt.draw`) |
| After a restart, a count with millions of `NOREAD` scans was "a defect" | One step listed all rows of the key | It reads 4,096 at a turn |
| A count of many groups was suspended beside an empty disk | Totals, members and symbols lay in maps on the heap, and so did the engine of a `KeyCache` | They lie in pages (`WordTable`, `PageLoan`) |
| A count for each parcel spilled well, and was suspended at the day's close | An aggregate remembers up to 262,144 results on the heap | It forgets them when they crowd the memory |

**Why rows earn when they are found.** The proposal was an allowance for all rows that a program *can* read. With 100 million stored rows that is 5 × 10¹² steps, so an endless recursion would run for days.
Paying for each row found has the same flaw, since a loop may find one row for ever. So only different rows count between two rests, and all stored rows earn only once between them. What a program does not use goes back, so a second recall is paid too.

**Why a shared count stays on the heap.** Pages belong to one program and one thread. So a count that programs share is given up only when it takes a quarter of the memory for pages, and that is full. Each reader then counts again into its own.

**Tests.** `SoundProgramsTest`, two of whose programs must still be stopped, and `CountedInputTest`.

**Open.** The "next scan" of a busy key, and a threshold whose braces name the scan's own time, are still planned as pairs of rows. Their work is really quadratic, so they need other plans and not more credit.
A count's computed labels stay on the heap. Rows that an engine keeps itself still save credit by their bytes.
