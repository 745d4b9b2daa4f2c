Replaced by [Programs search shared arrangements in place, and batch operators only sift](programs-search-arrangements-in-place.md).

# A sieve sifts in the order of time

**The problem.** Copies of `missing` with different bounds read the same extracts, and a shelf is no help, since
their candidates are as many as their witnesses. Each copy would keep every parcel.

## Three designs
1. **One shared engine with the lowest bound,** whose survivors go to each program. Not built. By reasoning: if one analyst asks
   for an hour, most scans survive that, and every program keeps them again.
2. **Candidates and witnesses each in an index,** with a cursor for each program, and a witness retired when all have passed it.
   Built, and right in the tests, but not measured. It had three indexes and a heap for each scan, as the engine has, and a slow
   program held the others' memory. [The patch](alternatives/sieve-with-indexed-witnesses.patch) brings it back.
3. **Sift in the order of time.** Tuples lie unread until their time is closed. Then the first witness that meets a candidate is its
   earliest, which settles it for every bound at once, and no witness is kept. One index and one list remain.

We chose the third. It is also faster than the engine, so a lone `missing` uses it.

## Measured
With `SharingCosts`, [as for shelves](a-shelf-for-broad-extracts.md#measured). The 50 bounds are 1 to 50 hours.

| | facts a second, and speed | own engines | one sieve |
| --- | --- | --- | --- |
| `missing` alone, two runs | 55,560 at 900 | 1,065 and 1,238 ns a fact, 43 MiB | 655 and 653 ns a fact, 39 MiB |
| `missing` alone | 11,112 at 1,800 | not run | 0.008 cores, 3 MiB |
| 50 copies | 11,112 at 1,800 | 0.655 cores, 207 MiB | 0.059 cores, 4 MiB |

The 50 give 37,600 answers a second either way, most for the short bounds.

## Why it is right
- The sieve has no cut of its own. It is offered all that any member is, shared or private. So one member's cut closes it for all,
  and a slow member holds nobody back. A program joins only once the sieve is closed past its `since`, and past all that it has and the sieve may lack.
- A survivor still passes the program's own `Decide`, through a table of its own. So needs, seals and `Notary` are as they were.
- When very many fall due at once, the engine is given the cut in parts. At first it was handed them all, and a test of a
  long outage with a nearly full disk had the program suspended.
- A checkpoint has the sieve as of its start and the engines as of later. So nobody joins during one.

**A false alert that the tests found.** After joining, a program needs witnesses only for the candidates that its engine already has.
We bounded those by the latest tuple that it had been offered. After a restart the engine is ahead of that, and its witnesses were
shut out too soon. Now the engine is asked whether it holds any.

## What it costs
- The work for a second's scans was done when their close came, so it added to the wait. [It no longer is](what-a-scan-costs-a-twin.md).
- It takes one pattern: a negation over one stream with equal keys and a window after the candidate's clock, which every depot must close.
  `not_received` for all depots waits for one depot at a time, and its copies do not share their candidates.
- Programs whose candidates have different columns have a sieve each.
