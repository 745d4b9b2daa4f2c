package dev.tallymark.tally.twin;

import static java.util.function.Predicate.not;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Mostly;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets a twin do without the depots that have closed ahead, going by what the catalog has of them.
 *
 * <p>A program that is added while such a depot is off cannot be sent its log. But if the program
 * reads only facts that are later than all in that log, and the depot sends it nothing without a
 * fact, then the log owes it nothing. It is as good as sealed to the end of that log.
 */
public final class SwitchedOffDepots {
  private final Function<Deployment, Planned> plans;
  private final SortedMap<String, ClosedAhead> logs = new TreeMap<>();

  /**
   * For the programs that have been asked about: no log with only earlier facts owes them anything.
   */
  private final Map<Long, Long> sinceById = new HashMap<>();

  private final Map<Long, Deployment> programs = new HashMap<>();

  SwitchedOffDepots(Function<Deployment, Planned> plans) {
    this.plans = plans;
  }

  void follow(Fleet fleet) {
    fleet
        .sites()
        .forEach(
            (depot, site) -> site.status().closedAhead().ifPresent(log -> logs.put(depot, log)));
    if (!logs.isEmpty()) {
      programs.clear();
      fleet.restartable().forEach(program -> programs.put(program.id(), program));
      sinceById.keySet().retainAll(programs.keySet());
    }
  }

  Optional<ClosedAhead> logOf(String depot) {
    return Optional.ofNullable(logs.get(depot));
  }

  /**
   * The depots whose news those logs carry. They must be in the roster of any cut that is raised.
   */
  Stream<String> joined() {
    return logs.values().stream().flatMap(log -> log.joined().stream());
  }

  /** Raises the cuts of the programs that are behind the others, where they are owed nothing. */
  Mostly<Cut> raise(Mostly<Cut> cuts) {
    if (logs.isEmpty()) {
      return cuts;
    }
    var made = new IdentityHashMap<Cut, Map<Long, Optional<Cut>>>();
    return cuts.with(
        cuts.listed(),
        program -> {
          Cut cut = cuts.of(program);
          return made.computeIfAbsent(cut, _ -> new HashMap<>())
              .computeIfAbsent(
                  since(program),
                  since -> Optional.of(raise(cut, since)).filter(not(cuts.usual()::equals)))
              .orElse(null);
        });
  }

  private long since(long id) {
    if (!(programs.get(id) instanceof Deployment program)) {
      return Time.NEVER;
    }
    return sinceById.computeIfAbsent(id, _ -> owedFrom(plans.apply(program)));
  }

  /** The part of a log with only earlier facts owes the program nothing. */
  public static long owedFrom(Planned planned) {
    return sendsOnlyForFacts(planned.plan().stages().getFirst())
        ? planned.program().since()
        : Time.NEVER;
  }

  private Cut raise(Cut cut, long since) {
    var owingNothing = new HashMap<String, ClosedAhead>();
    logs.forEach(
        (depot, log) -> {
          if (log.latestFact() < since) {
            owingNothing.put(depot, log);
          }
        });
    if (owingNothing.isEmpty()) {
      return cut;
    }
    long horizon =
        owingNothing.values().stream()
            .mapToLong(ClosedAhead::horizon)
            .reduce(cut.horizon(), Math::max);
    return new Cut(
        cut.roster(),
        cut.streams(),
        horizon,
        (stream, position) -> {
          String depot = cut.roster().names().get(position);
          long ahead =
              owingNothing.get(depot) instanceof ClosedAhead log
                  ? Mark.of(log.marks(), stream).through()
                  : Time.NEVER;
          return Math.max(ahead, cut.through(stream, depot));
        });
  }

  /** False if ticks or static relations alone can make the depots' stage send something. */
  static boolean sendsOnlyForFacts(Stage stage) {
    var withoutFacts = new HashSet<String>();
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    for (Table table : stage.tables()) {
      Relation relation = table.relation();
      if (!(relation.kind() instanceof Relation.Stream)
          && steps.stream().noneMatch(step -> step.head().relation().equals(relation.name()))) {
        withoutFacts.add(relation.name());
      }
    }
    for (int before = -1; before != withoutFacts.size(); ) {
      before = withoutFacts.size();
      steps.stream()
          .filter(step -> driversOf(step).allMatch(withoutFacts::contains))
          .forEach(step -> withoutFacts.add(step.head().relation()));
    }
    return stage.sends().stream().noneMatch(send -> withoutFacts.contains(send.relation()));
  }

  /** The relations that must each have a row, for the step to derive anything. */
  private static Stream<String> driversOf(Step step) {
    return switch (step) {
      case Step.Join join ->
          join.body().stream().filter(Atom.class::isInstance).map(atom -> ((Atom) atom).relation());
      case Step.Decide decide -> Stream.of(decide.candidate().relation());
      case Step.Rank rank -> Stream.of(rank.members().relation());
    };
  }
}
