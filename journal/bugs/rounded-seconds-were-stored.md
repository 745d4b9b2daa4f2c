# Rounded seconds were stored

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** With `--time-unit s`, `1.79906e+09` was taken, and a parcel that came in time was reported missing.

**Cause.** An exponent counted as rounding only from 10^11 on, whatever the unit.

**Fix.** That bound also applies to the time in milliseconds.

**Test.** `IngestTest.secondsThatWereRoundedAreRefused`.
