# Arranged rows are packed by the bit, and cold keys go to disk

**Problem.** By our estimate a twin at the full size needed 18 GB for its arrangements, and 29 GB where packings are gathered. Over 15 GB of the latter were keys, which could not spill.

| change | saves |
| --- | --- |
| fields take whole bits, and one with few values is a place in the segment's own list | a status takes 3 bits, however many symbols the dictionary had before it |
| two digits of a key share a byte, and its length lies in its word | 18 bytes for a parcel's entry, not 26 |
| the hash index grows by a third, not by doubling | about 11 bytes for a key, not 11 to 21 |

With 100 million facts in its window, `missing` takes 1,456 MiB, where it took 1,803. That is still 1.8 times the old sieve.
Two runs side by side, on 25 million rows, cost 265 and 263 ns a fact for the arrangement. The first version cost 344, until a row reused its predecessor's symbols and the prefetched id.

A page of keys that has had no write for long can now spill, like a segment. Arrangements with the fewest readers go first.

**Not built:** one table of keys for all streams. It would save about a gigabyte of thirteen, but needs sparse heads for the small arrangements and one more cache miss for each row.
