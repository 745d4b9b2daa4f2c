package dev.tallymark.analyzer.need;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.bound.ColumnRanges;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Says which closes settle a body. Not thread-safe: it works out summaries as they are asked for.
 *
 * <p>A point beneath a body enters with exactly the need that it has on its own, so whenever a
 * body's waits are met, so are those of every candidate that it depends on.
 */
public final class Needs {
  /** How often a recursive relation's demands may grow before they are widened. */
  private static final int PATIENCE = 6;

  /**
   * Buckets nest again at each lap of a cycle. Deep chains of them are seldom comparable, so they
   * would pile up, and each is costly to compare with all the others.
   */
  private static final int BUCKETS_ON_A_CYCLE = 4;

  private final Program program;
  private final Dependencies dependencies;
  private final InvariantTable invariants;

  /** For each relation, over its {@link Columns}: what settles whether it holds a given tuple. */
  private final Map<String, Demands> summaries = new HashMap<>();

  /** What some points must wait for, besides what their own bodies need. */
  private final Map<Literal.Point, List<Demand>> inherited = new HashMap<>();

  /** A wait, and the stream or tick atom that it is for. */
  public record Reason(Wait waitFor, Literal.Atom source) {}

  private Needs(Program program) {
    this.program = program;
    this.invariants = new InvariantTable(program);
    this.dependencies = invariants.dependencies();
  }

  public static Needs of(Program program) {
    return new Needs(program);
  }

  /**
   * The needs of a rewritten program, in which no point waits for less than the one that it came
   * from.
   *
   * @param origins for points of that program, a point of this one with the same outer variables
   */
  public Needs carriedTo(Program rewritten, Map<Literal.Point, Literal.Point> origins) {
    var carried = new Needs(rewritten);
    origins.forEach(
        (point, origin) -> {
          if (!carried.timeless(point)) {
            carried.inherited.put(point, trimmed(origin));
          }
        });
    return carried;
  }

  public Dependencies dependencies() {
    return dependencies;
  }

  public ColumnRanges ranges() {
    return invariants.ranges();
  }

  /** Whether no stream and no tick is beneath the relation. */
  public boolean timeless(String relation) {
    return dependencies.timeless(relation);
  }

  /** Whether no stream and no tick is beneath the literal. */
  public boolean timeless(Literal literal) {
    return dependencies.timeless(literal);
  }

  /** The waits after which no new binding of the body can appear for given known values. */
  public List<Wait> settle(List<Literal> body, Set<Variable> known) {
    return reasons(body, known).stream().map(Reason::waitFor).toList();
  }

  /** What a point waits for, over its outer variables. */
  public List<Wait> need(Literal.Point point) {
    return reasons(point).stream().map(Reason::waitFor).toList();
  }

  /** As {@link #need}, with the atom behind each wait. */
  public List<Reason> reasons(Literal.Point point) {
    return reasonsFor(trimmed(point), ordered(point.outer()));
  }

  /** As {@link #settle}, with the atom behind each wait. */
  public List<Reason> reasons(List<Literal> body, Set<Variable> known) {
    return reasonsFor(trimmed(body, ordered(known), ranges().within(body)), ordered(known));
  }

  private static List<Reason> reasonsFor(List<Demand> demands, Set<Variable> ordered) {
    return demands.stream()
        .map(demand -> new Reason(demand.toWait(ordered), demand.source()))
        .toList();
  }

  /** Whether {@code low <= high} can be shown for every binding of the body. */
  public boolean proves(List<Literal> body, Term low, Term high) {
    Linear limit = Linear.of(high);
    Context context = invariants.context(body, Variables.of(high));
    return Order.leastAtMost(context.above(Linear.of(low)), List.of(limit));
  }

  /** The same for the times of two waits, of which one with no value is the earliest of all. */
  public boolean provesOfWaits(List<Literal> body, Term low, Term high) {
    return PartialCalls.haveValuesWith(List.of(Linear.of(high)), List.of(Linear.of(low)))
        && proves(body, low, high);
  }

  /** Gives constants that a term is at most, for every binding of the body. */
  public Function<Linear, List<Linear>> upperBounds(List<Literal> body) {
    return upperBounds(body, Set.of());
  }

  /** The same, with terms over the known variables. */
  public Function<Linear, List<Linear>> upperBounds(List<Literal> body, Set<Variable> known) {
    return invariants.context(body, ordered(known))::above;
  }

