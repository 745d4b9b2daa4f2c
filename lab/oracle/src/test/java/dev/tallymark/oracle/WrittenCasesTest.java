package dev.tallymark.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.files.Evaluation;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Programs written from the language reference alone, with answers and needs worked out by a model.
 * Each must come out at its need and not a millisecond before, on files and on two shards.
 */
class WrittenCasesTest {
  private static final Path HOME =
      Path.of(System.getProperty("tallymark.home"), "lab/oracle/src/test/resources/language");
  private static final List<String> DEPOTS = List.of("d000", "d001", "d002");

  static List<WrittenCase> cases() throws IOException {
    var cases = new ArrayList<WrittenCase>();
    try (Stream<Path> files = Files.list(HOME)) {
      for (Path file : files.filter(f -> f.toString().endsWith(".cases")).sorted().toList()) {
        cases.addAll(WrittenCase.read(file));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("cases")
  void doesWhatTheReferenceSays(WrittenCase written, @TempDir Path answers) throws IOException {
    String schemaText = Files.readString(HOME.resolve("schema.dl"));
    Schema schema = Language.schema(new Source("schema.dl", schemaText)).orElseThrow();
    var source = new Source("program.dl", written.program());
    Result<Explanation> explained = Compiler.explain(schema, source);
    Result<Evaluation> compiled = Evaluation.compile(schema, source);
    String said = Diagnostics.render(explained.diagnostics());
    boolean refused = written.says("refused").isPresent();
    assertThat(explained.value().isEmpty()).as("%s: refused\n%s", written, said).isEqualTo(refused);
    assertThat(compiled.value().isEmpty()).as("%s: refused by eval", written).isEqualTo(refused);
    written
        .says("refused")
        .or(() -> written.says("warns"))
        .ifPresent(words -> assertThat(said).as(written.title()).contains(words));
    if (refused) {
      return;
    }
    assertThat(requireNonNull(explained.orElseThrow().outputs().get("out")).coordination())
        .as(written.title())
        .isEqualTo(written.coordination());
    for (long close : written.tellingCloses()) {
      compiled
          .orElseThrow()
          .run(HOME, answers, written.since(), close, OutputStream.nullOutputStream());
      assertThat(Files.readString(answers.resolve("out.csv")).replace('\t', ' ').lines())
          .as("%s: on files through %d", written, close)
          .containsExactlyInAnyOrderElementsOf(written.finalAt(close));
    }
    checkOnShards(written, schemaText, schema);
  }

  private static void checkOnShards(WrittenCase written, String schemaText, Schema schema)
      throws IOException {
    var statics = new LinkedHashMap<String, List<List<Object>>>();
    for (Relation relation : schema.statics()) {
      statics.put(relation.name(), rows(relation));
    }
    var subject =
        new Case(schemaText, statics, DEPOTS, written.program(), written.since(), List.of());
    Plan plan = Judge.compile(subject, new Layout.Fleet(2)).orElseThrow();
    var out = new TreeSet<String>();
    var fleet =
        new Fleet(
            subject,
            plan,
            2,
            new SplittableRandom(written.program().hashCode()),
            answer -> {
              if (answer.row().relation().equals("out")) {
                out.add(text(answer.row().values()));
              }
            });
    fleet.announce();
    for (Relation stream : schema.streams()) {
      for (List<Object> row : rows(stream)) {
        String depot = (String) row.get(stream.indexOf(Column.Role.OWNER));
        long clock = (Long) row.get(stream.indexOf(Column.Role.CLOCK));
        fleet.take(new Fact(stream.name(), depot, clock, row));
      }
    }
    for (long close : written.tellingCloses()) {
      for (Relation stream : schema.streams()) {
        DEPOTS.forEach(depot -> fleet.take(new Event.Close(stream.name(), depot, close)));
      }
      fleet.settle();
      assertThat(out)
          .as("%s: on shards through %d", written, close)
          .isEqualTo(written.finalAt(close));
    }
  }

  private static List<List<Object>> rows(Relation relation) throws IOException {
    Path file = HOME.resolve(relation.name() + ".facts");
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream().map(line -> row(relation, line.split("\t", -1))).toList();
  }

  private static List<Object> row(Relation relation, String[] fields) {
    return IntStream.range(0, fields.length)
        .<Object>mapToObj(
            i ->
                switch (relation.columns().get(i).type()) {
                  case SYMBOL -> fields[i];
                  case FLOAT -> Double.valueOf(fields[i]);
                  default -> Long.valueOf(fields[i]);
                })
        .toList();
  }

  private static String text(List<Object> values) {
    return values.isEmpty()
        ? "()"
        : values.stream()
            .map(value -> value.toString().replaceAll("\\.0$", ""))
            .collect(Collectors.joining(" "));
  }
}
