# K35: `waiting` named no depot while disclosure was stuck

**Cause.** It listed only missing closes, and such answers have all their closes.

**Fix.** Once a request for values has been tried three times, the depots that were asked are listed with the stream `(disclosure)`.

**Test.** `LesserPromisesTest`. The simulator checks such an entry by a rule of its own, since it names no stream.

**Cost.** A client may meet that name in place of a stream's.
