package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * In {@code scan{due: y}, tick(1h, w), y <= w, w < y + 1h, !{ ... }} only one tick can fit. It is
 * computed from the fact, and looked up after the wait, since ticks have a beginning and an end. So
 * the fact waits as a candidate, which a later version can take over, and not in a join.
 */
public final class ComputeDeadlineTicks {
  private final Needs needs;
  private final Namespace names;

  private ComputeDeadlineTicks(Program program, Needs needs) {
    this.needs = needs;
    names = new Namespace(program);
  }

  public static Program apply(Program program, Needs needs) {
    if (program.relations().values().stream().noneMatch(it -> it.kind() instanceof Relation.Tick)) {
      return program;
    }
    var pass = new ComputeDeadlineTicks(program, needs);
    List<Rule> rules =
        program.rules().stream()
            .flatMap(rule -> pass.split(rule).orElse(List.of(rule)).stream())
            .toList();
    return new Program(
        program.schema(),
        pass.names.program(rules).relations(),
        rules,
        program.outputs(),
        program.directives());
  }

  private Optional<List<Rule>> split(Rule rule) {
    List<Literal> changing = rule.body().stream().filter(one -> !needs.timeless(one)).toList();
    if (changing.size() != 3
        || !(atomAmong(changing, Relation.Stream.class).orElse(null) instanceof Atom fact)
        || !(atomAmong(changing, Relation.Tick.class).orElse(null) instanceof Atom tick)
        || !(tick.arguments().getFirst() instanceof Variable time)
        || changing.stream().noneMatch(Literal.Negation.class::isInstance)
        || isRecursive(rule)) {
      return Optional.empty();
    }
    long period = ((Relation.Tick) written(tick).kind()).period();
    return lastOfOnePeriod(rule.body(), time, period, deadlinesOf(fact))
        .map(
            last -> {
              var body = new ArrayList<>(rule.body());
              body.set(body.indexOf(tick), Literals.equal(time, last.floor(period).toTerm()));
              Set<Variable> row = Variables.of(rule.head());
              row.add(time);
              Atom due = names.declare(rule.head().relation() + "/due", row, body, rule.span());
              return List.of(
                  new Rule(due, List.copyOf(body), rule.span()),
                  new Rule(rule.head(), List.of(due, tick), rule.span()));
            });
  }

  private boolean isRecursive(Rule rule) {
    List<String> read = Literals.atoms(rule.body()).stream().map(Atom::relation).toList();
    return needs.dependencies().beneath(read, _ -> false).contains(rule.head().relation());
  }

  private Optional<Atom> atomAmong(List<Literal> body, Class<? extends Relation.Kind> kind) {
    return body.stream()
        .flatMap(one -> one instanceof Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(atom -> kind.isInstance(written(atom).kind()))
        .findFirst();
  }

  private Relation written(Atom atom) {
    return names.relation(LateUnions.writtenName(atom.relation()));
  }

  private Set<Variable> deadlinesOf(Atom fact) {
    List<Column> columns = written(fact).columns();
    var deadlines = new HashSet<Variable>();
    for (int i = 0; i < Math.min(columns.size(), fact.arguments().size()); i++) {
      if (columns.get(i).type() == Type.TIME && columns.get(i).role() == Column.Role.PLAIN) {
        deadlines.addAll(Variables.of(fact.arguments().get(i)));
      }
    }
    return deadlines;
  }

  /** The end of a span of at most one period, in which the tests confine the time. */
  private static Optional<Linear> lastOfOnePeriod(
      List<Literal> body, Variable time, long period, Set<Variable> deadlines) {
    var lows = new ArrayList<Linear>();
    var highs = new ArrayList<Linear>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && (left.equals(time) || right.equals(time))) {
        boolean isLeft = left.equals(time);
        Term other = isLeft ? right : left;
        if (Variables.of(other).isEmpty() || !deadlines.containsAll(Variables.of(other))) {
          continue;
        }
        Linear bound = Linear.of(other);
        switch (operator) {
          case LESS_OR_EQUAL -> (isLeft ? highs : lows).add(bound);
          case GREATER_OR_EQUAL -> (isLeft ? lows : highs).add(bound);
          case LESS -> (isLeft ? highs : lows).add(bound.plus(isLeft ? -1 : 1));
          case GREATER -> (isLeft ? lows : highs).add(bound.plus(isLeft ? 1 : -1));
          default -> {}
        }
      }
    }
    return highs.stream()
        .filter(
            high ->
                lows.stream()
                    .map(high::minus)
                    .anyMatch(width -> width.isConstant() && width.constant() < period))
        .findFirst();
  }
}
