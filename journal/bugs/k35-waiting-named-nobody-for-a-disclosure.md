# K35: `waiting` named no depot while disclosure was stuck

**Found by** the review of 08e68a77, in the project's own records.

**Cause.** It listed only missing closes, and such answers have all their closes.

**Fix.** Once a request for values has been tried three times, the depots that were asked are listed with the stream `(disclosure)`.

**Test.** `LesserPromisesTest`. The simulator checks such an entry by a rule of its own, since it names no stream.

**Cost.** A client may meet that name in place of a stream's.

## Attempts to break it
That rule held for any such entry, by the way the entry is made, so it checked nothing. The simulator asks only a healed fleet, and now fails on the entry unless a site is lost.
