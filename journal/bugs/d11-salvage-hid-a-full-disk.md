# D11: `salvage` reported success for output that it could not write

**Found by** the review of 08e68a77.

**How it showed.** With its output on a full disk it said "5000 facts", and exited with 0.

**Cause.** `System.out` hides errors.

**Fix.** The command asks the stream whether any write failed, and then exits with 1.

**Test.** `BackupIT`.

**Cost.** None.
