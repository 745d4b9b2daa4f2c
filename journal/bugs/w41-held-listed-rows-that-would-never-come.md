# W41: `held` listed wrong counts, and rows that would never be answers

**Found by** two independent, model-written tests, of changes to programs and of clients' records.

**How it showed.** An hour of ten scans was listed as a quiet one with one scan, while a healthy depot had yet to close it.

**Cause.** A depot keeps its share of a count until it closes. [W16](w16-why-and-held-guessed.md) only marked such a reply `incomplete`, which means that there may be more.

**Fix.** `MissingShares` follows what the depots decide through the plan. What follows from that positively is merely incomplete, and is shown. What follows through an aggregate or a negation may be false, and is left out.

**Test.** `HeldTest#aCountThatLacksADepotsShareIsNotCalledComplete` and `#rowsThatRestOnNoShareAreStillShown`.

**Cost.** For a count that the depots share, `held` lists nothing. To ask the depots for their shares would help only while they can be reached.
