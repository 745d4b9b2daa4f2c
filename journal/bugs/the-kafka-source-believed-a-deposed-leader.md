# The Kafka source believed a leader that had been deposed

**Found by** a tester of the clients and connectors.

**How it showed.** A partition's leader lost its link to Kafka's controller, and clients could still reach it. Kafka elected another, and a punctual producer moved there. The source read nothing more, closed all the same, and 70 to 107 false final alerts followed, in three runs of four.

**Cause.** Such a broker does not step down. The source asked it alone where the partition ended, and had read that far.

**Fix.** `LeaderLogs` asks every replica who leads, and takes the ends from the leader with the latest epoch. There are no ends while a replica in sync is silent, since it may be the successor. That also finds a partition that the deposed broker has not heard of.
A consumer stays with such a broker, so after four rounds the source makes a new one, from the true leaders and the last commit. It also warns when Kafka holds its closes up.

A tester of this fix found that closes then overtook 25 s of scans whose producer was still waiting at the deposed leader. So for 35 s from the first sight of one, Kafka counts as being in trouble. The last leader is asked at its last address, since the other brokers no longer name it. The same tester found that a silent replica which was out of sync stopped all closes, since each call to it took 5 s. It is now left alone until it is in sync again.

A first fix only took the furthest end of all replicas. No scan was closed over, but closes stood still until the broker's link was back, so we replaced it.

**Test.** `LeaderLogsTest`. On three real brokers the tester's script holds.

**Cost.** The source calls each broker that has a replica, twice a second. It neither reads nor closes while a replica in sync is out of reach. Closes wait for 35 s and the grace when a leader is deposed without knowing it. A producer with a longer `request.timeout.ms` needs a longer `--grace`.

**Tried by a tester.** The first case holds, and no scan was late when the leader was killed or stopped. But a producer with Kafka's default settings is held at the deposed leader for 30 s, and the source closed over about 125 of its scans in both runs, with a false alert in the one that looked for it. A follower that was silent and out of sync, but not fenced, also kept closes still for as long as that lasted, in both runs. With both of those fixed, in one run each, no scan was late: closes stood still for about 80 s around a deposed leader that also coordinated the group, and went on after about 85 s with the follower still silent.

**Tried by a tester.** With the last leader asked at its last address, closes went on about 50 s after it was deposed, and no scan was late then, nor with a killed or paused leader, three ordinary elections or a rolling restart of the brokers. But a deposed leader that was also paused for 7 s was forgotten, and its 35 s ended early. In both such runs about 125 scans were closed over, with a false alert.

The wait now ends early only if that broker has replied and no longer claims to lead, so a pause of it changes nothing (`producersGetTheTimeToGiveUpOnIt`).

**What is left,** by reading and with no test. A source that starts just after a leader was deposed may never see it, and then waits only for its grace. So does one whose old leader is silent from the first. Give `--grace` more than the producers' `request.timeout.ms`.
