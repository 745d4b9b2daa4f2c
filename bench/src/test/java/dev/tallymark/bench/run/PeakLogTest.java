package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeakLogTest {
  private static final long HOUR = 3_600_000;
  private static final Settings SETTINGS =
      new Settings(1, 2, 40, 1, 0, 1, List.of(), 1, Pauses.Mode.NONE, List.of());
  private static final long START = SETTINGS.profile().start();

  @TempDir Path temp;

  @Test
  void theHistoryThatAnswersAreCheckedByHasThePeaksOfEarlierRuns() throws IOException {
    Path cluster = temp.resolve("cluster.json");
    List<String> plain = scans(new PeakLog(cluster));
    new PeakLog(cluster).add(List.of(new PeakLog.Layer(1, START, START + HOUR / 12)));
    List<String> afterOne = scans(new PeakLog(cluster));
    new PeakLog(cluster).add(List.of(new PeakLog.Layer(1, START + HOUR / 12, START + HOUR / 6)));
    List<String> afterTwo = scans(new PeakLog(cluster));

    assertThat(afterOne.size()).isStrictlyBetween(plain.size(), afterTwo.size());
    assertThat(afterTwo.subList(0, afterOne.size())).isEqualTo(afterOne);
    assertThat((double) afterTwo.size() / plain.size()).isBetween(1.8, 2.2);
  }

  private List<String> scans(PeakLog peaks) throws IOException {
    var ledger = new Ledger(Files.createTempDirectory(temp, "records"));
    try (ledger) {
      new Sample(SETTINGS, peaks.read()).writeHistory(ledger, START + HOUR / 6);
    }
    return Files.readAllLines(ledger.fileOf("scan"));
  }
}
