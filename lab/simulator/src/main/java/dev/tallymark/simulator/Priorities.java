package dev.tallymark.simulator;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.RestartOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Draws the programs' lanes, and moves some programs from lane to lane while they run. */
final class Priorities {
  private final Dice dice;
  private final Cluster cluster;
  private final Operator operator;
  private final Shape shape;
  private final List<Judge> judges;
  private final Consumer<String> tell;
  private final BiFunction<Deployment, Fleet, @Nullable Deployment> stillRunning;
  private final boolean allNormal;
  private final boolean asCallers;
  private long changes;
  private long outsideNormal;

  /** {@code stillRunning} gives null only for a program that the operator had to remove. */
  Priorities(
      long seed,
      Cluster cluster,
      Operator operator,
      Shape shape,
      List<Judge> judges,
      Consumer<String> tell,
      BiFunction<Deployment, Fleet, @Nullable Deployment> stillRunning) {
    this.stillRunning = stillRunning;
    dice = new Dice(new SplittableRandom(Long.reverse(seed) + 13));
    this.cluster = cluster;
    this.operator = operator;
    this.shape = shape;
    this.judges = judges;
    this.tell = tell;
    // Programs share most when they are in one lane.
    allNormal = dice.percent(50);
    asCallers = Reshardings.areDrawn(seed);
  }

  Change.AddProgram draw(Change.AddProgram add) {
    Priority priority = allNormal ? Priority.NORMAL : dice.among(Priority.BY_PRIORITY);
    outsideNormal += priority == Priority.NORMAL ? 0 : 1;
    return add.with(add.options().withPriority(priority));
  }

  /** Perhaps changes the program's priority later, and then perhaps again. */
  void perhapsChange(Deployment program) {
    if (allNormal || !dice.percent(40)) {
      return;
    }
    Priority priority = dice.among(Priority.BY_PRIORITY);
    if (asCallers && dice.percent(70)) {
      operator.request(
          dice.upToOneOf(100, shape.millis() / 3),
          program,
          request -> request.setPriority(priority, true),
          outcome -> {
            tell.accept(
                "%s is to be %s: %s"
                    .formatted(program.name(), priority, outcome.getClass().getSimpleName()));
            if (outcome instanceof RestartOutcome.Done(Deployment now)) {
              Violation.check(
                  now.versionRuns().stream()
                      .allMatch(run -> run.priority() == priority || endsWhereItIs(run, now)),
                  "a change of priority moves every run",
                  now);
              changes += priority == program.priority() ? 0 : 1;
              perhapsChange(now);
            }
          });
      return;
    }
    operator.restart(
        dice.upToOneOf(100, shape.millis() / 3),
        program,
        later -> new Change.SetPriority(program.id(), priority, later),
        fleet -> {
          if (!(stillRunning.apply(program, fleet) instanceof Deployment now)) {
            return;
          }
          tell.accept("%s is %s, with id %d".formatted(now.name(), now.priority(), now.id()));
          changes += now.priority() == program.priority() ? 0 : 1;
          perhapsChange(now);
        },
        _ -> tell.accept(program.name() + " keeps its priority, for its facts have expired"));
  }

  /** Once its facts are gone, a program moves as a new version, and the old one cannot follow. */
  private boolean endsWhereItIs(Deployment run, Deployment program) {
    long gone = cluster.mayLackFactsThrough(run.origin(), cluster.newestFleet());
    return run.tenure().version() < program.tenure().version()
        && (!cluster.newestFleet().retention().hasAllSince(run.since())
            || cluster.readsWrittenOffFacts(run.origin(), run.since()))
        && gone != Time.NEVER
        && judges.stream()
            .filter(judge -> judge.program().origin() == run.origin())
            .anyMatch(
                judge ->
                    judge
                        .models()
                        .mayNeedFactsThrough(gone, run.tenure().from(), Optional.empty()));
  }

  void report(Map<String, Long> seen) {
    seen.put("programs outside the normal lane", outsideNormal);
    seen.put("priorities changed", changes);
  }
}
