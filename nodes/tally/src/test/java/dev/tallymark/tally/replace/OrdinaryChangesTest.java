package dev.tallymark.tally.replace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.lookback.ClockBounds;
import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.Sequel;
import dev.tallymark.analyzer.lookback.TableChange;
import dev.tallymark.analyzer.lookback.TableRanges;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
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
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
  void nothingIsInDoubt(String example, String text) throws IOException {
    Schema schema =
        Language.schema(new Source("schema", read("examples/" + example + "/schema.dl")))
            .orElseThrow();
    Set<String> all = schema.statics().stream().map(Relation::name).collect(Collectors.toSet());
    divide(
        schema,
        text,
        text,
        new TableChange(
            all, tablesOn(0, schema), tablesOn(1, schema), new Sequel(text, List.of())));
    var same =
        new TableChange(
            Set.of(), tablesOn(0, schema), tablesOn(0, schema), new Sequel(text, List.of()));
    for (UnaryOperator<String> edit : EDITS) {
      divide(schema, text, edit.apply(text), same);
      divide(schema, edit.apply(text), text, same);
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
    divide(
        Language.schema(new Source("schema", scan)).orElseThrow(),
        text,
        text.replace("depart", "load"),
        TableChange.none(text));
  }

  private static void divide(Schema schema, String old, String next, TableChange tables) {
    var doubts = new ArrayList<String>();
    var _ =
        Division.between(
            bounds(schema, old),
            Division.NONE,
            bounds(schema, next),
            new TableChange(
                tables.changed(), tables.before(), tables.after(), new Sequel(next, List.of())),
            AT,
            Time.NEVER,
            doubts::add);
    assertThat(doubts).as("%s%nto%n%s", old, next).isEmpty();
  }

  /** Each day's tables drop the rows of the oldest day, and add those of another. */
  private static TableChange.Probe tablesOn(int today, Schema schema) {
    return new TableProbe(
        name ->
            Optional.of(
                IntStream.range(today - 3, today + 4)
                    .mapToObj(
                        day ->
                            Values.encode(
                                schema.find(name).orElseThrow().columns().stream()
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

  private static ClockBounds bounds(Schema schema, String text) {
    return new ClockBounds(
        Language.check(schema, new Source("p", text)).then(Analyzer::analyze).orElseThrow(),
        TableRanges.UNKNOWN);
  }

  private static String read(String file) throws IOException {
    return Files.readString(ROOT.resolve(file));
  }
}
