package dev.tallymark.cli;

import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.explain.ExplanationText;
import dev.tallymark.cli.remote.FleetEstimate;
import dev.tallymark.cli.source.ModuleFiles;
import dev.tallymark.cli.source.Sources;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark explain}: the analysis of one program. */
@Command(
    name = "explain",
    description =
        "Shows what a program waits for and why, what leaves the depots, and what is kept.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ExplainCommand implements Callable<Integer> {
  @Option(names = "--schema", paramLabel = "FILE", description = "The fleet's schema.")
  private @Nullable Path schema;

  @Option(names = "--json", description = "Prints JSON, for other programs.")
  private boolean json;

  @Parameters(paramLabel = "PROGRAM", description = "The rules, as a .dl file.")
  private Path program;

  @Mixin private ModuleFiles modules = new ModuleFiles();

  @Mixin private FleetEstimate estimate;

  @Spec private CommandSpec spec;

  record Refusal(List<Finding> diagnostics) {}

  record Finding(
      String severity,
      String code,
      String message,
      String file,
      int line,
      int column,
      List<String> notes,
      @Nullable String help) {

    static Finding of(Diagnostic diagnostic) {
      Span span = diagnostic.labels().getFirst().span();
      return new Finding(
          diagnostic.severity().name().toLowerCase(Locale.ROOT),
          diagnostic.code(),
          diagnostic.message(),
          Diagnostics.module(span).map(name -> name + ".dl").orElse(span.source().name()),
          Diagnostics.line(span),
          Diagnostics.column(span),
          diagnostic.notes(),
          diagnostic.help().orElse(null));
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    Result<Schema> fleet =
        schema == null
            ? Result.of(Schema.EMPTY, List.of())
            : Sources.read(schema).then(Language::schema);
    Result<Explanation> result =
        fleet.then(
            checked ->
                Sources.read(program)
                    .then(source -> modules.link(program, source))
                    .then(source -> Sources.explain(checked, source)));
    PrintWriter out = spec.commandLine().getOut();
    PrintWriter err = spec.commandLine().getErr();
    err.print(Diagnostics.render(result.diagnostics()));
    Optional<JsonNode> cost = Optional.empty();
    if (estimate.isWanted() && result.value().isPresent()) {
      try {
        cost = Optional.of(estimate.fetch(Sources.read(program).orElseThrow().text()));
      } catch (IOException e) {
        err.println("error: there is no estimate: " + e.getMessage());
      }
    }
    if (json) {
      Object document =
          result.value().isPresent()
              ? withEstimate(result.value().get(), cost)
              : new Refusal(result.diagnostics().stream().map(Finding::of).toList());
      out.println(
          JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(document));
    } else {
      result.value().map(ExplanationText::render).ifPresent(out::print);
      cost.ifPresent(found -> out.println("\n" + String.join("\n", FleetEstimate.describe(found))));
    }
    err.flush();
    out.flush();
    boolean fits =
        !estimate.isWanted() || cost.filter(it -> it.path("fits").asBoolean()).isPresent();
    return result.value().isPresent() && fits ? 0 : 1;
  }

  private static JsonNode withEstimate(Explanation explanation, Optional<JsonNode> cost) {
    ObjectNode document = JsonMapper.shared().valueToTree(explanation);
    cost.ifPresent(found -> document.set("estimate", found));
    return document;
  }
}
