# N61: a zone from a table made a daily report read all history

**Found by** an independent, model-written test of a month in the operations room.

**How it showed.** A count for each depot's local day, written as the manual asks, was suspended by the next table of zones once a fact had expired. With `end_of(t, ...)` for `end_of(w, ...)`, which is the same time, it read four days.

**Cause.** `start_of(t, "day", z)` with a zone that is no constant stands for `max(t - longest, min(t, call))`. `Bounds` took from a `max` only that it is at least each argument, so a bound on `w` gave none on `t`.

**Fix.** `Bounds` knows that such a clamp never exceeds its upper limit. The rule names no zone, so it serves a clamp that an analyst writes too.

**Test.** Three of the five forms in `LookBackTest#aDayInAZoneFromATableReadsBackAFewDays` failed without it.

**Cost.** None was seen.
