package dev.tallymark.bench.eval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.engine.files.Evaluation;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each question of the cookbook gives the rows that DuckDB gives for its SQL. */
class CookbookTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));
  private static final Pattern RECIPE =
      Pattern.compile("## (.*?)\n.*?```datalog\n(.*?)```\\s*```sql\n(.*?)```", Pattern.DOTALL);
  private static final long HOUR = 3_600_000;

  /** Two weeks from here hold the end of a month, and the night in which clocks go back. */
  private static final long FIRST = Instant.parse("2026-10-20T00:00:00Z").toEpochMilli();

  @TempDir static Path facts;
  private static Schema schema;
  private static Connection database;

  record Recipe(String title, String program, String sql) {
    @Override
    public String toString() {
      return title;
    }
  }

  static List<Recipe> recipes() throws IOException {
    List<Recipe> recipes =
        RECIPE
            .matcher(Files.readString(HOME.resolve("docs/cookbook.md")))
            .results()
            .map(match -> new Recipe(match.group(1), match.group(2), match.group(3)))
            .toList();
    assertThat(recipes).hasSize(20);
    return recipes;
  }

  @BeforeAll
  static void loadFacts() throws IOException, SQLException {
    schema =
        Language.schema(
                new Source(
                    "schema.dl", Files.readString(HOME.resolve("examples/cookbook/schema.dl"))))
            .orElseThrow();
    database = DriverManager.getConnection("jdbc:duckdb:");
    try (var statement = database.createStatement()) {
      statement.execute(
          "CREATE MACRO london(t) AS timezone('Europe/London', timezone('UTC', epoch_ms(t)))");
      for (var table : traffic().entrySet()) {
        Path file = Files.write(facts.resolve(table.getKey() + ".facts"), table.getValue());
        String columns =
            Stream.concat(schema.streams().stream(), schema.statics().stream())
                .filter(relation -> relation.name().equals(table.getKey()))
                .flatMap(relation -> relation.columns().stream())
                .map(
                    column ->
                        "'%s': '%s'"
                            .formatted(
                                column.name(), column.type() == Type.SYMBOL ? "VARCHAR" : "BIGINT"))
                .collect(Collectors.joining(", "));
        statement.execute(
            "CREATE TABLE %s AS FROM read_csv('%s', delim = '\t', header = false, columns = {%s})"
                .formatted(table.getKey(), file, columns));
      }
    }
  }

  @AfterAll
  static void closeDatabase() throws SQLException {
    database.close();
  }

  @ParameterizedTest
  @MethodSource("recipes")
  void givesWhatItsSqlGives(Recipe recipe, @TempDir Path answers) throws IOException, SQLException {
    var source = new Source("program.dl", recipe.program());
    var forAFleet = Compiler.explain(schema, source);
    assertThat(Diagnostics.render(forAFleet.diagnostics())).isEmpty();
    Evaluation.compile(schema, source)
        .orElseThrow()
        .run(facts, answers, 0, Time.FOR_EVER, OutputStream.nullOutputStream());
    var expected = new TreeSet<String>();
    try (var statement = database.createStatement();
        var rows = statement.executeQuery(recipe.sql())) {
      while (rows.next()) {
        var fields = new ArrayList<String>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          fields.add(rows.getString(i));
        }
        expected.add(normalized(fields));
      }
    }
    assertThat(expected).hasSizeGreaterThan(1);
    assertThat(
            Files.readAllLines(answers.resolve("out.csv")).stream()
                .map(line -> normalized(List.of(line.split("\t"))))
                .sorted())
        .containsExactlyElementsOf(expected);
  }

  /** The two write floats differently. A decimal has two digits here, and is compared as text. */
  private static String normalized(List<String> fields) {
    return fields.stream()
        .map(
            field ->
                field.matches("\\d+(\\.\\d|\\.\\d{3,})?")
                    ? Double.valueOf(field).toString()
                    : field)
        .collect(Collectors.joining("\t"));
  }

  private static Map<String, List<String>> traffic() {
    var random = new SplittableRandom(1);
    var tables = new LinkedHashMap<String, List<String>>();
    BiConsumer<String, List<Object>> add =
        (table, row) ->
            tables
                .computeIfAbsent(table, _ -> new ArrayList<>())
                .add(row.stream().map(String::valueOf).collect(Collectors.joining("\t")));
    for (int depot = 0; depot < 6; depot++) {
      add.accept("region", List.of("d" + depot, depot < 2 ? "north" : "south"));
    }
    for (int change = 0; change < 60; change++) {
      add.accept(
          "account",
          List.of(
              "c" + random.nextInt(20),
              "tier" + random.nextInt(3),
              "d0",
              FIRST + random.nextLong(330 * HOUR)));
    }
    for (int parcel = 0; parcel < 1500; parcel++) {
      String id = "P" + parcel;
      String route = (parcel % 3 == 0 ? "city-" : "coast-") + random.nextInt(9);
      String depot = "d" + random.nextInt(6);
      long at = FIRST + random.nextLong(330 * HOUR);
      long due = at + random.nextLong(20 * HOUR);
      add.accept(
          "shipment",
          List.of(
              id,
              "c" + random.nextInt(20),
              BigDecimal.valueOf(random.nextInt(9000), 2),
              depot,
              at));
      for (String status :
          List.of(
              "pickup", "depart", "arrive", "depart", "arrive", "depart", "arrive", "delivered")) {
        depot = status.equals("arrive") ? "d" + random.nextInt(6) : depot;
        add.accept("scan", List.of(id, depot, at, route, status, due));
        if (random.nextInt(20) == 0) {
          add.accept("voided", List.of(id, at, depot, at + random.nextLong(2 * HOUR)));
        }
        at += 1 + random.nextLong(4 * HOUR);
      }
    }
    return tables;
  }
}
