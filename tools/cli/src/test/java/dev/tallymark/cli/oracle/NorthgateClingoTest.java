package dev.tallymark.cli.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** On generated traffic, {@code eval}, the naive evaluator and clingo give the same answers. */
class NorthgateClingoTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));
  private static final Path NORTHGATE = HOME.resolve("examples/northgate");
  private static final Path ENCODINGS = HOME.resolve("tools/cli/src/test/resources/clingo");
  private static final long END = Duration.ofDays(4).toMillis() - 1;

  /** One millisecond short of a day's end, and so of an hour's. */
  private static final long MIDWAY = Duration.ofDays(3).toMillis() - 2;

  private static final List<dev.tallymark.oracle.Fact> FACTS = new ArrayList<>();
  private static final Map<String, List<List<Object>>> STATICS = new LinkedHashMap<>();

  @TempDir static Path data;

  @BeforeAll
  static void generateTraffic() throws IOException {
    var traffic = new Traffic(Profile.of(Long.getLong("tallymark.seed", 1), 12, 500));
    var atoms = new ArrayList<String>();
    try (var files = new TrafficFiles(data, traffic.geography())) {
      while (traffic.peek().time() <= END) {
        for (Fact fact : traffic.next().facts()) {
          files.add(fact);
          atoms.add(Clingo.atom(fact.stream(), fact.values()));
          FACTS.add(
              new dev.tallymark.oracle.Fact(fact.stream(), fact.depot(), fact.at(), fact.values()));
        }
      }
    }
    for (var relation : traffic.geography().statics().entrySet()) {
      STATICS.put(
          relation.getKey(), relation.getValue().stream().map(List::<Object>copyOf).toList());
      relation.getValue().forEach(row -> atoms.add(Clingo.atom(relation.getKey(), row)));
    }
    Files.write(data.resolve("facts.lp"), atoms);
  }

  static List<String> programs() throws IOException {
    try (Stream<Path> files = Files.list(NORTHGATE.resolve("programs"))) {
      Stream<String> names = files.map(file -> file.getFileName().toString().replace(".dl", ""));
      return Stream.concat(names.sorted(), Stream.of("benchmark/missing_unless_contained"))
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("programs")
  void theWholeModel(String name, @TempDir Path results) throws Exception {
    List<String> expected = clingo(name, Integer.MAX_VALUE, END);
    String program = Files.readString(program(name));
    String[] options =
        program.contains("tick(") ? new String[] {"--through", "" + END} : new String[0];
    assertThat(eval(name, results, options)).isEqualTo(expected);

    var oracle = new Oracle(Files.readString(NORTHGATE.resolve("schema.dl")), STATICS, program, 0);
    Stream<String> naive =
        oracle.model(FACTS, END).values().stream()
            .flatMap(Set::stream)
            .map(row -> row.stream().map(Object::toString).collect(Collectors.joining("\t")));
    assertThat(naive.sorted().toList()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("programs")
  void whatIsFinalAtAnEarlierClose(String name, @TempDir Path results) throws Exception {
    assertThat(eval(name, results, "--through", "" + MIDWAY))
        .isEqualTo(clingo(name, MIDWAY, MIDWAY));
  }

  private static List<String> clingo(String name, long through, long horizon) throws Exception {
    var files =
        List.of(
            data.resolve("facts.lp"),
            ENCODINGS.resolve("common.lp"),
            ENCODINGS.resolve(name + ".lp"));
    List<String> rows = Clingo.rows(files, through, horizon);
    assertThat(rows).as("the traffic gives %s answers", name).isNotEmpty();
    return rows;
  }

  private static List<String> eval(String name, Path results, String... options)
      throws IOException {
    var schema = Stream.of("--schema", NORTHGATE.resolve("schema.dl").toString());
    String[] all = Stream.concat(schema, Stream.of(options)).toArray(String[]::new);
    EvalRun run = EvalRun.of(program(name), data, results, all);
    assertThat(run.exitCode()).as(run.err()).isZero();
    try (Stream<Path> outputs = Files.list(results)) {
      List<Path> files = outputs.toList();
      assertThat(files).hasSize(1);
      return Files.readAllLines(files.getFirst()).stream().sorted().toList();
    }
  }

  private static Path program(String name) {
    return NORTHGATE.resolve((name.contains("/") ? "" : "programs/") + name + ".dl");
  }
}
