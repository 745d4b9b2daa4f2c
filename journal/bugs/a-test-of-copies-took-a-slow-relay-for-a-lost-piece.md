# A test of copies failed when its own relay was slow

**Found by** the full test run, at a load of 130 on 32 cores. The transport had not changed.

**How it showed.** `TransportTest.largePiecesOfACopyTakeSeveralConnectionsAndHoldUpNothingElse` waited 30 s for twelve pieces.

**Cause.** The test's peers end a connection that is silent for 1.8 s. A transport may then lose what was on it, and the test's relay never serves a second call. So the test demanded more than the transport promises. Stalling the relay's thread on purpose made it fail in the same way.

**Fix.** In this test no connection is ended for silence. It passes with that stall. It is no laxer, since a connection that held the others up could before have been ended and made again. Other tests cover silence.
