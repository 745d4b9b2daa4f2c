package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Late scans in the commands that need no fleet. */
class LateScansTest {
  private static final String SCAN =
      ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)";
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, last_seen: time) .output missing
      missing(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 24s }.
      """;

  @TempDir private Path directory;

  @Test
  void evalCountsWhatWasRecordedWithinTheLateness() throws IOException {
    write("scan.facts", "P1\ta\t1000\tout\nP2\ta\t1000\tout\n");
    write(
        "scan_late.facts",
        "P1\ta\t2000\tdelivered\t8000\nP2\ta\t2000\tdelivered\t8001\nP3\ta\t3000\tout\t2999\n");
    assertThat(eval()).containsExactly("P2\t1000", "P3\t3000");
    assertThat(eval("--through", 30_999)).isEmpty();
    assertThat(eval("--through", 31_000)).containsExactly("P2\t1000");
  }

  @Test
  void sinceHidesALateScanTogetherWithTheDeliveryAfterIt() throws IOException {
    write("scan.facts", "P1\ta\t2000\tdelivered\n");
    write("scan_late.facts", "P1\ta\t1000\tout\t5000\nP2\ta\t3000\tout\t5000\n");
    assertThat(eval("--since", 3000)).containsExactly("P2\t3000");
  }

  @Test
  void aTestKeepsAndStampsLateFactsAsADepotDoes() throws IOException {
    write("schema.dl", SCAN + " late 6s");
    write("missing.dl", MISSING);
    Path test =
        write(
            "missing.test",
            """
            test late scans
              close scan through 6999
              scan("in time", "a", 1000, "out")
              close scan through 7000
              scan("in time", "a", 1000, "out")
              scan("too late", "a", 1000, "out")
              close scan through 30999
              expect not yet missing("in time", 1000)
              close scan through 31000
              expect missing("in time", 1000)

            test since
              since 2000
              close scan through 3000
              scan("hidden", "a", 1000, "out")
              close for ever
              expect nothing
            """);
    assertThat(InProcess.run("test", test).exits(0)).contains("2 passed, 0 failed");
  }

  @Test
  void onlySharedRowsLeaveTheDepots() throws IOException {
    String report = explain(SCAN + " late 6s", MISSING).exits(0);
    assertThat(report)
        .contains("recorded within 6s", "until every depot has closed scan_late through t + 30s");
    assertThat(
            report
                .lines()
                .filter(line -> line.contains(", for use "))
                .map(line -> line.replaceAll("\\(.*", "").strip()))
        .containsExactly("scan/arranged", "scan_late/arranged");
  }

  @Test
  void offsiteCountsTheWindowPlusTheLateness() throws IOException {
    assertThat(explain(SCAN + " late 6s offsite 30s", MISSING).status()).isZero();
    assertThat(explain(SCAN + " late 6s offsite 29s", MISSING).exits(1))
        .contains("offsite-limit", "for 30s");
  }

  @Test
  void aRefusalSpeaksOfTheRulesAsTheyWereWritten() throws IOException {
    String unbounded = MISSING.replace(", u <= t + 24s", "");
    assertThat(explain(SCAN + " late 6s", unbounded).exits(1))
        .isEqualTo(explain(SCAN, unbounded).exits(1));
  }

  @Test
  void soDoesThatOfAPrivateColumn() throws IOException {
    String schema = SCAN.replace("status: symbol", "status: symbol private");
    String leak = ".decl out(s: symbol) .output out out(s) :- scan{status: s}.";
    assertThat(explain(schema + " late 6s", leak).exits(1))
        .isEqualTo(explain(schema, leak).exits(1));
  }

  private InProcess explain(String schema, String program) throws IOException {
    return InProcess.run(
        "explain", "--schema", write("schema.dl", schema), write("program.dl", program));
  }

  private List<String> eval(Object... options) throws IOException {
    var words =
        new ArrayList<Object>(List.of("eval", "-F", directory, "-D", directory, "--schema"));
    words.addAll(List.of(write("schema.dl", SCAN + " late 6s"), write("missing.dl", MISSING)));
    words.addAll(List.of(options));
    assertThat(InProcess.run(words.toArray()).exits(0)).isEmpty();
    return Files.readAllLines(directory.resolve("missing.csv")).stream().sorted().toList();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
