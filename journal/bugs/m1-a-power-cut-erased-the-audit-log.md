# M1: A power cut erased lines of the audit log

**Found by** the review of 08e68a77.

**How it showed.** An admin's token was issued, and the power went 6 s later. The token worked, and the log had no line about it.

**Cause.** `AuditLog` never synced.

**Fix.** `Gate` holds an audited call until its first line is durable. The sync runs on a thread of its own, and calls share it. The line with the outcome is synced just after the reply.

**Test.** `ApiTest.anActIsDurableInTheAuditLogBeforeItIsAnswered`.

**Cost.** Each audited call waits for a sync. If the log's disk is full, or hangs for 5 s, the call goes ahead, since a token must still be revocable.

**Attempts to break it.** After a power cut or a full disk had torn the last line, the next act was appended to it, and neither could be parsed. It now begins a line of its own (`TornAuditLogTest`).
