package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.cluster.Shell.succeed;
import static dev.tallymark.cli.cluster.Shell.tallymark;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site is restored from a backup that lacks records which its sources have committed (C1). */
class KafkaRestoreIT {
  private static final List<String> TOPICS = List.of("running", "restarted", "deleted");

  @Test
  void theSourceReadsThemAgainOrStops(@TempDir Path temp) throws Exception {
    try (var site = new Site(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      for (String topic : TOPICS) {
        site.topic(topic, topic.equals("restarted") ? 300 : 1);
      }
      Connector running = site.start(line("running", "marks"));
      Path backup = temp.resolve("backup");
      try (Connector _ = site.start(line("restarted", "none"));
          Connector _ = site.start(line("deleted", "none"))) {
        sendToEach(site, running, 1);
        succeed(tallymark("backup", "--dir", site.cluster.dir(), "d000-a", "--to", backup));
        // No tally node sees what follows, so none can tell that the backup is old.
        site.cluster.node("t0").kill();
        sendToEach(site, running, 2);
      }
      List<Node> members = List.of(site.cluster.node("d000-a"), site.cluster.node("d000-b"));
      for (Node member : members) {
        member.kill();
      }
      for (Node member : members) {
        Files.move(member.data(), temp.resolve("lost " + member.name()));
      }
      site.producer.send(Site.mark("running", 0, 100)).get();
      var first = new TopicPartition("deleted", 0);
      site.broker.admin.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(2))).all().get();
      succeed(tallymark("restore", "--dir", site.cluster.dir(), "d000-a", "--from", backup));
      succeed(tallymark("up", "--dir", site.cluster.dir()));

      Site.eventually(running, "the close", () -> site.closed("d000") == 100);
      assertThat(site.parcels("d000", "scan")).contains("running 1", "running 2");

      Connector restarted = site.start(line("restarted", "none"));
      site.producer.send(Site.record("restarted", 0, scan("restarted 3", "d000", 200))).get();
      Site.eventually(restarted, "the commit", () -> site.broker.committed("restarted") == 3);
      assertThat(site.parcels("d000", "scan_late")).containsExactly("restarted 2");

      assertThat(site.start(line("deleted", "none")).lastWords()).contains("no longer has");

      // The depot is not listed as manual, but it knows that a source closes it.
      running.close();
      long committed = site.broker.committed("running");
      try (Connector other =
          site.start(
              "kafka-source --depot d000 --topic restarted=scan --closes none --group running")) {
        Site.eventually(other, "its commit", () -> site.broker.committed("running") > committed);
      }
      Node depot = members.getFirst().as(site.cluster.adminToken());
      String wall = "{\"mode\": \"wall\"}";
      assertThat(depot.insist("PUT", "/v1/clock", wall).is(409).text()).contains("running/running");
      Site.eventually(
          site.start(line("running", "none")),
          "the depot to be free",
          () -> depot.insist("PUT", "/v1/clock", wall).status() == 200);
    }
  }

  private static void sendToEach(Site site, Connector needed, int number) throws Exception {
    for (String topic : TOPICS) {
      site.producer.send(Site.record(topic, 0, scan(topic + " " + number, "d000", number))).get();
    }
    for (String topic : TOPICS) {
      Site.eventually(needed, "the commit", () -> site.broker.committed(topic) == number);
    }
  }

  private static String line(String topic, String closes) {
    return "kafka-source --depot d000 --topic %s=scan --closes %s --group %s"
        .formatted(topic, closes, topic);
  }
}
