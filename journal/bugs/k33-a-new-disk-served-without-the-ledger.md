# K33: A new disk served without the ledger

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** A member on an empty disk let facts be acknowledged up to a second before it had its partner's ledger of disclosures. If the partner's disk was lost in that time, the ledger was too.

**Cause.** The log and the ledger are copied apart, and a request for the ledger that is lost is repeated only after up to a second.

**Fix.** In a fleet with a blinding key, such a member finishes its refill only once the ledger is on its disk.

**Test.** `LedgerTest.andItWaitsForTheLedgerBeforeItServes`.

**Cost.** A refill can take up to 2.5 s longer. After that the member goes on without the ledger, so that a fault there cannot stop the site's facts. It then discloses nothing, and its health says `"checked": false`, until the ledger has come.
