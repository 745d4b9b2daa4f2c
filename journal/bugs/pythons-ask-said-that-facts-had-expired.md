# Python's `ask` said that facts had expired, with no retention

**Found by** an independent, model-written test of the clients and connectors, on real fleets.

**How it showed.** A `start` or a `since` that was a `datetime` or a string always gave the warning `Incomplete`.

**Cause.** The client compared the reply's number with the text that it had sent, such as `"86400000ms"`.

**Fix.** It compares milliseconds. **Test.** `TimesIT.soDoesPython` turns the warning into an error. **Cost.** None.
