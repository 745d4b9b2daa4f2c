# A family of programs shares the sift of its loosest member, and constants are found by an index

**Problem.** The benchmark's 3,000 programs are 71 plans, but only equal anti-joins shared a search. A search costs more now that [keys lie in files](rows-stay-in-order-of-arrival-and-keys-lie-in-runs.md).
A program for one depot still read one column of every row, and was woken by each. Each new row was also tested against the Bloom filter of every program that watched keys in its group.

**Options.**

| | why not |
| --- | --- |
| one engine for a family | starts, quotas and versions belong to each program |
| find each row's gap to its first witness once, and compare it with every wait | exact, but only for one shape of rule |
| a table from constants to programs, consulted as rows are appended | does nothing for a program that is deployed later and scans the files |

**Chosen.** Three small mechanisms, which only discard rows.

- `FamilySift`. A constant in an order comparison, under sums and differences, is a *threshold*: moving it one way lets more rows pass. Programs whose operators differ only in thresholds share the verdicts
  of the loosest, in two bits a row. Thresholds more than about four times apart make separate families, or one odd program would spoil the sharing for the others.
- `ConstantGuards`. Each segment lists the groups of 32 rows in which each value of a column occurs. Listing rows would take 15 bits for each; groups take at most 10, and next to nothing when a backfill brings one depot's rows together.
- `WatchIndex`. One table from a key's hash to the watches that have it, at about 8 bytes a key.

**Traps.** Each has a mutant.

- A row without a partner may gain one, so a semi-join's verdict holds only until the next append.
- A member that loosens a threshold voids all verdicts.
- `x <= w + 10` may hold where `x <= w + 20` overflows, and so has no value. A shared witness must therefore have a value at both extremes.

**Measured** with `SharingCosts examples/northgate '.*' 3011 1000000 60 start`, once each on a busy machine, under the plans of 9f318e72. Both gave 246,660 answers.

| ns a fact, all copies together | copies | on the heap, unshared | in files, with families |
| --- | ---: | ---: | ---: |
| `cloned_label`, a self-join | 15 | 5,517 | 1,188 |
| `stuck`, waits of 44 to 48 hours | 18 | 1,409 | 1,249 |
| `missing_from_depot` | 102 | 458 | 399 |
| `stuck_by_route`, 12 to 36 hours | 17 | 2,172 | 4,064 |
| `losses_by_period`, 12 to 48 hours | 13 | 1,265 | 3,384 |
| all 3,011 | | 75,913 | 89,561 |

The last three got worse. That run measures ten hours, in which programs whose waits are further apart sift different rows, so they pay for the dearer search and share little.
We had guessed that sifting was most of the live work. It was 11%, and the engines 72%: those plans handed a fifth of all facts to each of some 150 engines.
The sharing pays only together with plans that search the store.
