# `substr` counts bytes, and keeps characters whole

**The problem.** `substr(p, 0, 1)` on `é`, `ж` and `日` gave three different one-byte symbols, none of them valid UTF-8. The engine kept them apart,
and JSON printed each as U+FFFD, so a subscriber got one mangled row three times. Fact files could bring in such symbols too. JSON input could not.

**The options.** Nothing here was a matter of speed, so none was timed.

| option | `substr("жук", 0, 1)` | `strlen("ж")` | differs from Soufflé |
| --- | --- | --- | --- |
| count code points | `ж` | 1 | on all non-ASCII text, also where Soufflé's result is good text |
| count bytes; a cut character has no value | none | 2 | only where Soufflé's result is ill-formed, but the parcel silently drops out of the answer |
| count bytes; take the characters that start in the range | `ж` | 2 | only where Soufflé's result is ill-formed |

**The choice** is the last. The language promises Soufflé's meaning, and this keeps it wherever that meaning is text. A prefix and the rest still
join to the whole, wherever the cut is. The price is that "the first three letters" of a Cyrillic word is `substr(s, 0, 6)`.

`cat` and `to_string` make well-formed text from well-formed text, so with `substr` and the file reader mended, every symbol is valid UTF-8.
Then equal text means equal bytes, byte order is code point order, and `contains` on bytes cannot match half a character.
