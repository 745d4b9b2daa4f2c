package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What only slows a plain client of Kafka's, or makes it wait, stops no connector in silence. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaStallsIT {
  private static final long HOUR = 3_600_000;

  private Path temp;
  private Site site;

  @BeforeAll
  void up(@TempDir Path dir) throws Exception {
    temp = dir;
    site = new Site(dir, "--depots", 2, "--tallies", 1, "--clock", "manual");
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  /** The backlog is more than the quota allows at once, so Kafka throttles every fetch. */
  @Test
  void aSourceUnderAFetchQuotaReadsItsBacklog() throws Exception {
    int scans = 15_000;
    int partitions = 6;
    site.topic("slow", partitions);
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "throttled")),
            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 100.0 * 1024)));
    site.broker.admin.alterClientQuotas(List.of(quota)).all().get();
    var sent = new ArrayList<Future<?>>();
    for (int i = 0; i < scans; i++) {
      sent.add(
          site.producer.send(Site.record("slow", i % partitions, scan("P" + i, "d000", 1 + i))));
      if (i < partitions) {
        // A new partition may refuse a producer's first batch, and take its second.
        sent.getLast().get();
      }
    }
    for (Future<?> one : sent) {
      one.get();
    }
    for (int partition = 0; partition < partitions; partition++) {
      site.producer.send(Site.mark("slow", partition, HOUR)).get();
    }
    Path settings =
        Files.writeString(temp.resolve("throttled"), "client.id=throttled\nmax.poll.records=500\n");
    try (Connector source =
        site.start(
            "kafka-source --depot d000 --topic slow=scan --closes marks --kafka-config "
                + settings)) {
      Site.eventually(source, "the close", () -> site.closed("d000") == HOUR);
      assertThat(site.parcels("d000", "scan_late")).isEmpty();
      assertThat(site.parcels("d000", "scan")).hasSize(scans);
      assertThat(source.words()).doesNotContain("may have started again");
    }
  }

  @Test
  void aSourceNamesTheTopicOfRejectsWhileThatIsMissingAndThenGoesOn() throws Exception {
    String complaint = "the topic bad cannot be written";
    site.topic("scans", 1);
    try (Connector source =
        site.start("kafka-source --depot d001 --topic scans=scan --closes marks --rejects bad")) {
      for (int round = 1; round <= 2; round++) {
        int times = round;
        Site.eventually(source, "the complaint", () -> count(source, complaint) >= times);
        site.producer.send(Site.record("scans", 0, "not JSON")).get();
        site.producer.send(Site.mark("scans", 0, times * HOUR)).get();
        site.topic("bad", 1);
        Site.eventually(source, "the close", () -> site.closed("d001") == times * HOUR);
        Site.eventually(source, "the news", () -> count(source, "can now be written") >= times);
        assertThat(site.broker.read("bad")).hasSize(1);
        site.broker.admin.deleteTopics(List.of("bad")).all().get();
      }
    }
  }

  @Test
  void aSinkNamesItsMissingTopic() throws Exception {
    site.cluster
        .node("t0")
        .insist("PUT", "/v1/programs/p", ".decl o(at: time) .output o o(t) :- scan{at: t}.")
        .is(201);
    try (Connector sink =
        site.start("kafka-sink --program p --topic alrts --cursor " + temp.resolve("cursor"))) {
      Site.eventually(sink, "the complaint", () -> count(sink, "the topic alrts cannot") > 0);
    }
  }

  private static long count(Connector connector, String text) throws Exception {
    return connector.words().lines().filter(line -> line.contains(text)).count();
  }
}
