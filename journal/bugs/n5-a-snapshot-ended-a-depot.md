# N5: the snapshot before expiry ended a depot's owner

**Found by** the review of 08e68a77.

**How it showed.** With retention on, a program that kept much at a depot, within its quota, made the owner run out of heap after every restart.

**Cause.** The state was built in one array and copied, outside any quota, on its way into the log and on its way back.

**Fix.** `SnapshotSpool` writes it to the disk in pieces, from where each goes into the log. It is read back piece by piece, into the program's own pages.

**Test.** `SnapshotSpoolTest`, and `LargeStateExpiryTest` for the way there and back.

**Cost.** A state of over 256 KiB is written to the disk once more. The log has the same form.

## Attempts to break it

This was only read. A snapshot that is given up leaves pieces on the disk until the next one, and a program that goes meanwhile leaves no last piece in the log. We found no way for two snapshots to mix.
