package dev.tallymark.cli.trial;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.cli.remote.Exit;
import dev.tallymark.cli.remote.Failure;
import dev.tallymark.cli.source.ModuleFiles;
import dev.tallymark.cli.source.Sources;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark test}. */
@Command(
    name = "test",
    description = "Runs your tests of a program: facts and closes in, answers out.",
    footer = {
      "%nA file missing.test, beside missing.dl:",
      "  test an alert waits for every depot",
      "    scan{parcel: \"P1\", depot: \"d1\", at: 1h}",
      "    close at d1 through 25h",
      "    expect not yet missing(\"P1\", \"d1\", 1h)",
      "    close at d2 through 25h",
      "    expect missing(\"P1\", \"d1\", 1h)",
      "%nIt exits with 1 if a test fails, and with 2 if one cannot be run."
    })
public final class TestCommand implements Callable<Integer> {
  private static final String SUFFIX = ".test";
  private static final int DIFFERENCES_SHOWN = 20;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "PATH",
      description = "Files of tests, or directories to find *.test in. Default: here.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description =
          "Default: what the test names, or the nearest schema.dl in or above the program's directory.")
  private @Nullable Path schema;

  @Option(
      names = "--only",
      paramLabel = "TEXT",
      description = "Runs the tests whose names have this text.")
  private String only = "";

  @Mixin private ModuleFiles modules = new ModuleFiles();

  @Option(names = "--json", description = "Prints JSON, for scripts.")
  private boolean json;

  private final ArrayNode results = Json.MAPPER.createArrayNode();
  private int passed;
  private int failed;
  private int mistakes;

  @Override
  public Integer call() {
    for (Path path : paths.isEmpty() ? List.of(Path.of("")) : paths) {
      attempt(path, () -> files(path).forEach(file -> attempt(file, () -> runFile(file))));
    }
    if (passed + failed + mistakes == 0) {
      complain("error: no test was found. `tallymark test --help` shows one.");
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(
          Json.object()
              .put("passed", passed)
              .put("failed", failed)
              .put("errors", mistakes)
              .set("tests", results)
              .toPrettyString());
    } else if (passed + failed > 0) {
      out.println(
          "\n"
              + passed
              + " passed, "
              + failed
              + " failed"
              + (mistakes == 0 ? "." : ", and " + mistakes + " could not be run."));
    }
    out.flush();
    return (mistakes > 0 ? Exit.USAGE : failed > 0 ? Exit.NO : Exit.DONE).code();
  }

  private void attempt(Path file, Runnable work) {
    try {
      work.run();
    } catch (Mistake mistake) {
      complain("error: " + file + ":" + mistake.line + ": " + mistake.getMessage());
    } catch (Failure failure) {
      complain((failure.exit() == Exit.NO ? "" : "error: ") + failure.getMessage());
    }
  }

  private void complain(String message) {
    mistakes++;
    spec.commandLine().getErr().println(message);
  }

  private void runFile(Path file) {
    TestFile tests = TestFile.read(read(file).text());
    Path program =
        file.resolveSibling(
                tests
                    .program()
                    .orElse(String.valueOf(file.getFileName()).replaceFirst("(\\.test)?$", ".dl")))
            .normalize();
    Source source = accepted(modules.link(program, read(program)));
    Path declared =
        Optional.ofNullable(schema)
            .or(() -> tests.schema().map(file::resolveSibling))
            .or(() -> Sources.schemaNear(program))
            .orElseThrow(
                () ->
                    new Mistake(
                        1, "no schema.dl is near. Add a line `schema FILE`, or give --schema"));
    // What a fleet would refuse must not pass here.
    Result<Program> checked =
        Language.schema(read(declared))
            .then(
                known ->
                    Sources.explainForAFleet(known, source)
                        .then(_ -> Language.check(known, source)));
    Program rules = accepted(checked);
    var plans = new HashMap<Long, Plan>();
    LongFunction<Plan> planSince =
        since ->
            plans.computeIfAbsent(since, _ -> Compiler.forGivenFacts(rules, since).orElseThrow());
    say(file.toString());
    for (TestFile.Case test : tests.cases(planSince.apply(Time.NEVER))) {
      if (test.name().contains(only)) {
        attempt(
            file, () -> report(file, test, Judge.judge(planSince.apply(Run.sinceOf(test)), test)));
      }
    }
  }

  private void report(Path file, TestFile.Case test, Optional<Judge.Failure> failure) {
    ObjectNode result =
        results
            .addObject()
            .put("file", file.toString())
            .put("name", test.name())
            .put("passed", failure.isEmpty());
    say((failure.isEmpty() ? "  ok    " : "  FAIL  ") + test.name());
    if (failure.isEmpty()) {
      passed++;
      return;
    }
    failed++;
    result.setAll((ObjectNode) Json.tree(failure.get()));
    List<Judge.Difference> differences = failure.get().differences();
    say("        " + file + ":" + failure.get().line() + ": - expected, + instead");
    int width =
        differences.stream()
            .limit(DIFFERENCES_SHOWN)
            .mapToInt(one -> one.what().length())
            .max()
            .orElse(0);
    differences.stream()
        .limit(DIFFERENCES_SHOWN)
        .forEach(
            one ->
                say(
                    ("        %c %-" + width + "s   %s")
                        .formatted(one.sign(), one.what(), one.why())
                        .stripTrailing()));
    if (differences.size() > DIFFERENCES_SHOWN) {
      say("        and " + (differences.size() - DIFFERENCES_SHOWN) + " more");
    }
  }

  private void say(String line) {
    if (!json) {
      spec.commandLine().getOut().println(line);
    }
  }

  private static List<Path> files(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.walk(path)) {
      return all.filter(file -> file.toString().endsWith(SUFFIX) && Files.isRegularFile(file))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw Failure.ofFile(path, e);
    } catch (UncheckedIOException e) {
      throw Failure.ofFile(path, requireNonNull(e.getCause()));
    }
  }

  private static <T> T accepted(Result<T> result) {
    return result
        .value()
        .orElseThrow(() -> new Failure(Exit.NO, Diagnostics.render(result.diagnostics())));
  }

  private static Source read(Path file) {
    try {
      return new Source(file.toString(), Files.readString(file));
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }
}
