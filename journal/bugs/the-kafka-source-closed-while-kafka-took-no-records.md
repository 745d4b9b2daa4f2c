# The Kafka source closed while Kafka took no records

**How it showed.** One of two brokers was killed for 45 s, and the topic had `min.insync.replicas=2`. A producer kept its scan and tried again. The source closed 31 s past that scan, and `missing` gave a false alert. That breaks C1.

**Found by** a tester of the clients and connectors, on real processes.

**The cause.** The source took a reply from each leader for proof that Kafka was there. A leader also replies while it can commit nothing. This is a relative of W8.

**The fix.** `TopicSettings.requireWritable` counts it as trouble if a partition has too few replicas in sync. So it does if one that counts as in sync is silent, since that stalls writes until Kafka drops it.
A second tester showed the same with a follower that replied, but was cut off from its leader. So it is also trouble if a follower lacks what a producer had in the leader's log a second before. Kafka tells that only of idempotent producers.
That tester also showed that the call to a follower had gone to the leader, since Kafka's client prefers a leader that it has cached. Those calls now have a client of their own.

**The test.** `KafkaReplicasIT`.

**What it cost.** The source needs the right `DescribeConfigs` on its topics, and stops without it. It makes two more calls a second, and up to two to each broker. A follower that takes over 2 s to reply puts closes off by the grace. It takes about 3 s to notice a silent follower, so a shorter `--allowance` is not protected.

**Tried by a tester.** The first case holds, and with three healthy brokers and a standby the closes stayed 5.1 to 6.3 s behind the clock. But the call that is meant for a follower goes to the leader, which Kafka's client has cached: with Kafka's default session timeout of 9 s, a follower that was paused or killed made 14 to 52 scans late in a run, and the test's timeout of 4 s hides that. A follower that was cut off from its leader alone made over 150 scans late, with a false alert, in both runs. The fix above has since been extended to those cases.

**Tried by a tester.** With three brokers, no scan was late when a follower was cut off from its leader, paused or killed, with one partition or three. Closes stayed 5 to 6.4 s behind the clock under transactions with aborts, 2,500 records a second, about a thousand short-lived producers, and a broker's return.

**Producers that are not idempotent.** Their records left no trace that the source could see, so it still closed over them while a follower replied and did not copy. `LeaderLogs` now asks each leader where its own log ends, as a "debugging replica", which takes only the right to describe the topic. A close waits until the source has read that far, and it is trouble if what a leader had a second ago cannot be read yet. That replaces the comparison of producers, and also covers records that were sent with `acks=1`. `KafkaReplicasIT` has such a producer, and failed without the fix.
It costs two more connections to each leader of a replicated topic, and 20 s in that test. Kafka's admin client cannot make this call, so the source uses classes of that library which are not its public interface, and a new version of it may need a change here.
