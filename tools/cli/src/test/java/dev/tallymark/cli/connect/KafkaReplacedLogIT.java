package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each record counts once where Kafka gives out offsets again, and its epochs do not show it. */
@SuppressWarnings("NullAway.Init")
class KafkaReplacedLogIT {
  @TempDir private Path temp;
  private Site site;
  private final List<String> sent = new ArrayList<>();

  @BeforeEach
  void up() throws Exception {
    site = new Site(temp, "--depots", 1, "--tallies", 1, "--clock", "manual");
  }

  @AfterEach
  void down() throws Exception {
    site.close();
  }

  /**
   * The restored partitions grow past where they were, or exactly as far, or do so only in a later
   * epoch. The source of "standby" last looked before the backup, and another has read on.
   */
  @Test
  void aBrokerIsRestoredFromABackup() throws Exception {
    List<String> topics = List.of("longer", "level", "later", "standby");
    for (String topic : topics) {
      site.topic(topic, 1);
    }
    Connector restarted = site.start(line("longer") + " --topic later=scan");
    Connector paused = site.start(line("level"));
    Connector standby = site.start(line("standby"));
    var depot = site.cluster.node("d000-a");
    Shell.eventually(
        "all claims",
        () -> depot.insist("GET", "/v1/sources", "").json().path("claims").size() == 4);
    for (String topic : topics) {
      send(topic, 5, 100);
    }
    awaitAll(paused, 100);
    standby.signal("STOP");
    site.broker.kill();
    Path data = temp.resolve("kafka/data");
    Path backup = temp.resolve("backup");
    assertThat(new ProcessBuilder("cp", "-a", data + "", backup + "").start().waitFor()).isZero();
    site.broker.start();
    for (String topic : topics) {
      send(topic, 5, 200);
    }
    try (Connector other = site.start(line("standby"))) {
      awaitAll(other, 200);
    }
    restarted.close();
    paused.signal("STOP");

    site.broker.kill();
    Files.move(data, temp.resolve("lost"));
    Files.move(backup, data);
    site.broker.start();
    send("longer", 9, 300);
    send("level", 5, 300);
    send("standby", 9, 300);
    send("later", 2, 250);
    site.broker.kill();
    site.broker.start();
    send("later", 9, 300);
    paused.signal("CONT");
    standby.signal("CONT");
    awaitAll(site.start(line("longer") + " --topic later=scan"), 300);
  }

  /** At the backup, one topic has a few records left, and the other none. */
  @Test
  void recordsThatWereReadAreDeletedBeforeTheBackup() throws Exception {
    String both = line("few") + " --topic none=scan";
    for (String topic : List.of("few", "none")) {
      site.topic(topic, 1);
      for (int through = 96; through <= 100; through++) {
        send(topic, 60, through);
      }
    }
    try (Connector source = site.start(both)) {
      awaitAll(source, 100);
    }
    var all = RecordsToDelete.beforeOffset(-1);
    site.broker
        .admin
        .deleteRecords(
            Map.of(new TopicPartition("few", 0), all, new TopicPartition("none", 0), all))
        .all()
        .get();
    send("few", 2, 150);
    site.broker.kill();
    Path data = temp.resolve("kafka/data");
    Path backup = temp.resolve("backup");
    assertThat(new ProcessBuilder("cp", "-a", data + "", backup + "").start().waitFor()).isZero();
    // A broker saves the start of a log only once a minute.
    for (Path copy : List.of(data, backup)) {
      Files.writeString(
          copy.resolve("log-start-offset-checkpoint"), "0\n2\nfew 0 305\nnone 0 305\n");
    }
    site.broker.start();
    send("few", 50, 200);
    send("none", 50, 200);
    try (Connector source = site.start(both)) {
      awaitAll(source, 200);
    }

    site.broker.kill();
    Files.move(data, temp.resolve("lost"));
    Files.move(backup, data);
    site.broker.start();
    send("few", 80, 300);
    send("none", 80, 300);
    awaitAll(site.start(both), 300);
  }

  /** The first leader comes back with records that the source has never seen. */
  @Test
  void twoUncleanElectionsBringAnOldLogBack() throws Exception {
    // The group's offsets must be at the broker that stays.
    assertThat(site.broker.committed("any")).isZero();
    Process first = site.broker.startAnother(1, "");
    Process second = site.broker.startAnother(2, "");
    try {
      Shell.eventually(
          "all brokers", () -> site.broker.admin.describeCluster().nodes().get().size() == 3);
      var topic =
          new NewTopic("t", Map.of(0, List.of(1, 2)))
              .configs(Map.of("unclean.leader.election.enable", "true"));
      site.broker.admin.createTopics(List.of(topic)).all().get();
      send("t", 3, 100);
      Connector.kill(second);
      send("t", 9, 300);
      Connector.kill(first);
      second = site.broker.restartAnother(2);
      send("t", 4, 200);
      try (Connector source = site.start(line("t"))) {
        Site.eventually(source, "the close", () -> site.closed("d000") == 200);
      }
      Connector.kill(second);
      first = site.broker.restartAnother(1);
      awaitAll(site.start(line("t")), 300);
    } finally {
      Connector.kill(first);
      Connector.kill(second);
    }
  }

  @Test
  void theLossOfTheGroupsBrokerHoldsNothingUp() throws Exception {
    site.topic("t", 1);
    send("t", 1, 100);
    Connector source = site.start(line("t"));
    awaitAll(source, 100);
    Process other = site.broker.startAnother(1, "");
    try {
      var admin = site.broker.admin;
      Shell.eventually("both brokers", () -> admin.describeCluster().nodes().get().size() == 2);
      var offsets = new TopicPartition("__consumer_offsets", 0);
      var move = Optional.of(new NewPartitionReassignment(List.of(1)));
      admin.alterPartitionReassignments(Map.of(offsets, move)).all().get();
      Shell.eventually(
          "the move", () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      Connector.kill(other);
      for (long through : List.of(200L, 300L)) {
        send("t", 1, through);
        awaitAll(source, through);
      }
      other = site.broker.restartAnother(1);
      Site.eventually(source, "the commit", () -> site.broker.committed("t") == 6);
    } finally {
      Connector.kill(other);
    }
  }

  /** A record that was read again and taken for late would stop this source. */
  private static String line(String topic) {
    return "kafka-source --depot d000 --closes marks --late reject --group %s --topic %s=scan"
        .formatted(topic, topic);
  }

  /** Some scans, and then a mark. */
  private void send(String topic, int scans, long through) throws Exception {
    try (var producer = site.broker.producer(Map.of())) {
      for (int i = 0; i < scans; i++) {
        sent.add(topic + " " + through + " " + i);
        producer.send(Site.record(topic, 0, scan(sent.getLast(), "d000", through))).get();
      }
      producer.send(Site.mark(topic, 0, through)).get();
    }
  }

  private void awaitAll(Connector needed, long through) throws Exception {
    Site.eventually(needed, "the close through " + through, () -> site.closed("d000") == through);
    assertThat(site.parcels("d000", "scan")).containsExactlyInAnyOrderElementsOf(sent);
  }
}
