package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Tests the tests: each bug of {@code mutants.txt} must be caught by the checks that it names.
 *
 * <p>{@code -Dmutants.only=REGEX} picks some by name. {@code -Dmutants.survey=true} also runs the
 * simulator on those that do not name it, and prints what each check found.
 */
class MutantsTest {
  private static final String ONLY = System.getProperty("mutants.only", "");
  // Shows which mutants the simulator alone catches: 30 of 37 in the first survey. It is off
  // because it runs up to 400 seeds on every mutant. Turn it on after changing what the simulator
  // draws or checks. See journal/seeded-bugs-test-the-tests.md.
  private static final boolean SURVEY = Boolean.getBoolean("mutants.survey");
  private static final int SEEDS = 400;
  private static final int CONTROL_SEEDS = 10;
  private static final ExecutorService POOL =
      Executors.newFixedThreadPool(
          Integer.getInteger(
              "mutants.threads", Math.min(4, Runtime.getRuntime().availableProcessors())),
          Thread.ofPlatform().daemon().factory());

  @AfterAll
  static void stop() {
    POOL.shutdownNow();
  }

  @TestFactory
  List<DynamicTest> everyMutantIsCaught() throws IOException {
    var tests = new ArrayList<DynamicTest>();
    for (Mutant mutant : chosen()) {
      Future<List<String>> missed = POOL.submit(() -> checksThatMiss(mutant));
      tests.add(
          dynamicTest(
              mutant.name(),
              () -> {
                assertThat(mutant.checks()).isNotEmpty();
                assertThat(assertDoesNotThrow(() -> missed.get(), mutant.name()))
                    .as("the checks that miss: " + mutant.name())
                    .isEmpty();
              }));
    }
    return tests;
  }

  /** Or else it might be the compiling and loading that the checks object to. */
  @Test
  void withEditsThatChangeNothingEveryCheckPasses() throws Exception {
    List<Mutant> mutants = chosen();
    List<Mutant.Edit> edits =
        mutants.stream()
            .flatMap(mutant -> mutant.edits().stream())
            .map(edit -> new Mutant.Edit(edit.file(), edit.before(), edit.before()))
            .toList();
    List<String> checks =
        mutants.stream().flatMap(mutant -> mutant.checks().stream()).distinct().toList();
    var system = new MutatedSystem(edits, checks);
    var runs = new LinkedHashMap<String, Future<Optional<String>>>();
    checks.forEach(check -> runs.put(check, POOL.submit(() -> run(system, check, CONTROL_SEEDS))));
    for (var run : runs.entrySet()) {
      assertThat(run.getValue().get()).as(run.getKey()).isEmpty();
    }
  }

  private static List<Mutant> chosen() throws IOException {
    return Mutant.read("mutants.txt").stream()
        .filter(mutant -> mutant.name().matches(".*(" + ONLY + ").*"))
        .toList();
  }

  private static List<String> checksThatMiss(Mutant mutant) throws Exception {
    var checks = new LinkedHashSet<>(mutant.checks());
    if (SURVEY) {
      checks.add(Mutant.SEEDS);
    }
    var system = new MutatedSystem(mutant.edits(), List.copyOf(checks));
    var missed = new ArrayList<String>();
    for (String check : checks) {
      Optional<String> found = run(system, check, SEEDS);
      if (found.isEmpty() && mutant.checks().contains(check)) {
        missed.add(check);
        System.err.println("survived: " + mutant.name() + " | " + check);
      }
      if (SURVEY) {
        System.out.println(
            "%s | %s | %.140s"
                .formatted(mutant.name(), check, found.orElse("MISSED").replaceAll("\\s+", " ")));
      }
    }
    return missed;
  }

  private static Optional<String> run(MutatedSystem system, String check, int seeds)
      throws ReflectiveOperationException {
    if (check.startsWith(Mutant.LATER_DRILLS)) {
      return system.simulate(
          Drills.FIRST_LATER_SEED,
          Math.min(seeds, DrillsTest.LATER_SEEDS),
          check.substring(Mutant.LATER_DRILLS.length()).strip());
    }
    if (check.startsWith(Mutant.DRILLS)) {
      return system.simulate(
          Drills.FIRST_SEED,
          Math.min(seeds, DrillsTest.SEEDS),
          check.substring(Mutant.DRILLS.length()).strip());
    }
    return check.startsWith(Mutant.SEEDS)
        ? system.simulate(0, seeds, check.substring(Mutant.SEEDS.length()).strip())
        : system.test(check);
  }
}
