package dev.tallymark.tally.replace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.TableProbe;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No everyday edit of an example or a recipe is refused, and nor is a new table that it reads. */
class OrdinaryChangesTest {
  private static final Path ROOT = Path.of("../..");
  private static final long AT = Instant.parse("2027-03-27T15:20:00Z").toEpochMilli();
  private static final Pattern RECIPE = Pattern.compile("(?s)```datalog\n(.*?)```");

  private static final List<UnaryOperator<String>> EDITS =
      List.of(
          text -> text + "// edited",
          text ->
              text.replace("\"delivered\"", "\"handed over\"").replace("\"arrive\"", "\"unload\""),
          text -> text.replaceAll("\\+ (24h|2d|6h)", "+ 5h"),
          text -> text.contains(".late") ? text.replace(" 6h", " 2h") : ".late scan 2h\n" + text);

  static Stream<Arguments> programs() throws IOException {
    var all = new ArrayList<Arguments>();
    RECIPE
        .matcher(read("docs/cookbook.md"))
        .results()
        .forEach(one -> all.add(Arguments.of("cookbook", one.group(1))));
    all.add(Arguments.of("carrier", read("examples/carrier/lost.dl")));
    try (Stream<Path> files = Files.list(ROOT.resolve("examples/northgate/programs"))) {
      for (Path file : files.sorted().toList()) {
        all.add(Arguments.of("northgate", Files.readString(file)));
      }
    }
    return all.stream();
  }

  @ParameterizedTest(name = "{index} of {0}")
  @MethodSource("programs")
  void eachChangeIsPlannedRowByRow(String example, String text) throws IOException {
    Schema schema =
        Language.schema(new Source("schema", read("examples/" + example + "/schema.dl")))
            .orElseThrow();
    var daily = new TreeMap<String, String>();
    schema.statics().forEach(one -> daily.put(one.name(), RunScope.tableName(one.name(), 1)));
    plan(schema, text, text, daily);
    for (UnaryOperator<String> edit : EDITS) {
      plan(schema, text, edit.apply(text), new TreeMap<>());
      plan(schema, edit.apply(text), text, new TreeMap<>());
    }
  }

  @Test
  void norIsADeadlineWithADivision() {
    String scan =
        ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol, due: time)";
    String text =
        """
        .decl slow(parcel: symbol, by: time) .output slow
        slow(p, x) :- scan{parcel: p, status: "pickup", at: t, due: y}, x = t + (y - t) / 2,
            !{ scan{parcel: p, status: "depart", at: u}, u <= x }.
        """;
    plan(
        Language.schema(new Source("schema", scan)).orElseThrow(),
        text,
        text.replace("depart", "load"),
        new TreeMap<>());
  }

  private static void plan(
      Schema schema, String old, String next, SortedMap<String, String> tables) {
    var run =
        new StartPoint(AT, OptionalLong.empty(), new RunScope(Time.FOR_EVER, tables, List.of()));
    var stopped =
        new VersionRules.Stopped(new VersionRules(check(schema, old), new TreeMap<>()), AT);
    Result<?> catchUp =
        Changes.catchUp(
            check(schema, next),
            run,
            List.of(stopped),
            Time.NEVER,
            tablesOf(schema),
            new Layout.Fleet(2));
    assertThat(catchUp.value()).as("%s%nto%n%s", old, next).isPresent();
    assertThat(catchUp.diagnostics())
        .as("%s%nto%n%s", old, next)
        .map(Diagnostic::code)
        .doesNotContain("wide-catch-up");
  }

  /** The new tables drop the rows of the oldest day, and add those of another. */
  private static TableProbe tablesOf(Schema schema) {
    return new TableProbe(
        name ->
            Optional.of(
                IntStream.range(-3, 4)
                    .map(day -> name.contains("@") ? day + 1 : day)
                    .mapToObj(
                        day ->
                            Values.encode(
                                schema
                                    .find(RunScope.relationOf(name))
                                    .orElseThrow()
                                    .columns()
                                    .stream()
                                    .map(column -> valueOn(day, column))
                                    .toList()))
                    .toList()));
  }

  private static Object valueOn(int day, Column column) {
    return switch (column.type()) {
      case SYMBOL -> "d00" + Math.floorMod(day, 2);
      case TIME -> AT + day * 86_400_000L;
      default -> 10L + day;
    };
  }

  private static Program check(Schema schema, String text) {
    return Language.check(schema, new Source("p", text)).orElseThrow();
  }

  private static String read(String file) throws IOException {
    return Files.readString(ROOT.resolve(file));
  }
}
