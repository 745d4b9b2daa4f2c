package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ExplainCommandTest {
  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples", "northgate");

  private record Run(int exit, String out, String err) {
    JsonNode json() {
      return JsonMapper.shared().readTree(out);
    }
  }

  private static Run explain(Path program) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        new CommandLine(new ExplainCommand())
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(
                "--json",
                "--schema",
                NORTHGATE.resolve("schema.dl").toString(),
                program.toString());
    return new Run(exit, out.toString(), err.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "cut_off, cut_off, fleet",
    "late_per_route, late_per_route, group",
    "missing, missing, fleet",
    "missing_unless_contained, missing, fleet",
    "moved_while_held, moved_while_held, fleet",
    "no_deliveries, no_deliveries, group",
    "not_received, not_received, depot",
    "page_once, page, depot",
    "reached, reached, none",
    "route_in_trouble, route_in_trouble, none",
    "worst_depot, worst_depot, fleet"
  })
  void namesTheWidestNeed(String program, String output, String coordination) {
    Run run = explain(NORTHGATE.resolve("programs").resolve(program + ".dl"));
    assertThat(run.exit()).isZero();
    assertThat(run.json().at("/outputs/" + output + "/coordination").asString())
        .isEqualTo(coordination);
  }

  @Test
  void aRefusalIsExitOneWithDiagnostics(@TempDir Path folder) throws IOException {
    String text = ".decl o(p: symbol)\no(p) :- scan{parcel: p}, !packed{item: p}.";
    Run run = explain(Files.writeString(folder.resolve("p.dl"), text));
    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("error[unbounded-need]", "p.dl:2:26");
    assertThat(run.json().at("/diagnostics/0/line").asInt()).isEqualTo(2);
  }

  @Test
  void aProgramThatIsTooLargeForAFleetToStartIsRefused(@TempDir Path folder) throws IOException {
    var text = new StringBuilder();
    for (int i = 0; i <= 500; i++) {
      text.append(".decl o#(t: time) .output o# o#(t + #) :- scan{at: t}.\n".replace("#", "" + i));
    }
    Run run = explain(Files.writeString(folder.resolve("p.dl"), text));
    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("error[too-large]", "more than 500 relations");
  }

  @Test
  void aProgramThatReadsFilesIsExplainedForOneProcess(@TempDir Path folder) throws IOException {
    String text =
        ".decl e(x: number)\n.input e\n.decl o(x: number)\n.output o\no(x) :- e(x), !e(x + 1).";
    Run run = explain(Files.writeString(folder.resolve("p.dl"), text));
    assertThat(run.json().at("/outputs/o/coordination").asString()).isEqualTo("none");
    assertThat(run.json().at("/rules/0/runs/0").asString()).isEqualTo("in one process");
  }

  @Test
  void aMissingFileIsAnErrorAndNoStackTrace(@TempDir Path folder) {
    Run run = explain(folder.resolve("absent.dl"));
    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("there is no such file").doesNotContain("Exception");
  }
}
