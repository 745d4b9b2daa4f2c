# A lost addition to the schema lent its values to the next one

**Found by** a tester of the operator's tools.

**How it showed.** `weight` was added while d001 was down, and d000 stored a scan that weighed 42. All tally nodes then lost their disks while d000 was down, and went on from d001's copy of the catalog.
The admin added `fee`. A program over `fee` gave the final answer 42 for that scan, and d000 refused every scan with a fee. Every node called itself healthy.

**Cause.** Revisions of the schema were compared by number alone, and rows and plans name a column by its place. Nothing asked the depots what they had under the next number.

**Fix.** Each addition has a digest of its names, types, roles and defaults.
- Once the catalog has had doubts about its changes, `PUT /v1/schema` first asks the open sites (`LostAdditions`). If one has another addition under that number, the call gets 409, and the lost addition must be made again first. If the voters had lost their log, the first addition after that needs a reply from each open site.
- Where the number is used again all the same, the depot knows it: from its log and the catalog (`KnownSchema.disputed`), or from the digests in a twin's order. It then sends no column or stream that was added from that revision on, and its health has a warning.

A tester of this fix found two gaps, which are closed. A depot that had left was not asked; now it is, though nobody waits for it. And a depot took the catalog's account once that was the longer one, and so showed its weights as fees in the audit, and after an expiry and two lost disks in answers too. Now the account of its log outranks any other.

**Tests.** `LostAdditionTest`. Each guard has a mutant.

**Cost.** After the voters have lost their log, the schema cannot grow until each open site has replied to that tally node once. After any other doubt, an addition takes up to 1.5 s longer while a depot's node is silent.
Orders and the replies to a roll call gain eight bytes for each addition, which older builds ignore.

**What is left.** If all voters went back to old disks, which looks like an ordinary restart, and the depot is silent during the next addition, the number is used again. The same holds for a depot that has left and is off. We did not make every addition after a restart wait for all depots.
That depot then refuses facts with the new column, and suspends each later program that reads the grown relation there. A program that reads the new column from an arrangement holds up its lane until it is deleted.
No answer is wrong, but nothing cures the depot (`aDepotWithTheLostAdditionServesTheLaterOne`). A cure would have to rewrite its log.

**Tried by a tester.** The first case now gets 503 or 409, two lost additions could be made again in turn, and 28 additions through a rolling upgrade, lost disks, a restore and a rebuilt catalog raised no false dispute. In the case that is left, one more addition made the depot take the catalog's schema: its own facts then showed the weight as a fee, and after an expiry and the loss of each member's disk in turn, so did a final answer. A retired depot was not asked even while it was up, so programs over the next new column were suspended.

**Tried by a tester.** After the second fix, those three cases held. A depot that was two revisions behind the catalog's account kept its weights through the loss of each member's disk, no node halted, and `missing` went on, also as a new program and as a question. Later programs that stream the grown relation, or read a stream or a static relation that was added since, were suspended.
