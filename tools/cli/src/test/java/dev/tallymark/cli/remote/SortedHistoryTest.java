package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.cli.remote.SortedRun.Dated;
import dev.tallymark.input.Field;
import dev.tallymark.input.TimeRule;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SortedHistoryTest {
  private static final JsonNode COLUMNS =
      Json.MAPPER.readTree(
          """
          [{"name": "depot", "type": "symbol", "role": "owner"}, {"name": "at", "type": "time", "role": "clock"}]
          """);

  @TempDir private Path directory = Path.of("");

  @Test
  void aSortThatIsStoppedAgainAndAgainGivesEachRowOnceInOrder() throws Exception {
    List<Long> clocks = new ArrayList<>(LongStream.range(0, 90).boxed().toList());
    Collections.shuffle(clocks, new Random(1));
    for (int file = 0; file < 3; file++) {
      write(
          (file == 0 ? "scan/2024/" : "move/") + file + ".csv",
          clocks.subList(30 * file, 30 * file + 30).stream()
              .map(at -> "d0," + at + "\n")
              .collect(Collectors.joining("", "depot,at\n", "")));
    }
    write("scan/last.json", "{\"depot\": \"d1\", \"at\": \"1970-01-01T00:00:00.090Z\"}");

    int stops = 0;
    while (!sortsWithoutAStop()) {
      stops++;
    }

    assertThat(stops).isGreaterThan(10);
    SortedHistory history = open();
    assertThat(history.progress().runs()).hasSizeLessThanOrEqualTo(3);
    assertThat(history.progress().depots()).containsExactly("d0", "d1");
    assertThat(clocksOf(history)).isEqualTo(LongStream.rangeClosed(0, 90).boxed().toList());
    history.deleteRows();
    assertThat(directory.resolve(".sorted").toFile().list())
        .containsExactly("history-progress.json");
    assertThat(open().progress().depots()).isEmpty();
  }

  @Test
  void itBeginsAgainWhenAFileHasChanged() throws Exception {
    write("scan/a.csv", "depot,at\nd0,5\n");
    SortedHistory first = open();
    first.sort(_ -> {});
    first.markSentBefore(5);

    write("scan/b.csv", "depot,at\nd0,4\n");
    SortedHistory second = open();
    second.sort(_ -> {});

    assertThat(second.progress().sentBefore()).isEqualTo(Long.MIN_VALUE);
    assertThat(clocksOf(second)).containsExactly(4L, 5L);
  }

  @Test
  void andWhenAColumnIsNoLongerIgnored() throws Exception {
    write("scan/a.csv", "depot,at,kg\nd0,5,7\n");
    open("kg").sort(_ -> {});

    SortedHistory second = open();
    second.sort(_ -> {});

    try (SortedRun rows = second.open()) {
      assertThat(rows.next()).extracting(it -> it.row().fact()).asString().contains("\"kg\":7");
      assertThat(rows.next()).isNull();
    }
  }

  @Test
  void aFolderThatIsNoStreamIsNotPassedOver() throws Exception {
    write("scan/a.csv", "depot,at\nd0,5\n");
    write("scans/b.csv", "depot,at\nd0,4\n");

    assertThatThrownBy(this::open)
        .hasMessageContaining("scans is not a directory with the name of a stream");
  }

  /** It is stopped at its second piece of news, so it gets a little further each time. */
  private boolean sortsWithoutAStop() throws InterruptedException {
    var news = new AtomicInteger();
    try {
      open()
          .sort(
              _ -> {
                if (news.incrementAndGet() == 2) {
                  throw new IllegalStateException("stopped");
                }
              });
      return true;
    } catch (IllegalStateException _) {
      return false;
    }
  }

  /** The catalog knows of a column {@code kg}, but the depot does not yet. */
  private SortedHistory open(String... ignored) {
    var newest = new ArrayList<>(Field.listOf(COLUMNS));
    newest.add(new Field("kg", Field.Type.NUMBER, true));
    var options =
        new StreamFiles.Options(Optional.empty(), List.of(ignored), TimeRule.MILLISECONDS);
    var fleet = Set.of("d0", "d1");
    return new SortedHistory(
        directory,
        directory.resolve(".sorted"),
        Map.of("scan", COLUMNS, "move", COLUMNS),
        options,
        stream -> new StreamFiles(stream, COLUMNS, () -> newest, options, fleet, Long.MAX_VALUE),
        new SortedHistory.Limits(600, 3));
  }

  private static List<Long> clocksOf(SortedHistory history) throws IOException {
    var clocks = new ArrayList<Long>();
    try (SortedRun rows = history.open()) {
      for (Dated row = rows.next(); row != null; row = rows.next()) {
        clocks.add(row.clock());
      }
    }
    return clocks;
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
  }
}
