package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleFilesTest {
  @TempDir private Path folder;

  @Test
  void namesOfDifferentModulesStayApartAndAreNotMistakenForFunctionsOrVariables()
      throws IOException {
    write(
        "lib/base.dl",
        ".type Id <: number .decl abs, state(abs: Id) abs(-1). abs(2).\n"
            + "state(as(n, Id)) :- abs{abs: abs}, n = abs(abs) + count : abs(_).");
    write("lib/left.dl", ".import base .decl n(x: base.Id) n(x) :- base.state{abs: x}.");
    write(
        "right.dl",
        ".import base\n.decl n(x: number) n(x * 10) :- base.abs(x), !base.state(x). // end");
    write(
        "p.dl",
        ".import left, right .decl n(x: number) .output n\n"
            + "n(x) :- left.n(y), x = y.n(x) :- right.n(x).");

    InProcess.run("eval", "--modules", folder.resolve("lib"), "-D", folder, folder.resolve("p.dl"))
        .exits(0);
    assertThat(Files.readAllLines(folder.resolve("n.csv")))
        .containsExactlyInAnyOrder("3", "4", "-10", "20");
  }

  @Test
  void explainAndTestFindAModuleBesideTheProgram() throws IOException {
    write("parcels.dl", Cluster.program("missing").replace(".output missing", ""));
    write(
        "p.dl",
        ".import parcels\n.decl lost(p: symbol)\n.output lost\nlost(p) :- parcels.missing{parcel: p}.");
    Path tests = Shell.HOME.resolve("examples/northgate/tests/missing.test");
    write(
        "missing.dl",
        ".import parcels\n.decl missing(parcel: symbol, depot: symbol, last_seen: time)\n"
            + ".output missing\nmissing(p, d, t) :- parcels.missing(p, d, t).");
    write("missing.test", Files.readString(tests).replaceAll("(?m)^(program|schema) .*", ""));

    assertThat(explain().exits(0))
        .containsPattern("parcels.dl:\\d \\| parcels.missing\\(")
        .contains("4 | lost(p)");
    InProcess.run("test", "--schema", Cluster.SCHEMA, folder.resolve("missing.test")).exits(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          .import m /* to do             | /* */ a(1).    | p.dl:2 | comment
          .import m o(x) :- x = 1,       | a(1).          | p.dl:2 | error[syntax]
          .import other                  | a(1).          | p.dl:2 | unknown module `other`
          o(x) :- m.a(x).                | a(1).          | p.dl:2 | add the line `.import m`
          .import m o(x) :- m.aa(x).     | a(1).          | p.dl:2 | unknown relation `m.aa`
          .import m m.a(2).              | a(1).          | p.dl:2 | can only be read here
          .import m .output m.a          | a(1).          | p.dl:2 | can only be read here
          .import m .decl m.b(x: number) | a(1).          | p.dl:2 | can only be read here
          .import m                      | .input a       | m.dl:2 | no inputs or outputs
          .import m                      | .import m      | m.dl:2 | in a cycle: m, m
          .import m                      | a(1            | m.dl:2 | error[syntax]
          .import m                      | a("x").        | m.dl:2 | symbol
          .import m                      | a(x) :- o(x).  | m.dl:2 | declares no `o`
          .import m                      | o(1).          | m.dl:2 | declares no `o`
          """)
  void aMistakeIsShownInTheFileThatHasIt(String program, String module, String place, String words)
      throws IOException {
    write("p.dl", ".decl o(x: number) .output o\n" + program);
    write("m.dl", ".decl a(x: number)\n" + module);
    assertThat(explain().exits(1)).contains(place, words);
  }

  @Test
  void noLatenessElsewhereChangesWhatAnImportedProgramCounts() throws IOException {
    String seen = ".decl s(at: time) .output s s(t) :- scan{at: t}.";
    String own = "\n.decl o(at: time) .output o o(t) :- usual.s(t).";
    write("usual.dl", seen);
    write("patient.dl", ".late scan 1h " + seen);
    for (String head : List.of(".import usual .late scan 1h", ".import usual, patient")) {
      write("p.dl", head + own);
      assertThat(explain().exits(1)).contains("imported-lateness", "`usual`");
    }
    for (String head : List.of(".late scan 0s", ".late packed 1h")) {
      write("p.dl", ".import usual " + head + own);
      explain().exits(0);
    }
    write(
        "p.dl", ".import patient .late scan 1h .decl o(at: time) .output o o(t) :- patient.s(t).");
    explain().exits(0);
  }

  private InProcess explain() {
    return InProcess.run("explain", "--schema", Cluster.SCHEMA, folder.resolve("p.dl"));
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }
}