  /**
   * Terms over the known variables that are each at least this one, in every binding of the body.
   */
  public List<Term> upperBounds(List<Literal> body, Set<Variable> known, Term term) {
    return invariants.context(body, ordered(known)).above(Linear.of(term)).stream()
        .map(Linear::toTerm)
        .toList();
  }

  InvariantTable invariants() {
    return invariants;
  }

  private List<Demand> trimmed(Literal.Point point) {
    List<Demand> own = trimmed(point.body(), ordered(point.outer()), ranges().within(point));
    if (inherited.isEmpty() || !inherited.containsKey(point)) {
      return own;
    }
    var both = new Demands(ordered(point.outer()));
    own.forEach(both::add);
    inherited.get(point).forEach(both::add);
    return both.list();
  }

  private List<Demand> trimmed(List<Literal> body, Set<Variable> known, ValueRanges ranges) {
    var trimmed = new Demands(known);
    for (Demand demand : demands(body, known, ranges)) {
      trimmed.add(demand.with(demand.owner().trimmed(known), demand.through()));
    }
    return trimmed.list();
  }

  private List<Demand> demands(List<Literal> body, Set<Variable> known, ValueRanges ranges) {
    List<Literal> changing = body.stream().filter(literal -> !timeless(literal)).toList();
    if (changing.isEmpty()) {
      return List.of();
    }
    Context context = new Context(invariants, body, known, ranges);
    var demands = new Demands(known);
    for (Literal literal : changing) {
      beneath(literal, context.names()).forEach(demand -> demands.add(demand.within(context)));
    }
    return demands.list();
  }

  /** What settles one subgoal, over the variables that it shares with its body. */
  private List<Demand> beneath(Literal literal, Names names) {
    if (literal instanceof Literal.Point point) {
      Substitution apart = names.keeping(point.outer());
      return trimmed(point).stream().map(demand -> demand.substitute(apart)).toList();
    }
    var atom = (Literal.Atom) literal;
    Relation relation = program.relation(atom.relation());
    List<Term> arguments = atom.arguments();
    return switch (relation.kind()) {
      case Relation.Stream _ ->
          List.of(
              new Demand(
                  Optional.of(relation.name()),
                  Owner.of(
                      relation.isReference()
                          ? new Term.Symbol(Reference.OFFICE)
                          : arguments.get(relation.indexOf(Column.Role.OWNER))),
                  List.of(Linear.of(arguments.get(relation.indexOf(Column.Role.CLOCK)))),
                  atom));
      case Relation.Tick _ ->
          List.of(
              new Demand(
                  Optional.empty(), Owner.EVERY, List.of(Linear.of(arguments.getFirst())), atom));
      default -> {
        Substitution instance = Columns.instance(relation, atom, names);
        yield summary(relation.name()).list().stream().map(d -> d.substitute(instance)).toList();
      }
    };
  }

  private Demands summary(String relation) {
    if (!summaries.containsKey(relation)) {
      for (List<String> component :
          Fixpoint.missing(dependencies, relation, r -> timeless(r) || summaries.containsKey(r))) {
        component.forEach(name -> summaries.put(name, new Demands(ordered(columns(name)))));
        Fixpoint.solve(dependencies, component, this::grow);
      }
    }
    return requireNonNull(summaries.get(relation));
  }

  private boolean grow(String relation, int changes) {
    List<Variable> columns = columns(relation);
    Demands summary = summary(relation);
    List<Demand> uncovered =
        dependencies.rules(relation).stream()
            .map(rule -> Columns.bind(columns, rule))
            .flatMap(body -> demands(body, ordered(columns), ranges().within(body)).stream())
            .filter(demand -> !summary.covers(demand))
            .map(demand -> changes == 0 ? demand : demand.relaxedTo(BUCKETS_ON_A_CYCLE))
            .toList();
    for (Demand demand : uncovered) {
      if (changes < PATIENCE) {
        summary.add(demand);
      } else if (changes < 8 * PATIENCE) {
        summary.widen(demand, changes >= 2 * PATIENCE);
      } else {
        summary.add(demand.with(Owner.EVERY, List.of()));
      }
    }
    return !uncovered.isEmpty();
  }

  private List<Variable> columns(String relation) {
    return Columns.of(program.relation(relation));
  }

  /** The caller's order must not show in a wait, or two nodes could derive different plans. */
  private static Set<Variable> ordered(Collection<Variable> variables) {
    return variables.stream()
        .sorted(Comparator.comparing(Variable::name))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
