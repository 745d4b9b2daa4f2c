# The Kafka source used another fleet's offsets

**How it showed.** A trial fleet had read a topic. The real fleet's source then started with the same command, went on from the trial's offsets, and closed over the records before them. `missing` gave a false alert. That breaks C1.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** The default group is named after the depot, and nothing in a commit said whose it was.

**The fix.** A source has its depot keep a random signature, and puts that into each commit. It stops at a commit whose signature its depot does not know. A reset of the offsets has none, and so accepts the change. The commits of earlier builds have none either: see below.

**The test.** `KafkaLossIT.aSourceDoesNotGoOnFromTheOffsetsOfAnotherFleet`.

**What it cost.** A commit's metadata is now a mark and a signature. An earlier build finds no mark in that, and waits for the next one.

**Tried by a tester.** The first case now stops, and its control goes on. So did a source that was upgraded from 08e68a77 beside its older self, two that started at once, one that met a new partition, one that was restarted with its depot, and one that was rolled back. Nothing was found.

**The commits of earlier builds** were still believed, which we found by reading. Nothing in them or at the depot says whose they are, and to stop at them would stop every upgrade. So the source now reads again all that Kafka has before such a commit, and the depot knows the facts that it has. A record of that stretch which the depot refuses is passed over with a warning, since the earlier build had set it aside or it has expired. Each commit says where the stretch ends, so a restart goes on in the same way. The test is `KafkaLossIT.norDoesItBelieveTheOffsetsOfAnEarlierBuild`.
It costs one reading of the topics at an upgrade, during which the source does not close. A reset of the offsets to where they are avoids that. Records that an operator had skipped on purpose are read too. If the commit was another fleet's and Kafka has deleted records before it, the source cannot know that they are lost, and only warns of where it begins.

**Tried by a tester.** After the change that reads unsigned commits again, a source of commit 08e68a77 was joined by a new one, replaced, given a new partition, restarted with its depot and rolled back. The depot had each record once at every step, and closed.
