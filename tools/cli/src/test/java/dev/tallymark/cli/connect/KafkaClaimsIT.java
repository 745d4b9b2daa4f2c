package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Nobody takes a source's records, or closes over them. Each test has a depot. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class KafkaClaimsIT {
  private Path temp;
  private Site site;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    this.temp = temp;
    site = new Site(temp, "--depots", 4, "--tallies", 1, "--clock", "manual");
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  @Test
  void aGroupReadsATopicIntoOneStreamUntilItIsReset() throws Exception {
    site.topic("fan", 1);
    site.producer.send(Site.mark("fan", 0, 100)).get();
    String line = "kafka-source --depot d000 --group fan --topic fan=%s --closes %s";
    try (Connector source = site.start(line.formatted("scan", "marks"))) {
      Site.eventually(source, "the commit", () -> site.broker.committed("fan") == 1);
    }
    for (String closes : List.of("marks", "none")) {
      assertThat(site.start(line.formatted("dispatch", closes)).lastWords()).contains("--group");
      assertThat(claims("d000").path("fan/fan").asString()).isEqualTo("scan");
    }
    var reset = Map.of(new TopicPartition("fan", 0), new OffsetAndMetadata(1));
    site.broker.admin.alterConsumerGroupOffsets("fan", reset).all().get();
    try (Connector source = site.start(line.formatted("dispatch", "marks"))) {
      Site.eventually(source, "the claim", () -> claims("d000").toString().contains("dispatch"));
    }
  }

  /** The depot has what formats 7 kept of two sources with one group. */
  @Test
  void aSourceThatHasNotStartedSinceTheUpgradeIsWaitedFor() throws Exception {
    for (String topic : List.of("gates", "vans")) {
      site.topic(topic, 1);
      site.producer.send(Site.record(topic, 0, "read before the upgrade")).get();
      site.producer.send(Site.record(topic, 0, scan(topic, "d001", 50))).get();
      site.producer.send(Site.mark(topic, 0, 100)).get();
      var described = site.broker.admin.describeTopics(List.of(topic)).allTopicNames().get();
      put(
          "d001",
          "{'offsets': {'old/%s/0': {'topic_id': '%s', 'epoch': 0, 'offset': 1}}}"
              .formatted(topic, described.values().iterator().next().topicId()));
    }
    put("d001", "{'source': 'old//closes', 'id': '1f'}");
    String line = "kafka-source --depot d001 --group old --topic %s=scan --closes marks";
    try (Connector gates = site.start(line.formatted("gates"))) {
      Site.eventually(
          gates, "its try", () -> site.closed("d001") > 0 || gates.words().contains("old/vans"));
      try (Connector vans = site.start(line.formatted("vans"))) {
        Site.eventually(vans, "the close", () -> site.closed("d001") == 100);
      }
    }
    assertThat(site.parcels("d001", "scan")).containsExactlyInAnyOrder("gates", "vans");
  }

  @Test
  void aSourceWithdrawsOnlyOnceItHasReadItsBacklogOrHasNoTopic() throws Exception {
    site.topic("last", 1);
    site.topic("rejects", 1);
    site.producer.send(Site.record("last", 0, "bad")).get();
    site.producer.send(Site.record("last", 0, scan("backlog", "d002", 50))).get();
    put("d002", "{'claims': {'g/last': 'scan', 'g/misspelt': 'scan'}}");
    String line = "kafka-source --depot d002 --group g --closes none --topic ";
    assertThat(site.start(line + "last=scan").lastWords()).contains("was refused");
    try (Connector source = site.start(line + "misspelt=scan --topic last=scan")) {
      Site.eventually(source, "one withdrawal", () -> !claims("d002").has("g/misspelt"));
    }
    assertThat(claims("d002").propertyNames()).containsExactly("g/last");
    try (Connector source = site.start(line + "last=scan --rejects rejects")) {
      Site.eventually(source, "the other", () -> claims("d002").isEmpty());
    }
    assertThat(site.parcels("d002", "scan")).containsExactly("backlog");
  }

  @Test
  void aLoadOfHistoryDoesNotCloseOverASource() throws Exception {
    put("d003", "{'claims': {'g/unread': 'scan'}}");
    Path archive = temp.resolve("archive");
    Files.writeString(
        Files.createDirectories(archive.resolve("scan")).resolve("old.ndjson"),
        scan("A", "d003", 1_700_000_000_000L) + scan("B", "d003", 1_710_000_000_000L));
    Shell.succeed(Shell.tallymark("ingest", "--history", archive, "-c", site.cluster.dir()));
    assertThat(site.parcels("d003", "scan")).hasSize(2);
    assertThat(site.closed("d003")).isZero();
  }

  private JsonNode claims(String depot) throws Exception {
    return site.cluster.node(depot + "-a").insist("GET", "/v1/sources", "").json().get("claims");
  }

  private void put(String depot, String json) throws Exception {
    site.cluster.node(depot + "-a").insist("PUT", "/v1/sources", json.replace('\'', '"')).is(200);
  }
}
