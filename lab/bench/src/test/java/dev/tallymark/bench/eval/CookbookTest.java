package dev.tallymark.bench.eval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.bench.eval.Cookbook.Recipe;
import dev.tallymark.engine.files.Evaluation;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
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

  @TempDir static Path facts;
  private static Schema schema;
  private static Connection database;

  static List<Recipe> recipes() throws IOException {
    List<Recipe> recipes = Cookbook.recipes(HOME);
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
      for (var table : Cookbook.traffic(1500, 330, 0).entrySet()) {
        List<String> lines =
            table.getValue().stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("\t")))
                .toList();
        Path file = Files.write(facts.resolve(table.getKey() + ".facts"), lines);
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
}
