# Nothing takes as long as the state

## The problem
Four things ran to their end whatever the fuel: the growth of a hash table, the sweep of cancelled candidates, a
collection of symbols, and a program's save. Both twins see the same data, so they do the first three at the same
moment, and neither covers for the other. No benchmark had a real window, so none showed it.

`FullWindow` holds 20 million pending parcels in a twin's stage of `missing`. The longest slice in ms of the thread's
CPU, and in brackets by the clock, which includes garbage collections and a load of 30 to 80 on 32 cores. One run each.

| | barcodes, before | after | ids of 18 characters, before | after |
| --- | ---: | ---: | ---: | ---: |
| filling | 229 (230) | 34 (121) | 749 (939) | 33 (157) |
| steady | 287 (299) | 8 (57) | 2,624 (3,944) | 16 (132) |
| saving | 1,773 (1,865) | 19 (38) | 5,197 (8,187) | 22 (142) |
| every parcel alerts at once | 253 (553) | 29 (**626**) | 171 (381) | 58 (126) |

We did not find out whether the 626 ms was the collector or the machine.

## What each became (the alternatives were only reasoned)
- **A hash table moves a few slots with each change.** Positions already rose with hashes, so one boundary says
  which table has a key, and no search looks in both. Old pages are given back as the boundary passes. Segments
  that split would all have split at about the same time, and swing between 40% and 80% full.
- **A sweep** is paid for by the cancellations that follow its start, 64 rows each.
- **A collection of symbols** takes 8,192 rows a batch. Rows and symbols that are made meanwhile are marked at once.
- **A save is of one moment, but written over many.** It copies the bitmap of live rows. A row that leaves before
  its turn keeps its words until then, and a count that is about to grow is written first. Copying pages on write
  would have copied nearly all of them, since a splay changes the rows that it passes. Saving rows as they are when
  reached is wrong: a repeat would be counted twice, or find its witness gone.
- **Stamps** that stop being equal to a column no longer rewrite every row: what is stored is the difference.

A save costs 100 ns a row with barcodes, so 2 s at this size before the store's own work. A twin still rests fifty times as long as
its last checkpoint worked, which keeps that near 2% of a core at any size. The price is a longer replay after a crash.
Three seeded bugs guard the save and the collection, and a squeeze runs the simulator with pages of four words.

## Long ids
Eleven to twenty letters and digits now take six bits each in the dictionary. `MissingMemory` with ids of 18
gave 103 and 104 bytes a parcel (days 2 and 3), against 106 to 108, so the aim of 64 is still far off. The rest is the dictionary's hash table, and garbage.
