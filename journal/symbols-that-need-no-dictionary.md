# Symbols that need no dictionary

**Problem.** Every parcel is a new symbol. A dictionary entry costs about as much as the rest of the parcel's state,
two cache misses for each scan, and has to be forgotten again. In the profile of `missing`, decoding symbols, reading
ahead for them and collecting them took 15%.

**Options.**

1. Count references. Every insert and delete would touch the entry (reasoned).
2. Mark and sweep. Nothing on the hot path, but garbage lies about between sweeps.
3. Pack the text into its 64-bit word, where it fits.

**Chosen: 3 where it fits, else 2.** Seven bytes fit as they are, and ten letters and digits at six bits each. Barcodes are
longer, but mostly a stem and then digits: the first 4,096 stems get a number, and 14 digits fit beside it. A stem that
finds the table full never gets in, so a text has one form for ever. That form suits the generated barcodes, so I
measured ids that it does not suit as well.

Bytes on the heap for each parcel under way, days 2 to 8, with about 705,000 parcels and a close every ten seconds
(`java -XX:+UseSerialGC -XX:+UseCompactObjectHeaders -cp 'cli/target/lib/*' dev.tallymark.bench.eval.MissingMemory
examples/northgate LENGTH`):

| ids | bytes |
| --- | --- |
| two letters and 14 digits (`LENGTH` 0) | 61.6 to 63.1 |
| 10 letters and digits | 61.6 to 63.1 |
| 18 letters and digits, in the dictionary | 105.6 to 107.8 |

All are flat. The aim of 64 is missed for ids that need the dictionary. The sweep comes when the dictionary has grown by a
quarter, not when it has doubled, since garbage counts against that aim. Sweeping cancelled candidates at one in six, with
looser runs and more free rows, gave 65.9 to 67.9.

**A measurement that was wrong.** The first figures were 42 to 72 bytes, on some days less than the rows themselves. The serial
collector leaves dead objects in place at most full collections, so the baseline was too high. The benchmark now collects four times.
