package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** When the source closes, and what becomes of records that are not facts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class KafkaSourceIT {
  private Site site;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    Files.writeString(
        Files.createDirectories(temp.resolve("a fleet/config")).resolve("manual-depots.txt"),
        "d000\nd001\n");
    site = new Site(temp, "--depots", 3, "--tallies", 1);
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  @Test
  void aCloseByTheClockWaitsForABacklogANewPartitionAndAnOpenTransaction() throws Exception {
    site.topic("old", 2);
    int backlog = 30_000;
    var sent = new ArrayList<Future<?>>();
    for (int i = 0; i < backlog; i++) {
      sent.add(site.producer.send(Site.record("old", i % 2, scan("P" + i, "d000", 1 + i))));
      if (i < 2) {
        // A partition that is just being made may refuse a first batch, and take the second.
        site.producer.flush();
      }
    }
    for (Future<?> one : sent) {
      one.get();
    }
    Connector source =
        site.start(
            "kafka-source --depot d000 --topic old=scan --closes clock --allowance 4s --grace 0s --time-unit ms");
    Site.eventually(source, "a close", () -> site.closed("d000") > 0);
    assertThat(site.parcels("d000", "scan")).hasSize(backlog);

    site.broker.admin.createPartitions(Map.of("old", NewPartitions.increaseTo(3))).all().get();
    long at;
    try (var slow = site.broker.producer(Map.of("transactional.id", "slow"))) {
      slow.initTransactions();
      slow.beginTransaction();
      // Once this is in Kafka no later time can be closed, however slow the machine is.
      long later = System.currentTimeMillis() + 43_200_000;
      slow.send(Site.record("old", 2, scan("opening", "d000", later))).get();
      at = System.currentTimeMillis() - 3_999;
      slow.send(Site.record("old", 2, scan("held", "d000", at))).get();
      Thread.sleep(3_000);
      assertThat(site.closed("d000")).isLessThan(at);
      slow.commitTransaction();
      slow.beginTransaction();
      slow.send(Site.record("old", 2, scan("aborted", "d000", at))).get();
      slow.abortTransaction();
    }
    long now = System.currentTimeMillis() - 4_000;
    Site.eventually(source, "a later close", () -> site.closed("d000") > now);
    assertThat(site.parcels("d000", "scan")).hasSize(backlog + 2).contains("held");
    assertThat(site.parcels("d000", "scan_late")).isEmpty();
  }

  @Test
  void noRecordIsSkippedWithoutAWord() throws Exception {
    site.topic("mixed", 1);
    site.topic("rejects", 1);
    site.cluster
        .node("d001-a")
        .insist("POST", "/v1/close?time_unit=ms", "{\"through\": 100}")
        .is(200);
    for (String value :
        List.of(
            scan("good", "d001", 200),
            "{\"signer\": \"Jane",
            scan("late", "d001", 50),
            scan("foreign", "d000", 200),
            scan("pretty", "d001", 200).replace(",", ",\n  "),
            scan("two\nlines", "d001", 200).replace("\\n", "\n"),
            "")) {
      site.producer.send(Site.record("mixed", 0, value)).get();
    }
    site.producer
        .send(
            new ProducerRecord<>(
                "mixed", scan("é", "d001", 200).getBytes(StandardCharsets.ISO_8859_1)))
        .get();
    site.producer.send(Site.mark("mixed", 0, 300)).get();
    String line = "kafka-source --depot d001 --topic mixed=scan --closes marks";

    assertThat(site.start(line).lastWords())
        .contains("mixed/0/", "--rejects")
        .doesNotContain("Jane");
    assertThat(site.broker.committed("tallymark-d001")).isZero();
    assertThat(site.closed("d001")).isEqualTo(100);

    try (Connector source = site.start(line + " --rejects rejects")) {
      Site.eventually(
          source,
          "the close",
          () -> site.closed("d001") == 300 && site.broker.committed("tallymark-d001") == 9);
    }
    assertThat(site.parcels("d001", "scan")).containsExactlyInAnyOrder("good", "pretty");
    assertThat(site.parcels("d001", "scan_late")).containsExactly("late");
    assertThat(site.broker.read("rejects"))
        .map(one -> new String(one.headers().lastHeader("tallymark-origin").value(), UTF_8))
        .containsExactlyInAnyOrder("mixed/0/1", "mixed/0/3", "mixed/0/5", "mixed/0/6", "mixed/0/7");

    site.producer.send(Site.record("mixed", 0, scan("deleted unread", "d001", 400))).get();
    site.producer.send(Site.mark("mixed", 0, 500)).get();
    site.broker
        .admin
        .deleteRecords(Map.of(new TopicPartition("mixed", 0), RecordsToDelete.beforeOffset(10)))
        .all()
        .get();
    assertThat(site.start(line).lastWords()).contains("no longer has");
    assertThat(site.closed("d001")).isEqualTo(300);
  }

  @Test
  void aDepotThatClosesByItselfIsRefused() throws Exception {
    assertThat(site.start("kafka-source --depot d002 --topic any=scan --closes clock").lastWords())
        .contains("manual-depots.txt");
  }
}
