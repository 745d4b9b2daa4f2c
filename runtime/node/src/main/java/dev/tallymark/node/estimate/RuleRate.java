package dev.tallymark.node.estimate;

import static dev.tallymark.node.estimate.InputStatistics.DAY_MILLIS;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.node.estimate.RowRate.Kind;
import dev.tallymark.node.estimate.RowRate.Spread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Estimates the rows that one rule derives, by the usual assumptions of query optimizers: values
 * are equally frequent, tests are independent, and a join has as many rows as its smaller side.
 */
final class RuleRate {
  private final Rule rule;
  private final PlanRates plan;
  private final InputStatistics inputs;
  private final CostConstants costs;
  private final Map<Variable, Spread> spreads = new HashMap<>();

  /** The literals that choose depots. The depots' own rates account for those. */
  private final Set<Literal> applied = new HashSet<>();

  private double likelyShare = 1;
  private double leastShare = 1;

  RuleRate(Rule rule, PlanRates plan, InputStatistics inputs, CostConstants costs) {
    this.rule = rule;
    this.plan = plan;
    this.inputs = inputs;
    this.costs = costs;
  }

  /** Empty if it reads nothing that is known to change. */
  Optional<RowRate> derive() {
    var changing = new ArrayList<RowRate>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom
          && rateOf(atom).orElse(null) instanceof RowRate rate) {
        changing.add(rate);
        applied.add(atom);
        bind(atom, rate);
      }
    }
    if (changing.isEmpty()) {
      return Optional.empty();
    }
    boolean joins = changing.size() > 1;
    rule.body().stream().filter(l -> !applied.contains(l)).forEach(l -> apply(l, joins));
    RowRate smallest = changing.stream().min(Comparator.comparing(RowRate::likely)).orElseThrow();
    return Optional.of(project(smallest, joins ? 0 : smallest.least() * leastShare));
  }

  private RowRate project(RowRate body, double least) {
    List<Spread> columns = rule.head().arguments().stream().map(this::spreadOf).toList();
    double possible = columns.stream().mapToDouble(Spread::distinct).reduce(1, (a, b) -> a * b);
    boolean identity = columns.stream().anyMatch(column -> column.kind() == Kind.IDENTITY);
    boolean clock = columns.contains(new Spread(Kind.TIME, DAY_MILLIS));
    double kept = !identity ? 0 : clock ? 1 : 1 / costs.mostFactsPerIdentity();
    double likely = Math.min(possible, body.likely() * likelyShare);
    return new RowRate(likely, Math.min(likely, least * kept), body.depotShare(), columns);
  }

  private Optional<RowRate> rateOf(Literal.Atom atom) {
    Optional<Relation> relation = plan.relation(atom.relation());
    return switch (relation.map(Relation::kind).orElse(null)) {
      case Relation.Stream _ -> {
        Term owner = atom.arguments().get(relation.orElseThrow().indexOf(Column.Role.OWNER));
        yield Optional.of(inputs.rateOf(relation.orElseThrow(), depotsNamedBy(owner)));
      }
      case Relation.Tick tick -> {
        double perDay = DAY_MILLIS / tick.period();
        yield Optional.of(new RowRate(perDay, 0, 1, List.of(new Spread(Kind.TIME, perDay))));
      }
      case null, default -> plan.of(atom.relation());
    };
  }

  private Optional<Set<Object>> depotsNamedBy(Term owner) {
    if (owner instanceof Term.Symbol(String name)) {
      return Optional.of(Set.of(name));
    }
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Comparison(var operator, var left, Term.Symbol name, _)
          && operator == Literal.Operator.EQUAL
          && left.equals(owner)) {
        applied.add(literal);
        return Optional.of(Set.of(name.value()));
      }
      if (literal instanceof Literal.Atom atom
          && isStatic(atom)
          && atom.arguments().contains(owner)) {
        return Optional.of(inputs.values(atom, atom.arguments().indexOf(owner)));
      }
    }
    return Optional.empty();
  }

  private void bind(Literal.Atom atom, RowRate rate) {
    for (int i = 0; i < atom.arguments().size(); i++) {
      Spread column = rate.columns().get(i);
      if (!(atom.arguments().get(i) instanceof Variable variable)) {
        select(1 / column.distinct(), column.distinct() == 1 ? isOwner(atom, i) : 0);
      } else if (spreads.putIfAbsent(variable, column) != null) {
        leastShare = 0;
      }
    }
  }

  private double isOwner(Literal.Atom atom, int column) {
    return plan.relation(atom.relation()).orElseThrow().indexOf(Column.Role.OWNER) == column
        ? 1
        : 0;
  }

  private void apply(Literal literal, boolean joins) {
    switch (literal) {
      case Literal.Atom atom -> lookUp(atom);
      case Literal.Comparison comparison -> compare(comparison, joins);
      case Literal.Negation _ -> select(costs.survivingCandidates(), 0);
      case Literal.Aggregate _, Literal.Range _ -> leastShare = 0;
    }
  }

  /** An atom of a relation that never changes selects by its first variable that is bound. */
  private void lookUp(Literal.Atom atom) {
    double fanOut = 1;
    for (int i = 0; i < atom.arguments().size(); i++) {
      if (atom.arguments().get(i) instanceof Variable variable) {
        double keys =
            isStatic(atom) ? inputs.values(atom, i).size() : plan.writtenFacts(atom.relation());
        if (spreads.putIfAbsent(variable, new Spread(Kind.CATEGORY, Math.max(1, keys)))
            instanceof Spread bound) {
          select(keys == 0 ? costs.unknownSelectivity() : Math.min(1, keys / bound.distinct()), 0);
          return;
        }
        fanOut = Math.max(fanOut, keys);
      }
    }
    select(fanOut, 0);
  }

  private void compare(Literal.Comparison comparison, boolean joins) {
    Term left = comparison.left();
    Term right = comparison.right();
    double distinct = Math.max(spreadOf(left).distinct(), spreadOf(right).distinct());
    switch (comparison.operator()) {
      case EQUAL -> {
        if (defines(left, right) || defines(right, left)) {
          return;
        }
        if (computesOnIdentity(left) || computesOnIdentity(right)) {
          // What is computed from a parcel, such as a prefix, may have any number of values.
          select(costs.unknownSelectivity(), 0);
        } else {
          select(1 / distinct, 0);
          Variables.of(left).forEach(variable -> spreads.put(variable, spreadOf(right)));
        }
      }
      case NOT_EQUAL -> select(1 - 1 / Math.max(2, distinct), distinct > 1 ? 1 / distinct : 0);
      default -> {
        // A join's window is what makes it as small as its smaller side, and a start filters the
        // past.
        boolean start = spreadOf(left).kind() == Kind.TIME && right instanceof Term.Numeric;
        select(joins || start ? 1 : costs.unknownSelectivity(), 0);
      }
    }
  }

  private boolean computesOnIdentity(Term term) {
    return term instanceof Term.Call
        && Variables.of(term).stream()
            .anyMatch(variable -> spreadOf(variable).kind() == Kind.IDENTITY);
  }

  private boolean defines(Term name, Term value) {
    return name instanceof Variable variable
        && spreads.putIfAbsent(variable, spreadOf(value)) == null;
  }

  private Spread spreadOf(Term term) {
    Spread widest =
        Variables.of(term).stream()
            .map(variable -> spreads.getOrDefault(variable, Spread.ONE))
            .max(Comparator.comparing(Spread::distinct))
            .orElse(Spread.ONE);
    if (term instanceof Term.Call call
        && (call.functor() == Functor.BUCKET || call.functor() == Functor.DIVIDE)
        && call.arguments().getLast() instanceof Term.Numeric(long width, _)
        && width > 0
        && widest.kind() == Kind.TIME) {
      return new Spread(Kind.TIME, Math.min(widest.distinct(), DAY_MILLIS / width));
    }
    if (term instanceof Term.Call call
        && call.functor() == Functor.SHARD_OF
        && call.arguments().getLast() instanceof Term.Numeric(long shards, _)) {
      return new Spread(Kind.CATEGORY, (double) shards);
    }
    // What is computed from a parcel or a time may have far fewer values than they do.
    return term instanceof Term.Call && widest.kind() == Kind.IDENTITY
        ? new Spread(Kind.CATEGORY, widest.distinct())
        : widest;
  }

  private boolean isStatic(Literal.Atom atom) {
    return plan.relation(atom.relation()).map(Relation::kind).orElse(null)
        instanceof Relation.Static;
  }

  private void select(double likely, double least) {
    likelyShare *= likely;
    leastShare *= least;
  }
}
