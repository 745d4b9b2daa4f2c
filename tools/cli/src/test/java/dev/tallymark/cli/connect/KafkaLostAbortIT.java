package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A consumer passes an aborted transaction with no record, so no checksum covers its offsets. */
class KafkaLostAbortIT {
  @Test
  void aPowerCutGivesItsOffsetsToNewRecords(@TempDir Path temp) throws Exception {
    try (var site = new Site(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      site.topic("t", 1);
      Connector source =
          site.start("kafka-source --depot d000 --closes marks --group g --topic t=scan");
      Path log = temp.resolve("kafka/data/t-0/00000000000000000000.log");
      long synced;
      try (var producer = site.broker.producer(Map.of("transactional.id", "a"))) {
        producer.initTransactions();
        abortTen(producer);
        Site.eventually(source, "a round", () -> site.broker.committed("g") == 11);
        abortTen(producer);
        Site.eventually(source, "another", () -> site.broker.committed("g") == 22);
        synced = Files.size(log);
        abortTen(producer);
        // Time for a poll, and not for the next round, which is a second after the last.
        Thread.sleep(300);
        source.signal("STOP");
      }
      site.broker.kill();
      try (var file = FileChannel.open(log, StandardOpenOption.WRITE)) {
        file.truncate(synced);
      }
      site.broker.start();
      var sent = new ArrayList<String>();
      try (var producer = site.broker.producer(Map.of())) {
        for (int i = 0; i < 15; i++) {
          sent.add("P" + i);
          producer.send(Site.record("t", 0, scan(sent.getLast(), "d000", 100))).get();
        }
        producer.send(Site.mark("t", 0, 100)).get();
      }
      source.signal("CONT");

      Site.eventually(source, "the close", () -> site.closed("d000") == 100);
      assertThat(site.parcels("d000", "scan")).containsExactlyInAnyOrderElementsOf(sent);
    }
  }

  private static void abortTen(Producer<byte[], byte[]> producer) {
    producer.beginTransaction();
    for (int i = 0; i < 10; i++) {
      var _ = producer.send(Site.record("t", 0, scan("aborted", "d000", 100)));
    }
    producer.flush();
    producer.abortTransaction();
  }
}
