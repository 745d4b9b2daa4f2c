# M3: the suspicions about a fleet's size and age

**Found by** the review of 08e68a77, as suspicions and smaller points.

| suspicion | verdict |
| --- | --- |
| Two extracts of one author can be made to share their 64-bit id, in about 2^32 tries | **Confirmed by reading, and fixed.** A twin routes shared tuples by that id alone. The catalog now refuses a change that brings an extract with the id of a different one (`ExtractIds`). `CallerLimitsTest.twoDifferentExtractsCannotShareAnId` shows it with forged ids; we did not search for a real pair. By chance the refusal meets one deploy in 10^15 |
| Steady deploys keep a hub from expiring | Dismissed by reading. Expiry waits only while some backfill is waiting at every checkpoint, and one quiet checkpoint lets all that is due go. Nothing is lost |
| All certificates end on the same day | Dismissed. That is documented, with the command that renews them, and no warning is promised |
| A depot loads its whole ledger to answer one call | A limit, by reading. An account is made only for a name whose program has sent something, and the reply lists them all, so a cure would need pages in the interface |
| After 64 tables, the same `replace` call gets 409 | Mended with [D14](README.md), by reading: only versions that tables made are skipped, so the last replacement is kept |
