package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each record counts once, with quiet partitions and with several sources. Each test has a depot.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class KafkaEpochsAndRivalsIT {
  private Path temp;
  private Site site;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    this.temp = temp;
    String schema =
        Files.readString(Shell.HOME.resolve("examples/northgate/schema.dl"))
            .replace("signer: symbol private)", "signer: symbol private, weight: number = 0)");
    site =
        new Site(
            temp,
            "--schema",
            Files.writeString(temp.resolve("schema.dl"), schema),
            "--depots",
            3,
            "--tallies",
            1,
            "--clock",
            "manual");
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  /** Partition 0 has news, 1 is quiet, and 2 has been quiet since an operator's reset. */
  @Test
  void quietPartitionsThatLoseTheirEndsAreReadAgain() throws Exception {
    site.topic("quiet", 3);
    long[] synced = new long[3];
    for (int partition : List.of(1, 2)) {
      send(Site.record("quiet", partition, scan("synced", "d000", 1)));
      synced[partition] = Files.size(segment(partition));
      send(Site.record("quiet", partition, scan("unsynced", "d000", 1)));
    }
    String line = "kafka-source --depot d000 --topic quiet=scan --closes marks --group quiet";
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("quiet") == 4);
    }
    var reset = Map.of(new TopicPartition("quiet", 2), new OffsetAndMetadata(2));
    site.broker.admin.alterConsumerGroupOffsets("quiet", reset).all().get();
    send(Site.record("quiet", 0, scan("news", "d000", 1)));
    try (Connector source = site.start(line)) {
      Site.eventually(source, "the commit", () -> site.broker.committed("quiet") == 5);
      source.signal("STOP");
      site.broker.kill();
      for (int partition : List.of(1, 2)) {
        try (var file = FileChannel.open(segment(partition), StandardOpenOption.WRITE)) {
          file.truncate(synced[partition]);
        }
      }
      site.broker.start();
      for (int partition = 0; partition < 3; partition++) {
        send(Site.record("quiet", partition, scan("after " + partition, "d000", 2)));
        send(Site.mark("quiet", partition, 100));
      }
      source.signal("CONT");
      Site.eventually(source, "the close", () -> site.closed("d000") == 100);
    }
    assertThat(site.parcels("d000", "scan")).contains("after 0", "after 1", "after 2");
  }

  @Test
  void aStreamWaitsForEachOfItsSourcesUntilThatWithdraws() throws Exception {
    String line = "kafka-source --depot d001 --topic %s=scan --closes %s";
    for (String topic : List.of("vans", "gates")) {
      site.topic(topic, 1);
      send(Site.mark(topic, 0, 100));
    }
    try (Connector vans = site.start(line.formatted("vans", "marks"))) {
      Site.eventually(vans, "the close", () -> site.closed("d001") == 100);
    }
    send(Site.record("vans", 0, scan("unread", "d001", 150)));
    send(Site.mark("vans", 0, 200));
    send(Site.mark("gates", 0, 300));
    try (Connector gates = site.start(line.formatted("gates", "marks"))) {
      Site.eventually(
          gates,
          "its try to close",
          () -> site.closed("d001") > 100 || gates.words().contains("tallymark-d001/vans=scan"));
      assertThat(site.closed("d001")).isEqualTo(100);
      try (Connector vans = site.start(line.formatted("vans", "marks"))) {
        Site.eventually(vans, "the lesser close", () -> site.closed("d001") == 200);
      }
      try (Connector vans = site.start(line.formatted("vans", "none"))) {
        Site.eventually(vans, "the other close", () -> site.closed("d001") == 300);
      }
    }
    assertThat(site.parcels("d001", "scan")).containsExactly("unread");
  }

  @Test
  void aStandbyWithOtherOptionsStoresNoRecordAgain() throws Exception {
    site.topic("both", 1);
    send(Site.mark("both", 0, 100));
    String line = "kafka-source --depot d002 --topic both=scan --closes marks";
    try (Connector standby = site.start(line + " --ignore-column weight")) {
      Site.eventually(standby, "the close", () -> site.closed("d002") == 100);
      standby.signal("STOP");
      send(Site.record("both", 0, scan("first", "d002", 150).replace("}", ",\"weight\":5}")));
      try (Connector source = site.start(line)) {
        Site.eventually(source, "the fact", () -> !site.parcels("d002", "scan").isEmpty());
      }
      send(Site.record("both", 0, scan("second", "d002", 150)));
      send(Site.mark("both", 0, 200));
      standby.signal("CONT");
      Site.eventually(standby, "the next close", () -> site.closed("d002") == 200);
    }
    assertThat(site.parcels("d002", "scan")).containsExactlyInAnyOrder("first", "second");
  }

  private Path segment(int partition) {
    return temp.resolve("kafka/data/quiet-" + partition + "/00000000000000000000.log");
  }

  /** A new producer knows nothing of records that the broker has lost. */
  private void send(ProducerRecord<byte[], byte[]> record) throws Exception {
    try (var producer = site.broker.producer(Map.of())) {
      producer.send(record).get();
    }
  }
}
