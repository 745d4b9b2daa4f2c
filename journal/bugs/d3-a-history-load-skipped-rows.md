# D3: A history load skipped rows, and closed their time

**Found by** the review of 08e68a77.

**How it showed.** A load that was stopped and then run against another fleet sent only the rest, and exited with 0. So did one whose `.gz` file had a damaged member.

**Cause.** The file of progress said what had been stored, but not where. The JDK takes whatever follows a gzip member and is not a header for the end of the file.

**Fix.** The sending always begins at the first row, since only a depot knows what it holds. That covers a restored site too. The sorted rows are reused only under the same columns. `WholeGzip` requires that the last member ends where the file does.

**Tests.** `IngestTest`.

**Cost.** A load that is run again sends every row again, and exits with 5 if some have expired meanwhile. A `.gz` file with padding at its end is refused.

**Attempts to break it.** By reading only: a second run after the hand-over, a file that ends within a member's header, and batches that shrink around a late row. Nothing was found.
