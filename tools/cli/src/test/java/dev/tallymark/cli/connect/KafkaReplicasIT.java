package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One of two brokers copies only every 20 s, and is then killed. Either way Kafka still serves
 * reads, but takes no record.
 */
class KafkaReplicasIT {
  @Test
  void theSourceDoesNotCloseOverTheProducersBacklog(@TempDir Path temp) throws Exception {
    Files.writeString(
        Files.createDirectories(temp.resolve("a fleet/config")).resolve("manual-depots.txt"),
        "d000\n");
    try (var site = new Site(temp, "--depots", 1, "--tallies", 1)) {
      // The group's offsets must be at the broker that stays.
      assertThat(site.broker.committed("any")).isZero();
      Process second =
          site.broker.startAnother(
              1, "replica.fetch.min.bytes=1000000\nreplica.fetch.wait.max.ms=20000\n");
      try {
        Shell.eventually(
            "both brokers", () -> site.broker.admin.describeCluster().nodes().get().size() == 2);
        var topic =
            new NewTopic("safe", Map.of(0, List.of(0, 1)))
                .configs(Map.of("min.insync.replicas", "2"));
        site.broker.admin.createTopics(List.of(topic)).all().get();
        Connector source =
            site.start(
                "kafka-source --depot d000 --topic safe=scan --closes clock --allowance 8s --grace 5s");
        Site.eventually(source, "a close", () -> site.closed("d000") > 0);

        // The second is sent just after the follower has copied the first.
        for (String parcel : List.of("first", "second")) {
          String fact = Cluster.scan(parcel, "d000", System.currentTimeMillis());
          site.producer.send(Site.record("safe", 0, fact)).get();
        }
        // A broker keeps no account of a producer that is not idempotent.
        try (var producer = site.broker.producer(Map.of("enable.idempotence", false))) {
          String fact = Cluster.scan("third", "d000", System.currentTimeMillis());
          producer.send(Site.record("safe", 0, fact)).get();
        }
        long takenAt = System.currentTimeMillis();
        Site.eventually(source, "a later close", () -> site.closed("d000") > takenAt);
        assertThat(site.parcels("d000", "scan"))
            .containsExactlyInAnyOrder("first", "second", "third");

        Connector.kill(second);
        long killedAt = System.currentTimeMillis();
        Thread.sleep(25_000);

        source.requireAlive();
        assertThat(site.closed("d000")).isLessThan(killedAt);
      } finally {
        Connector.kill(second);
      }
    }
  }
}
