package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Tests the tests: each bug of {@code mutants.txt} must be caught by the checks that it names.
 *
 * <p>It runs those that have changed since {@code caught.txt} was written, as far as {@link
 * #MOST_RUNS} go. {@code -Dmutants.only=REGEX} picks by name instead, and {@code
 * -Dmutants.record=true} brings that file up to date. {@code -Dmutants.survey=true} also runs the
 * simulator on those that do not name it, and prints what each check found.
 */
@Tag("mutants")
class MutantsTest {
  private static final String ONLY = System.getProperty("mutants.only", "");
  // Shows which mutants the simulator alone catches: 30 of 37 in the first survey. It is off
  // because it runs up to 400 seeds on every mutant. Turn it on after changing what the simulator
  // draws or checks. See journal/seeded-bugs-test-the-tests.md.
  private static final boolean SURVEY = Boolean.getBoolean("mutants.survey");
  // Spares later runs the mutants that this one catches. It is off because it writes a source file;
  // bin/long-checks turns it on. See journal/a-merge-runs-changed-mutants-and-grouped-squeezes.md.
  private static final boolean RECORD = Boolean.getBoolean("mutants.record");

  /** Of a test or a seed. It is no time, so that every machine chooses the same mutants. */
  private static final int MOST_RUNS = Integer.getInteger("mutants.runs", 200);

  private static final int CONTROL_SEEDS = 10;
  private static final Path CAUGHT = Mutant.RESOURCES.resolve("caught.txt");
  private static final ExecutorService POOL = TestThreads.pool();

  /** The checks that missed a mutant, and the seeds that caught it. */
  private record Outcome(List<String> missed, List<Long> seeds) {}

  @AfterAll
  static void stop() {
    POOL.shutdownNow();
  }

  @TestFactory
  List<DynamicTest> everyMutantQuotesTheSourcesAndNamesChecksThatExist() throws IOException {
    List<Mutant> mutants = Mutant.read("mutants.txt");
    assertThat(mutants).extracting(Mutant::name).doesNotHaveDuplicates();
    var system = new MutatedSystem(List.of(), checksOf(mutants));
    var tests = new ArrayList<DynamicTest>();
    for (Mutant mutant : named(mutants)) {
      tests.add(
          dynamicTest(
              mutant.name(),
              () -> {
                assertThat(Mutant.sourcesAfter(mutant.edits())).as(mutant.name()).isNotEmpty();
                assertThat(mutant.checks()).as(mutant.name()).isNotEmpty();
                for (String check : mutant.checks()) {
                  if (SeedSearch.of(check).isEmpty()) {
                    assertDoesNotThrow(() -> system.testNamed(check), mutant.name());
                  }
                }
              }));
    }
    return tests;
  }

  @TestFactory
  List<DynamicTest> everyMutantIsCaught() throws IOException {
    List<Mutant> mutants = Mutant.read("mutants.txt");
    var caught = new CaughtMutants(Files.readString(CAUGHT));
    List<Mutant> chosen = ONLY.isEmpty() ? due(mutants, caught) : named(mutants);
    Map<String, Future<Optional<String>>> controls = startControls(chosen);
    var tests = new ArrayList<DynamicTest>();
    for (Mutant mutant : chosen) {
      List<Long> likely = caught.seedsOf(mutant);
      Future<Outcome> running = POOL.submit(() -> run(mutant, likely));
      tests.add(
          dynamicTest(
              mutant.name(),
              () -> {
                caught.missed(mutant);
                Outcome outcome = assertDoesNotThrow(() -> running.get(), mutant.name());
                assertThat(outcome.missed).as("the checks that miss: " + mutant.name()).isEmpty();
                for (String check : mutant.checks()) {
                  assertThat(requireNonNull(controls.get(controlOf(check))).get())
                      .as("with edits that change nothing: " + check)
                      .isEmpty();
                }
                caught.caught(mutant, outcome.seeds);
              }));
    }
    if (RECORD) {
      tests.add(
          dynamicTest("the record", () -> Files.writeString(CAUGHT, caught.written(mutants))));
    }
    return tests;
  }

  private static List<Mutant> named(List<Mutant> mutants) {
    return mutants.stream().filter(mutant -> mutant.name().matches(".*(" + ONLY + ").*")).toList();
  }

  private static List<Mutant> due(List<Mutant> mutants, CaughtMutants caught) throws IOException {
    List<Mutant> due = caught.due(mutants);
    List<Mutant> chosen = caught.within(MOST_RUNS, due);
    System.out.printf(
        "Mutants: %d of %d have changed since they were last caught. %d run now, and %d are left to bin/long-checks.%n",
        due.size(), mutants.size(), chosen.size(), due.size() - chosen.size());
    return chosen;
  }

  private static List<String> checksOf(List<Mutant> mutants) {
    return mutants.stream().flatMap(mutant -> mutant.checks().stream()).distinct().toList();
  }

  /**
   * With edits that change nothing every check must pass. Or else it might be the compiling and
   * loading that the checks object to.
   */
  private static Map<String, Future<Optional<String>>> startControls(List<Mutant> mutants) {
    List<Mutant.Edit> edits =
        mutants.stream()
            .flatMap(mutant -> mutant.edits().stream())
            .map(edit -> new Mutant.Edit(edit.file(), edit.before(), edit.before()))
            .toList();
    var controls = new HashMap<String, Future<Optional<String>>>();
    List<String> checks = checksOf(mutants);
    if (!checks.isEmpty()) {
      Future<MutatedSystem> system = POOL.submit(() -> new MutatedSystem(edits, checks));
      for (String check : checks) {
        controls.computeIfAbsent(
            controlOf(check), same -> POOL.submit(() -> control(system.get(), same)));
      }
    }
    return controls;
  }

  /** Seeds that break no promise at all serve every search among them. */
  private static String controlOf(String check) {
    return SeedSearch.of(check).map(SeedSearch::kind).orElse(check);
  }

  private static Optional<String> control(MutatedSystem system, String check) throws Exception {
    return SeedSearch.of(check).orElse(null) instanceof SeedSearch search
        ? search.ofTheFirst(CONTROL_SEEDS).run(system, List.of(), POOL).map(String::valueOf)
        : system.test(check);
  }

  private static Outcome run(Mutant mutant, List<Long> likely) throws Exception {
    var checks = new LinkedHashSet<>(mutant.checks());
    if (SURVEY) {
      checks.add(SeedSearch.PLAIN);
    }
    var system = new MutatedSystem(mutant.edits(), List.copyOf(checks));
    var outcome = new Outcome(new ArrayList<>(), new ArrayList<>());
    for (String check : checks) {
      Optional<String> found;
      if (SeedSearch.of(check).orElse(null) instanceof SeedSearch search) {
        Optional<SeedSearch.Find> find = search.run(system, likely, POOL);
        find.map(SeedSearch.Find::seed).ifPresent(outcome.seeds::add);
        found = find.map(String::valueOf);
      } else {
        found = system.test(check);
      }
      if (found.isEmpty() && mutant.checks().contains(check)) {
        outcome.missed.add(check);
        System.err.println("survived: " + mutant.name() + " | " + check);
      }
      if (SURVEY) {
        System.out.println(
            "%s | %s | %.140s"
                .formatted(mutant.name(), check, found.orElse("MISSED").replaceAll("\\s+", " ")));
      }
    }
    return outcome;
  }
}
