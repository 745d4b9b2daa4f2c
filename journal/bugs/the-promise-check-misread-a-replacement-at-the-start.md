# The promise check misread a replacement at a program's start

**How it showed.** Seed 9301 of `versions` broke V1 and V5, with no wrong answer: a replacement from 3000 was listed with a `divided_at` of -2^53.

**Cause.** It takes three steps. A program is deployed with a `start`. A table is put before any fact or close, and so begins at the least clock. The program is then replaced before it has any progress, and so at its start.
Such a text begins as if it had been deployed, and its clock divides it from itself under the table before. The checker knew that only of a text with no clock, and took this one for divided from the old text at 3000.

**Which was wrong.** The checker, and the manual was silent. The only clock that it would have accepted is 3000, which gives the earlier facts to rules that were never in force.
Showing no clock would hide where the version's stretch begins, and that decides rows if the table made a wait longer.

**Fix.** The checker models such a text as a deployment, and demands exactly the clock that it works out for that table. It also expects the new text, and no longer the old one, under a table that is put later and begins before the start. That was a second false alarm.

**Test.** `BeginsAsIfDeployed` in `test_starts.py`, of which three cases fail with the old checker. The kept record of seed 9301 now passes.
