package dev.tallymark.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestCommandTest {
  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples/northgate");
  private static final String SCAN =
      "depots a, b\ntest it\nscan{parcel: \"P//1\", depot: \"a\", at: 1h} // line 4\n";

  @TempDir private Path directory;

  @Test
  void theExamplePasses() {
    assertThat(InProcess.run("test", NORTHGATE).exits(0)).contains("7 passed, 0 failed");
  }

  @Test
  void theExampleNoticesAProgramThatIsOffByOne() throws IOException {
    String good = Files.readString(NORTHGATE.resolve("programs/missing.dl"));
    Path test = Files.createDirectory(directory.resolve("tests")).resolve("missing.test");
    Files.copy(NORTHGATE.resolve("tests/missing.test"), test);
    Files.createDirectory(directory.resolve("programs"));
    for (String wrong : List.of("u < t + 24h", "u <= t + 24h + 1")) {
      Files.writeString(
          directory.resolve("programs/missing.dl"), good.replace("u <= t + 24h", wrong));
      assertThat(InProcess.run("test", test, "--schema", NORTHGATE.resolve("schema.dl")).exits(1))
          .contains("FAIL  an alert waits");
    }
  }

  @Test
  void anAnswerThatIsLackingIsExplained() throws IOException {
    assertThat(
            run("missing", SCAN + "close at a through 2d\nexpect missing(\"P//1\", \"a\", 1h)")
                .exits(1))
        .contains(
            "t.test:6: - expected",
            "- missing(\"P//1\", \"a\", 1h)   waits for `close scan at b through 25h`");
    assertThat(run("missing", SCAN + "close for ever\nexpect missing(\"P2\", _, 60m)").exits(1))
        .containsPattern("- missing\\(\"P2\", _, 1h\\) +does not follow from these facts")
        .contains("+ missing(\"P//1\", \"a\", 1h)   came after line 5");
  }

  @Test
  void everyKindOfExpectationCanFail() throws IOException {
    assertThat(
            run("missing", SCAN + "close through 25h\nexpect not yet missing{depot: \"a\"}")
                .exits(1))
        .contains("came after line 5");
    assertThat(run("missing", SCAN + "expect not yet missing{parcel: \"typo\"}").exits(1))
        .contains("would not come");
    assertThat(run("missing", SCAN + "close through 25h\nexpect nothing").exits(1))
        .contains("+ missing(");
    assertThat(run("missing", SCAN + "expect nothing\nclose through 25h").exits(1))
        .contains("+ missing(");
    assertThat(run("missing", SCAN + "expect waiting for a").exits(1))
        .contains("- waiting for a\n", "+ waiting for a, b");
    assertThat(
            run(
                    "missing",
                    SCAN
                        + "close through 2d\nexpect missing(_, _, _)\nclose through 3d\nexpect missing(_, _, _)")
                .exits(1))
        .contains("only once");
  }

  @Test
  void aMistakeInATestIsNamedWithItsLine() throws IOException {
    var mistakes = new TreeMap<String, String>();
    mistakes.put("scan{parcel: P1, depot: \"a\", at: 2h}", "put it in double quotes");
    mistakes.put("scan{parcel: \"P\", at: 2h}", "needs its `depot`");
    mistakes.put("scan{parcle: \"P\"}", "the columns of scan are parcel,");
    mistakes.put("scan{depot: \"c\", at: 2h}", "c is not one of the `depots`");
    mistakes.put("scan{depot: \"a\", at: \"noon\"}", "is not a time");
    mistakes.put("close a through 1h", "write `close at a`");
    mistakes.put("close 1h", "through TIME");
    mistakes.put("expect scan{at: 1}", "not an output of the program: missing");
    mistakes.put("expect", "");
    mistakes.put("clsoe through 1h", "a line is a fact");
    for (var mistake : mistakes.entrySet()) {
      assertThat(run("missing", SCAN + mistake.getKey() + "\nexpect nothing").exits(2))
          .contains("t.test:5: ", mistake.getValue());
    }
    assertThat(
            run("missing", SCAN + "close through 1h\nscan{depot: \"b\", at: 1h}\nexpect nothing")
                .exits(2))
        .contains("t.test:6: this fact is late");
    assertThat(run("missing", SCAN).exits(2)).contains("no `expect`");
    assertThat(InProcess.run("test", NORTHGATE, "--only", "no such").exits(2)).contains("no test");
  }

  @Test
  void staticsTicksAndRealDates() throws IOException {
    Files.copy(NORTHGATE.resolve("schema.dl"), directory.resolve("schema.dl"));
    Files.writeString(
        directory.resolve("quiet.dl"),
        """
        .decl quiet(depot: symbol, hour: time, share: float)
        .output quiet
        quiet(d, w, -0.5) :- region(d, "north"), tick(1h, w), !{ scan{depot: d, at: t}, w - 1h < t, t <= w }.
        """);
    Files.writeString(
        directory.resolve("quiet.test"),
        """
        region("a", "north").
        depots a b
        since "2027-01-04T08:30:00Z"
        test only its own depot (a) is waited for
          expect not yet quiet("a", "2027-01-04T09:00:00Z", _)
          close scan at a through "2027-01-04T09:00:00Z" + 5m
          expect quiet("a", "2027-01-04T09:00:00Z", -0.5)
        """);
    assertThat(InProcess.run("test", directory, "--json").exits(0)).contains("\"passed\" : 1");
  }

  private InProcess run(String program, String text) throws IOException {
    Path file = directory.resolve("t.test");
    Files.writeString(
        file, "program " + NORTHGATE.resolve("programs/" + program + ".dl") + "\n" + text + "\n");
    return InProcess.run("test", file);
  }
}
