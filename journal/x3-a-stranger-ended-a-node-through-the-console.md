# X3: A stranger ended a tally node through the console

**How it showed.** Thousands of connections with no token asked for the console's script and read nothing. The node ran out of heap in seconds.

**Cause.** Each request got its own copy of the file on a worker thread, and no budget counts a reply until it is written.

**Fix.** Replies share the cached bytes until they are written, and from then on `UnsentBudget` counts them.

**Tests.** `RoutesTest`.

**Cost.** Nothing.
