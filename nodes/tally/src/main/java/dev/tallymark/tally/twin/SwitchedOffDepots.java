package dev.tallymark.tally.twin;

import static java.util.function.Predicate.not;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.PerProgram;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets a twin do without the depots that have closed ahead, going by what the catalog has of them.
 *
 * <p>A program that is added while such a depot is off cannot be sent its log. But if the program
 * reads only facts that are later than all in that log, and the depot sends it nothing without a
 * fact, then the log owes it nothing. So too if it reads only the facts of other depots, by name.
 * It is as good as sealed to the end of that log.
 */
public final class SwitchedOffDepots {
  /**
   * Which logs may have something for a program.
   *
   * @param since a log with only earlier facts has nothing
   * @param depots present if no other depot's log has anything
   */
  public record Debt(long since, Optional<Set<String>> depots) {
    private static final Debt OF_ALL = new Debt(Time.NEVER, Optional.empty());

    public static Debt of(Plan plan, long since) {
      Stage stage = plan.stages().getFirst();
      return sendsOnlyForFacts(stage) ? new Debt(since, onlySenders(stage)) : OF_ALL;
    }

    public boolean isSettledBy(String depot, ClosedAhead log) {
      return log.latestFact() < since || depots.filter(named -> !named.contains(depot)).isPresent();
    }
  }

  private final Function<Deployment, Planned> plans;
  private final SortedMap<String, ClosedAhead> logs = new TreeMap<>();

  /** For the programs that have been asked about. */
  private final Map<Long, Debt> debtById = new HashMap<>();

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
      debtById.keySet().retainAll(programs.keySet());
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
  PerProgram<Cut> raise(PerProgram<Cut> cuts) {
    if (logs.isEmpty()) {
      return cuts;
    }
    var made = new IdentityHashMap<Cut, Map<Debt, Optional<Cut>>>();
    return cuts.with(
        cuts.listed(),
        program -> {
          Cut cut = cuts.of(program);
          return made.computeIfAbsent(cut, _ -> new HashMap<>())
              .computeIfAbsent(
                  debt(program),
                  debt -> Optional.of(raise(cut, debt)).filter(not(cuts.usual()::equals)))
              .orElse(null);
        });
  }

  private Debt debt(long id) {
    if (!(programs.get(id) instanceof Deployment program)) {
      return Debt.OF_ALL;
    }
    return debtById.computeIfAbsent(id, _ -> Debt.of(plans.apply(program).plan(), program.since()));
  }

  /** The part of a log with only earlier facts owes the program nothing. */
  public static long owedFrom(Planned planned) {
    return sendsOnlyForFacts(planned.plan().stages().getFirst())
            && !planned.plan().readsAReference()
        ? planned.program().since()
        : Time.NEVER;
  }

  private Cut raise(Cut cut, Debt debt) {
    var owingNothing = new HashMap<String, ClosedAhead>();
    logs.forEach(
        (depot, log) -> {
          if (debt.isSettledBy(depot, log)) {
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
              !cut.roster().isReference(stream)
                      && owingNothing.get(depot) instanceof ClosedAhead log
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
    addDerivable(steps, withoutFacts);
    return stage.sends().stream().noneMatch(send -> withoutFacts.contains(send.relation()));
  }

  /** The depots that the stage names as owners, if it can send nothing at any other. */
  static Optional<Set<String>> onlySenders(Stage stage) {
    var owners = new HashMap<String, Integer>();
    var elsewhere = new HashSet<String>();
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    for (Table table : stage.tables()) {
      Relation relation = table.relation();
      if (relation.kind() instanceof Relation.Stream && relation.indexOf(Column.Role.OWNER) >= 0) {
        owners.put(relation.name(), relation.indexOf(Column.Role.OWNER));
      }
      if (relation.kind() instanceof Relation.Stream
          || steps.stream().noneMatch(step -> step.head().relation().equals(relation.name()))) {
        elsewhere.add(relation.name());
      }
    }
    var named = new TreeSet<String>();
    var unnamed = new ArrayList<Step>();
    for (Step step : steps) {
      List<String> depots = ownersNamedBy(step, owners);
      named.addAll(depots);
      if (depots.isEmpty()) {
        unnamed.add(step);
      }
    }
    addDerivable(unnamed, elsewhere);
    return Optional.<Set<String>>of(named)
        .filter(_ -> stage.sends().stream().map(Send::relation).noneMatch(elsewhere::contains));
  }

  private static List<String> ownersNamedBy(Step step, Map<String, Integer> owners) {
    var named = new ArrayList<String>();
    for (Literal literal : step instanceof Step.Join join ? join.body() : List.<Literal>of()) {
      if (literal instanceof Atom atom
          && owners.get(atom.relation()) instanceof Integer column
          && atom.arguments().get(column) instanceof Term.Symbol depot) {
        named.add(depot.value());
      }
    }
    return named;
  }

  /** Adds each relation that these steps can give a row, if those that are there have some. */
  private static void addDerivable(List<Step> steps, Set<String> relations) {
    for (int before = -1; before != relations.size(); ) {
      before = relations.size();
      steps.stream()
          .filter(step -> driversOf(step).allMatch(relations::contains))
          .forEach(step -> relations.add(step.head().relation()));
    }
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
