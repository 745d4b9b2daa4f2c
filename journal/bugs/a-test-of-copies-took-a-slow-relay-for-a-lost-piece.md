# A test of copies failed now and then, by two faults of its own relay

**Found by** the full test run, at a load of 130 on 32 cores. The transport had not changed.

**How it showed.** `TransportTest.largePiecesOfACopyTakeSeveralConnectionsAndHoldUpNothingElse` waited 30 s for twelve pieces.

**Causes.**

- The test's peers end a connection that is silent for 1.8 s. A transport may then lose what was on it, and the relay never serves a second call. Stalling the relay's thread on purpose made the test fail. That was taken for the whole cause, and the next run failed again.
- The relay connected onward from the test's thread, and set its handler afterwards. The peer speaks first, so its greeting could be dropped. With only the first fault mended, the 31st repeat failed.

**Fix.** The relay is wired on its own thread. We also turned off the detection of silence in this test, and called that no laxer. An independent, model-written review disagreed: the first cause was only ever shown by a stall that we made, and the change was one of the test's timing. So the detection is on again.
