package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class EvalCommandTest {
  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples", "northgate");

  @TempDir private Path directory;
  private final StringWriter errors = new StringWriter();

  @Test
  void anAnswerIsWrittenOnlyIfItIsFinalThroughTheGivenTime() throws IOException {
    write("scan.facts", "P1\td007\t1970-01-01T00:00:01Z\tr\tarrive\t5\tann\r\n");
    assertThat(northgate("missing", "--through", "86400999")).isZero();
    assertThat(answers("missing")).isEmpty();
    assertThat(northgate("missing", "--through", "86401000")).isZero();
    assertThat(answers("missing")).containsExactly("P1\td007\t1000");
    assertThat(northgate("missing", "--since", "1001")).isZero();
    assertThat(answers("missing")).isEmpty();
  }

  @Test
  void aFactAtTheEndOfALongFileStillCancelsTheFirst() throws IOException {
    var facts = new StringBuilder("lost\td\t0\tr\tarrive\t0\tx\nfound\td\t0\tr\tarrive\t0\tx\n");
    for (long hour = 0; hour < 20_000; hour++) {
      facts.append("other\td\t").append(hour * 3_600_000).append("\tr\tdelivered\t0\tx\n");
    }
    write("scan.facts", facts + "found\td\t5\tr\tdelivered\t0\tx");
    assertThat(northgate("missing")).isZero();
    assertThat(answers("missing")).containsExactly("lost\td\t0");
  }

  @Test
  void aFileWithAnotherEndingIsNotTakenForAnEmptyRelation() throws IOException {
    write("scan.csv", "lost,d,0,r,arrive,0,x\n");
    assertThat(northgate("missing")).isNotZero();

    write("scan.facts", "lost\td\t0\tr\tarrive\t0\tx\n");
    assertThat(northgate("missing")).isZero();
    write("region.tsv", "d\tnorth\n");
    String source = ".decl o(d: symbol)\n.output o\no(d) :- scan{depot: d}, !region(d, _).";
    assertThat(
            eval(
                write("o.dl", source).toString(),
                "--schema",
                NORTHGATE.resolve("schema.dl").toString()))
        .isNotZero();
  }

  @Test
  void aFactFromBefore1970CountsAndTicksStillBeginThen() throws IOException {
    write("packed.facts", "P1\tB1\td007\t-1000\n");
    String source =
        ".output packed\n.decl ticks(t: time)\n.output ticks\n"
            + "ticks(t) :- tick(1h, t), !{ scan{at: u}, t <= u, u <= t + 1 }.";
    String schema = NORTHGATE.resolve("schema.dl").toString();
    assertThat(eval(write("old.dl", source).toString(), "--schema", schema, "--through", "5"))
        .isZero();
    assertThat(answers("packed")).containsExactly("P1\tB1\td007\t-1000");
    assertThat(answers("ticks")).containsExactly("0");
  }

  @Test
  void aRowWhoseSymbolsHoldTheDelimiterIsQuoted() throws IOException {
    String source =
        """
        .decl o(a: symbol, b: symbol)
        .output o
        o("a\\tb", "c"). o("a", "b\\tc"). o("a", "b").
        """;
    assertThat(eval(write("tabs.dl", source).toString())).isZero();
    assertThat(answers("o"))
        .containsExactlyInAnyOrder("\"a\tb\"\t\"c\"", "\"a\"\t\"b\tc\"", "a\tb");
  }

  @Test
  void aStreamOrAStaticRelationCanBeAnOutput() throws IOException {
    write("packed.facts", "P1\tB1\td007\t5\nP2\tB1\td007\t9\n");
    write("region.facts", "d007\tnorth\n");
    String program = write("copy.dl", ".output packed, region").toString();
    String schema = NORTHGATE.resolve("schema.dl").toString();
    assertThat(eval(program, "--schema", schema, "--since", "6")).isZero();
    assertThat(answers("packed")).containsExactly("P2\tB1\td007\t9");
    assertThat(answers("region")).containsExactly("d007\tnorth");
  }

  @Test
  void linesAndAtomsMayLeaveOutColumnsThatHaveDefaults() throws IOException {
    String schema =
        write(
                "schema.dl",
                ".stream s(w: number = 7, d: symbol owner, t: time clock)\n.static r(a: symbol, b: symbol = \"x\")")
            .toString();
    write("s.facts", "d\t1\n7\td\t1\n8\td\t2\n");
    write("r.facts", "d\n");
    String program =
        """
        .decl early(t: time, b: symbol)
        .output s, early
        early(t, b) :- s(d, t), r(d, b), !{ s(d, u), t < u, u <= t + 1 }.
        """;

    assertThat(eval(write("p.dl", program).toString(), "--schema", schema)).isZero();

    assertThat(answers("s")).containsExactlyInAnyOrder("7\td\t1", "8\td\t2");
    assertThat(answers("early")).containsExactly("2\tx");
  }

  @Test
  void badInputIsPlacedAndLeavesNoOutput() throws IOException {
    write("scan.facts", "P1\td\t1\tr\tout\t5\tann\nP2\td\tnoon\tr\tout\t5\tann\n");
    assertThat(northgate("missing")).isOne();
    assertThat(errors.toString()).contains("scan.facts:2:6: column 3 (at)", "\"noon\"");
    write("scan.facts", "P1\td\t1\tr\n");
    assertThat(northgate("missing")).isOne();
    assertThat(errors.toString()).contains("scan.facts:1:9: column 5 (status) is missing");
    assertThat(directory.resolve("out")).isEmptyDirectory();
  }

  @Test
  void aWitnessLeavesTheAggregatesWithinItsOwnAlone() throws IOException {
    String program =
        """
        .decl p(a: symbol)
        .decl h(a: symbol, b: number)
        .decl fewest(a: symbol, n: number)
        .output fewest
        p("one"). p("two"). h("one", 1). h("two", 1). h("two", 2).
        fewest(a, n) :- n = min c : { p(a), c = count : { h(a, _) } }.
        """;
    assertThat(eval(write("p.dl", program).toString())).isZero();
    assertThat(answers("fewest")).containsExactly("one\t1");
  }

  @Test
  void aBraceThatStartsNoRepetitionIsABadPattern() throws IOException {
    String program =
        """
        .decl out(a: symbol)
        .output out
        out("good") :- match("fo{2}[{]", "foo{").
        out("bad") :- !match("fo{x}", "foo").
        """;
    assertThat(eval(write("p.dl", program).toString())).isZero();
    assertThat(answers("out")).containsExactly("good");
  }

  @Test
  void aRecursionThatIsAskedAboutConstantsDerivesOnlyWhatAnswersThem() throws IOException {
    // In full, `cousins` has more than five thousand million tuples.
    String program =
        """
        .decl parent, cousins(a: number, b: number)
        .decl out(a: symbol)
        .output out
        parent(x, x / 2) :- x = range(2, 131072).
        cousins(1, 1).
        cousins(x, y) :- parent(x, a), cousins(a, b), parent(y, b).
        out("same") :- cousins(65536, 131071).
        out("different") :- !cousins(65535, 65536).
        """;
    assertThat(eval(write("p.dl", program).toString())).isZero();
    assertThat(answers("out")).containsExactlyInAnyOrder("same", "different");
  }

  @Test
  void ticksNeedAnEnd() throws IOException {
    write("region.facts", "d0\tnorth\n");
    assertThat(northgate("no_deliveries")).isOne();
    assertThat(errors.toString()).contains("--through");
    assertThat(northgate("no_deliveries", "--through", "7200000")).isZero();
    assertThat(answers("no_deliveries")).containsExactlyInAnyOrder("north\t0", "north\t3600000");
  }

  @Test
  void filesHaveSoufflesFormats() throws IOException {
    Path program =
        write(
            "p.dl",
            """
            .decl a(x: float, u: unsigned)
            .input a(filename="a.txt", delimiter=", ", headers=true)
            .output a
            .decl some()
            .output some
            some() :- a(_, _).
            """);
    assertThat(eval(program.toString())).isOne();
    assertThat(errors.toString()).contains("a.txt: no such file");
    write("a.txt", "x, u\n0.1, 0xff\n1e22, 18446744073709551615\n-0.0, 0\n0, 0\n");
    assertThat(eval(program.toString())).isZero();
    assertThat(answers("a"))
        .containsExactlyInAnyOrder(
            "0.10000000000000001\t255", "1e+22\t18446744073709551615", "0\t0");
    assertThat(answers("some")).containsExactly("()");
  }

  @Test
  void anInputThatNoOutputUsesNeedsNoFileAndTheOthersAreReadLiterally() throws IOException {
    write("a.facts", "x\n\"b\" \n");
    String program = ".decl a, b, c(x: symbol)\n.input a, b\n.output a\nc(x) :- b(x).";
    assertThat(eval(write("p.dl", program).toString())).isZero();
    assertThat(answers("a")).containsExactlyInAnyOrder("x", "\"b\" ");
  }

  @Test
  void aRuleThatAddsWholeHoursToAnInputSaysNothingOfTheRowsOfItsFile() throws IOException {
    write("event.facts", "2000000\n4000000\n");
    write("window.facts", "1800000\n");
    write("more.txt", "9000000\n");
    String program =
        """
        .decl event, window, empty(at: time)
        .decl total(start: time, events: number)
        .input event, window
        .input window(filename="more.txt")
        .output window, total, empty
        window(w) :- event(t), w = bucket(t, 1h).
        total(w, n) :- window(w), n = count : { event(t), w <= t, t < w + 1h }.
        empty(w) :- window(w), !{ event(t), w <= t, t < w + 1h }.
        """;
    assertThat(eval(write("p.dl", program).toString())).isZero();
    assertThat(answers("total"))
        .containsExactlyInAnyOrder("0\t1", "1800000\t2", "3600000\t1", "9000000\t0");
    assertThat(answers("empty")).containsExactly("9000000");
    assertThat(answers("window")).containsExactlyInAnyOrder("0", "1800000", "3600000", "9000000");
  }

  private int northgate(String program, String... options) {
    var arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--schema", NORTHGATE.resolve("schema.dl").toString()));
    arguments.add(NORTHGATE.resolve("programs/" + program + ".dl").toString());
    return eval(arguments.toArray(String[]::new));
  }

  private int eval(String... arguments) {
    var all = new ArrayList<>(List.of("-F", directory.toString(), "-D", directory + "/out"));
    all.addAll(List.of(arguments));
    return new CommandLine(new EvalCommand())
        .setErr(new PrintWriter(errors))
        .execute(all.toArray(String[]::new));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private List<String> answers(String relation) throws IOException {
    return Files.readAllLines(directory.resolve("out/" + relation + ".csv"));
  }
}
