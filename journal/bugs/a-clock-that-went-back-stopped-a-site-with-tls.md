# With TLS, one clock that was years wrong stopped a site

**Found by** a tester of the operator's tools.

**How it showed.** A member restarted with its clock two years back, as after a dead battery. It opened no connection, its site took no facts, and its log did not say why. A clock three years ahead did the same.

**Cause.** Each node checked the dates of the others' certificates by its own clock, and a certificate is valid from only a year before it is issued.

**Fix.** If the clock is before the issue of the node's own certificate, `PeerCheck` makes the JDK's check as of that issue, or of the other certificate's start if that is later. A clock that has gone back then changes nothing, and admits no certificate that had ended when the node's own was issued.
A tester of this fix found that such a node still refused its own renewed certificate, and that the first form admitted certificates from the future at any node. Both are mended.

**Test.** `WrongClockCertificatesTest`, whose first test fails if the check goes by the clock alone.

**Cost.** A node whose clock has gone back admits a certificate of the fleet's authority that has yet to begin. A tally node with such a clock refuses `certify --revoke`, whose time it takes for the future.

**What is left.** A clock that is ahead of the certificates' end still cuts its node off, which now logs an error that names both cures. The node cannot tell that from certificates that have really ended, and to accept those would switch the check off (`aClockThatIsFarAheadChangesNothing`).

**Tried by a tester.** Nodes served with clocks 2, 3 and 20 years back, and renewals and revocations worked under right clocks. Look-alike authorities, a certificate signed by a node, an ended one and one for servers only were refused, also 20 years back. But a node whose clock was back refused its own renewed certificate, so a revocation shut it out until it was restarted.

**Tried by a tester.** After the second fix, a node whose clock was 20 years back took its renewed certificate up without a restart, and the same strangers were refused.
