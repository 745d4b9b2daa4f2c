package dev.tallymark.cli.oracle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs Soufflé's {@code tests/evaluation} through {@code eval}; see {@code bin/souffle-suite}. A
 * case is skipped only if the compiler names a feature that docs/language.md leaves out. Any other
 * refusal is a failure.
 */
// Checks the engine against Soufflé's own cases: of 154, 112 passed and 42 were skipped. It is off
// because it needs Soufflé's sources. Turn it on with bin/souffle-suite after a change to the
// language. See journal/judging-the-engine-with-random-programs.md.
@EnabledIfSystemProperty(named = "souffle", matches = ".+")
class SouffleSuiteTest {
  private static final Set<String> LEFT_OUT = Set.of("not-supported", "order-dependent");
  private static final Pattern LISTED =
      Pattern.compile("(?m)^\\s*(?:souffle_)?positive_\\w*test\\(([\\w-]+)");

  private enum Verdict {
    PASSED,
    SKIPPED,
    FAILED
  }

  private record Outcome(Verdict verdict, String name, String detail) {}

  @Test
  void everyCaseWithinTheLanguagePasses(@TempDir Path scratch) throws IOException {
    Path suite = Path.of(System.getProperty("souffle"), "tests", "evaluation");
    var outcomes = new ArrayList<Outcome>();
    for (var listed = LISTED.matcher(Files.readString(suite.resolve("CMakeLists.txt")));
        listed.find(); ) {
      String name = listed.group(1);
      outcomes.add(run(name, suite.resolve(name), Files.createTempDirectory(scratch, name)));
    }
    outcomes.sort(Comparator.comparing(Outcome::verdict));
    outcomes.forEach(o -> System.out.printf("%-8s%-36s%s%n", o.verdict(), o.name(), o.detail()));
    var totals = new EnumMap<Verdict, Integer>(Verdict.class);
    outcomes.forEach(outcome -> totals.merge(outcome.verdict(), 1, Integer::sum));
    System.out.println(totals);
    assertThat(totals).containsKey(Verdict.PASSED).doesNotContainKey(Verdict.FAILED);
  }

  private static Outcome run(String name, Path directory, Path results) throws IOException {
    Path program = directory.resolve(name + ".dl");
    var source = new Source(name, new String(Files.readAllBytes(program), UTF_8));
    List<String> features =
        Language.check(Schema.EMPTY, source).diagnostics().stream()
            .filter(diagnostic -> LEFT_OUT.contains(diagnostic.code()))
            .map(Diagnostic::message)
            .distinct()
            .toList();
    if (!features.isEmpty()) {
      return new Outcome(Verdict.SKIPPED, name, String.join("; ", features));
    }
    Path facts = directory.resolve("facts");
    EvalRun run = EvalRun.of(program, Files.isDirectory(facts) ? facts : directory, results);
    if (run.exitCode() != 0) {
      String error =
          run.err().lines().filter(line -> line.contains("rror")).findFirst().orElse(run.err());
      return new Outcome(Verdict.FAILED, name, error);
    }
    var expected = tables(directory);
    var actual = tables(results);
    Path printed = directory.resolve(name + ".out");
    expected.put("stdout", sorted(Files.exists(printed) ? Files.readString(printed) : ""));
    actual.put("stdout", sorted(run.out()));
    String differences = differences(expected, actual);
    return new Outcome(differences.isEmpty() ? Verdict.PASSED : Verdict.FAILED, name, differences);
  }

  private static String differences(
      Map<String, List<String>> expected, Map<String, List<String>> actual) {
    var differences = new ArrayList<String>();
    expected.forEach(
        (file, lines) -> {
          List<String> written = actual.get(file);
          if (written == null) {
            differences.add(file + " is missing");
          } else if (!written.equals(lines)) {
            differences.add(
                "%s lacks %s and has %s"
                    .formatted(file, some(lines, written), some(written, lines)));
          }
        });
    actual.keySet().stream()
        .filter(file -> !expected.containsKey(file))
        .forEach(file -> differences.add(file + " is not expected"));
    return String.join("; ", differences);
  }

  private static List<String> some(List<String> lines, List<String> without) {
    Set<String> excluded = Set.copyOf(without);
    return lines.stream().filter(line -> !excluded.contains(line)).limit(3).toList();
  }

  // Read as Latin-1, so that equal text means equal bytes.
  private static Map<String, List<String>> tables(Path directory) throws IOException {
    var tables = new TreeMap<String, List<String>>();
    try (var files = Files.newDirectoryStream(directory, "*.csv")) {
      for (Path file : files) {
        tables.put(file.getFileName().toString(), sorted(Files.readString(file, ISO_8859_1)));
      }
    }
    return tables;
  }

  private static List<String> sorted(String text) {
    return text.lines().sorted().toList();
  }
}
