# A finished `ingest --history` could not be run again

**Found by** [the promise check](promise-check-after-the-fixes.md).

**How it showed.** Run again after a load that had ended, or was killed just before its exit, it exited with 1 and called the history late, although every row was stored.

**Cause.** The load deleted its progress file, which alone says that these files have been sent, so that a depot may close by the clock already.

**Fix.** It deletes only the sorted rows. The next run sorts and sends them again, and the depots acknowledge what they hold. Files that have changed are refused as before.

**Test.** `IngestTest`. `SortedHistoryTest` demanded that the work directory be gone, and now that it hold that one file.

**Cost.** `history-progress.json` stays in the work directory. It has a digest of the files' names, and no rows.
