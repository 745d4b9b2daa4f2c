# An expired deletion left its values

**How it showed.** Under a retention for answers, each deletion of a state's tuple kept its identity, which is its whole row, for good. So a log grew with every closed case, and kept its customer.

**Cause.** That was on purpose. A node with an old disk may still have the insertion, and only the deletion's identity told it that the tuple was gone.

**Fix.** A log has had every insertion up to its progress, so one that it lacks was deleted. `StateExpiry` erases a tuple's changes up to its last expired deletion, all at once.
A copy carries a census of the lender's insertions, by ranges of tuples, and the borrower forgets those that the lender has. It takes no change from a lender that its own progress covers.

**Rejected.** A hash in place of the values still grows, and a parcel's number can be guessed. To empty the borrower's state before the copy gives wrong readings if the copy breaks off.

**Also.** A reading of current tuples whose progress has expired now gets 400. It could miss a tuple before.

**Later.** We had thought that a tuple stays if a table decides how long its state waits. That is not so, but [another kind did](a-computed-wait-kept-an-expired-tuple.md).

**Tests.** `StateOutputTest#nothingIsLeftOfATupleWhoseDeletionHasExpired`, and two mutants.
