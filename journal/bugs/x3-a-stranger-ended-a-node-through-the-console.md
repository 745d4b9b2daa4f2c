# X3: A stranger ended a tally node through the console

**Found by** the review of 08e68a77.

**How it showed.** Thousands of connections with no token asked for the console's script and read nothing. The node ran out of heap in seconds.

**Cause.** Each request got its own copy of the file on a worker thread, and no budget counts a reply until it is written.

**Fix.** Replies share the cached bytes until they are written, and from then on `UnsentBudget` counts them.

**Tests.** `RoutesTest`.

**Cost.** Nothing.

## Attempts to break it
Thousands of connections with pipelined calls for the script, unfinished lines and headers of 64 KiB, or 21,000 parameters ended no node. The last three kept a depot with 128 MiB from answering a new connection within 3 s while they lasted, which is the known issue that strangers share its thread.
