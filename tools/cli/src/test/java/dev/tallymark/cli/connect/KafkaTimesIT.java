package dev.tallymark.cli.connect;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The source reads times as {@code ingest} does. Each test has a depot. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class KafkaTimesIT {
  private static final long SECONDS = 1_799_055_000;
  private static final long DAY = 86_400_000;

  private Site site;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    site = new Site(temp, "--depots", 3, "--tallies", 1, "--clock", "manual");
  }

  @AfterAll
  void down() throws Exception {
    site.close();
  }

  @Test
  void factsAndMarksInAnotherUnitAreRefused() throws Exception {
    site.topic("units", 1);
    site.topic("rejects", 1);
    for (long time : new long[] {SECONDS, 1_814_400_000, SECONDS * 1_000_000, SECONDS * 1_000}) {
      site.producer.send(Site.record("units", 0, scan("at " + time, "d000", time))).get();
      site.producer.send(Site.mark("units", 0, time)).get();
    }
    site.producer.send(Site.mark("units", 0, Long.MAX_VALUE)).get();
    read("d000", "units", 9, " --rejects rejects --time-unit unknown");
    assertThat(site.parcels("d000", "scan")).containsExactly("at " + SECONDS * 1_000);
    assertThat(site.broker.read("rejects")).hasSize(7);
  }

  @Test
  void secondsAreReadIfTheSourceIsToldSo() throws Exception {
    site.topic("told", 1);
    site.producer.send(Site.record("told", 0, scan("P", "d001", SECONDS))).get();
    read("d001", "told", 1, " --time-unit s");
    assertThat(site.cluster.node("d001-a").insist("GET", "/v1/facts/scan", "").text())
        .contains("\"at\":" + SECONDS * 1_000);
  }

  @Test
  void aClockThatBeganIn1970GoesOnAcrossARestart() throws Exception {
    site.topic("small", 1);
    for (int step = 1; step <= 3; step++) {
      long time = step * 8 * DAY + 1;
      site.producer.send(Site.record("small", 0, scan("P" + step, "d002", time))).get();
      site.producer.send(Site.mark("small", 0, time)).get();
      try (Connector source = site.start(line("d002", "small") + " --time-unit ms")) {
        Site.eventually(source, "the close", () -> site.closed("d002") == time);
      }
    }
    assertThat(site.parcels("d002", "scan")).hasSize(3);
  }

  private void read(String depot, String topic, int records, String options) throws Exception {
    try (Connector source = site.start(line(depot, topic) + options)) {
      Site.eventually(source, "the commit", () -> site.broker.committed(topic) == records);
    }
  }

  private static String line(String depot, String topic) {
    return "kafka-source --depot %s --topic %s=scan --closes marks --group %s"
        .formatted(depot, topic, topic);
  }
}
