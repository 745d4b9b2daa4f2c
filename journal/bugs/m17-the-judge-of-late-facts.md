# The judge of late facts was too mild, and had a false alarm

**Found by** a model-written review of the checks, and by a run of the promise check on seed 8101.

**How it showed.** Once a program's lateness had changed, the judge demanded only rows that held under every lateness that it ever had, and allowed any row that held under one. So a change of lateness that did nothing passed.
It also flagged a streamed pair as "final before the start" when a later fact had derived it again, which A13 allows.

**Cause.** It knew neither when each version held, nor any derivation of a row but the first.

**Fix.** The check records each program's versions. A row is allowed if a version that may decide its time gives it, and owed if all such versions do. Stretches overlap by the longest wait, so the product's own `divided_at` is not believed. Each row has the time of its last derivation too.

**Test.** The forgery `a_longer_lateness_brings_no_rows` is caught, and so are the 13 earlier ones of that scenario. The record of seed 8101 is now clean.

**A lead from the same record.** One depot did not close for 85 s after a restart, while it acknowledged every call. The judge has no deadline for that. It showed only as a run of 422s on edits, which the judge allows after an expiry.
