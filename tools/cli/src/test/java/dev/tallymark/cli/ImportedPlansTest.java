package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.language.link.ModuleText;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedPlansTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cut_off",
        "late_per_route",
        "missing",
        "missing_unless_contained",
        "moved_while_held",
        "no_deliveries",
        "not_received",
        "page_once",
        "reached",
        "route_in_trouble",
        "worst_depot"
      })
  void importedRulesHaveThePlanOfPastedOnes(String example) throws IOException {
    Schema schema =
        Language.schema(new Source("schema", Files.readString(Cluster.SCHEMA))).orElseThrow();
    String text = Cluster.program(example);
    String rules = text.replaceAll("(?m)^\\.output .*", "");
    Relation read = Language.outputs(schema, new Source("p", text)).getFirst();
    String reader =
        "\n.decl result(%s) .output result result(%2$s) :- lib.%3$s(%2$s).\n"
            .formatted(
                read.columns().stream()
                    .map(
                        column ->
                            column.name() + ": " + column.type().name().toLowerCase(Locale.ROOT))
                    .collect(Collectors.joining(", ")),
                String.join(", ", read.columnNames()),
                read.name());
    var module = new Linker.Found(1, ModuleText.parse(new Source("lib", rules)).orElseThrow());
    Source imported =
        Linker.link(new Source("p", ".import lib" + reader), _ -> Optional.of(module));

    assertThat(planOf(schema, imported).replace("lib.", ""))
        .isEqualTo(planOf(schema, new Source("p", reader.replace("lib.", "") + rules)));
  }

  private static String planOf(Schema schema, Source source) {
    return Compiler.compile(schema, source, Compiler.SEVERAL_SHARDS)
        .orElseThrow()
        .stages()
        .toString()
        .replaceAll("p@\\d+", "");
  }
}
