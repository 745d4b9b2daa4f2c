package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Watchdog;
import dev.tallymark.node.fleet.Deployment;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Nodes that died of a program come back without it, and with everything else. */
class VerdictTest {
  private static final String REASON = "one step of it took too long";
  private static final String ROUTES =
      ".decl seen(r: symbol)\n.output seen\nseen(r) :- scan{route: r}.";

  /** It fails the test if a subject that it blames is run. */
  record Blaming(Set<Long> subjects) implements Watchdog {
    @Override
    public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
      assertThat(subjects).as("the subjects that must not run").doesNotContain(subject);
      return step.get();
    }

    @Override
    public Optional<String> verdict(long subject) {
      return Optional.of(REASON).filter(_ -> subjects.contains(subject));
    }
  }

  /** The same, but like a real watchdog it lifts a first verdict when it is asked to reconsider. */
  record Lifting(Blaming verdicts) implements Watchdog {
    static Lifting of(Deployment blamed) {
      return new Lifting(new Blaming(new HashSet<>(Set.of(blamed.mark()))));
    }

    @Override
    public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
      return verdicts.watch(subject, stateBytes, step);
    }

    @Override
    public void reconsider(long subject) {
      verdicts.subjects.remove(subject);
    }

    @Override
    public Optional<String> verdict(long subject) {
      return verdicts.verdict(subject);
    }
  }

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void twinsComeBackWithoutIt() {
    Deployment killer = fleet.deploy("killer", ROUTES);
    restart(List.of(fleet.tally("t0"), fleet.tally("t1")), Set.of(killer.mark()));
    onlyMissingGoesOn(killer);
  }

  @Test
  void aDepotComesBackWithoutIt() {
    Deployment killer = fleet.deploy("killer", ScriptedFleet.QUIET);
    restart(members(), Set.of(killer.mark()));
    onlyMissingGoesOn(killer);
  }

  @Test
  void theReadersOfABlamedExtractEvaluateItAloneAndLoseNothing() {
    Deployment reader = fleet.deploy("reader", ROUTES);
    restart(members(), Set.of(extractOf(reader)));
    fleet.scan("p", "d000", 1, "arrive");
    assertThat(fleet.answers("t0", reader)).containsExactly(List.of("r"));
  }

  private long extractOf(Deployment program) {
    var source = new Source(program.name(), program.source());
    Plan plan = Compiler.compile(ScriptedFleet.SCHEMA, source, new Layout.Fleet(1)).orElseThrow();
    return FindExtracts.in(plan).extracts().getFirst().form().id();
  }

  private List<Machine<?>> members() {
    return ScriptedFleet.site("d000").stream().<Machine<?>>map(fleet::member).toList();
  }

  private void restart(List<Machine<?>> machines, Set<Long> blamed) {
    machines.forEach(Machine::crash);
    machines.forEach(machine -> machine.watchWith(new Blaming(blamed)));
    machines.forEach(Machine::start);
    fleet.settle();
  }

  private void onlyMissingGoesOn(Deployment killer) {
    fleet.scan("p", "d000", 1, "arrive");
    fleet.close(48 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("p", "d000", 1L));
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.answers("t0", killer)).isEmpty();
    assertThat(fleet.tally("t0").node().suspended(killer).orElseThrow()).contains(REASON);
  }
}
