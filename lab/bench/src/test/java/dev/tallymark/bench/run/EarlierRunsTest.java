package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierRunsTest {
  private static final long HOUR = 3_600_000;
  private static final Settings SETTINGS =
      new Settings(1, 2, 40, 1, 0, 1, List.of(), 1, Pauses.Mode.NONE, List.of());
  private static final long START = SETTINGS.profile().start();

  @TempDir Path temp;

  @Test
  void theHistoryThatAnswersAreCheckedByHasThePeaksOfEarlierRuns() throws IOException {
    Path cluster = temp.resolve("cluster.json");
    List<String> plain = scans(new EarlierRuns(cluster));
    new EarlierRuns(cluster).add(peak(START, START + HOUR / 12));
    List<String> afterOne = scans(new EarlierRuns(cluster));
    new EarlierRuns(cluster).add(peak(START + HOUR / 12, START + HOUR / 6));
    List<String> afterTwo = scans(new EarlierRuns(cluster));

    assertThat(afterOne.size()).isStrictlyBetween(plain.size(), afterTwo.size());
    assertThat(afterTwo.subList(0, afterOne.size())).isEqualTo(afterOne);
    assertThat((double) afterTwo.size() / plain.size()).isBetween(1.8, 2.2);
  }

  @Test
  void andItLacksTheUploadsThatARunClosedOver() throws IOException {
    var runs = new EarlierRuns(temp.resolve("cluster.json"));
    List<String> plain = scans(runs);
    runs.add(new EarlierRuns.Played(List.of(), START + HOUR / 12, START + HOUR / 6));
    List<String> sent = scans(runs);

    assertThat(sent.size()).isStrictlyBetween(0, plain.size());
    assertThat(plain.subList(0, sent.size())).isEqualTo(sent);
  }

  private static EarlierRuns.Played peak(long after, long until) {
    return new EarlierRuns.Played(List.of(new EarlierRuns.Layer(1, after, until)), until, until);
  }

  private List<String> scans(EarlierRuns runs) throws IOException {
    var ledger = new Ledger(Files.createTempDirectory(temp, "records"));
    try (ledger) {
      new Sample(SETTINGS, runs.read()).writeHistory(ledger, START + HOUR / 6);
    }
    return Files.readAllLines(ledger.fileOf("scan"));
  }
}
