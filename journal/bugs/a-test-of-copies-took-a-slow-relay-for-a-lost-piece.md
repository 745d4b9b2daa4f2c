# A test of copies failed now and then, by two faults of its own relay

**Found by** the full test run, at a load of 130 on 32 cores. The transport had not changed.

**How it showed.** `TransportTest.largePiecesOfACopyTakeSeveralConnectionsAndHoldUpNothingElse` waited 30 s for twelve pieces.

**Causes.**

- The test's peers end a connection that is silent for 1.8 s. A transport may then lose what was on it, and the relay never serves a second call. Stalling the relay's thread on purpose made the test fail. That was taken for the whole cause, and the next run failed again.
- The relay connected onward from the test's thread, and set its handler afterwards. The peer speaks first, so its greeting could be dropped. With only the first fault mended, the 31st repeat failed.

**Fix.** In this test no connection is ended for silence, and the relay is wired on its own thread. It passes with the stall, and 150 times in a row. It is no laxer, since a connection that held the others up could before have been ended and made again. Other tests cover silence.
