package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a hand-over from giving a row that was final under some other table before the start.
 *
 * <p>It reads no further fact, and waits for no further close. Given a binding of a rule, the same
 * facts give the same row under another table if that has rows which fit them, and for which each
 * negation's window is no wider. That table's rows also say when the row was final. Where this
 * cannot be shown, there is no guard, and the row may come again.
 */
final class FinalBeforeStart {
  private static final String PREFIX = "before the start/";

  /** A binding of the same rule to the same facts in a period, and the times of its stamp. */
  private record Binding(List<Literal> body, List<List<Term>> times, Term from, Term until) {}

  /** The program's first text, under the tables of the run or of a predecessor. */
  private final Analysis own;

  private final ExactStamps stamps;
  private final TablePeriods periods;

  /** The tables of this version that are not those of every period and every predecessor. */
  private final Set<String> changing = new HashSet<>();

  /** The copies of the derived relations that read only tables. */
  private final Map<String, String> copies = new HashMap<>();

  private final List<Rule> rules;

  FinalBeforeStart(Analysis own, RunScope scope, Map<String, Relation> relations) {
    this.own = own;
    stamps = new ExactStamps(own);
    List<Map<String, String>> others =
        Stream.<Map<String, String>>concat(
                scope.earlierTables().stream().map(EarlierTables::tables),
                scope.predecessors().stream().map(Predecessor::tables))
            .toList();
    for (String table : ScopedProgram.staticsReadBy(own)) {
      String relation = RunScope.relationOf(table);
      if (others.stream().anyMatch(one -> !one.getOrDefault(relation, relation).equals(table))) {
        changing.add(table);
      }
    }
    for (Relation relation : own.program().relations().values()) {
      if (relation.kind() instanceof Relation.Derived && own.needs().timeless(relation.name())) {
        String copy = PREFIX + relation.name();
        copies.put(relation.name(), copy);
        relations.put(copy, new Relation(copy, relation.columns(), relation.kind(), Span.NOWHERE));
      }
    }
    periods =
        new TablePeriods(
            scope.earlierTables().stream()
                .map(one -> new TablePeriods.Period(one.tables(), one.until(), one.from()))
                .toList(),
            PREFIX,
            relations);
    ScopedProgram.staticsReadBy(own).forEach(periods::unite);
    rules =
        periods.rulesFrom(
            own.program().rules().stream()
                .filter(rule -> copies.containsKey(rule.head().relation()))
                .map(rule -> ScopedProgram.renamed(rule, copies))
                .toList(),
            List.of(),
            List.of());
  }

  /** The rules of the relations that the guards read. */
  List<Rule> rules() {
    return rules;
  }

  /** Only a predecessor that has the very same rules is guarded. */
  boolean concerns(Analysis old) {
    return withoutTables(old).equals(withoutTables(own));
  }

  private static List<Rule> withoutTables(Analysis version) {
    var names = new HashMap<String, String>();
    version.program().relations().keySet().forEach(it -> names.put(it, RunScope.relationOf(it)));
    return version.program().rules().stream()
        .filter(rule -> version.program().schema().find(rule.head().relation()).isEmpty())
        .map(rule -> ScopedProgram.renamed(rule, names))
        .toList();
  }

  /** For each rule of the relation, what its copies for the candidates must also satisfy. */
  List<List<Literal>> guardsOf(String relation) {
    boolean mayDrop = isOnlyPassedOn(relation, new HashSet<>());
    return own.needs().dependencies().rules(relation).stream()
        .map(rule -> mayDrop ? guardsOf(rule) : List.<Literal>of())
        .toList();
  }

  /** Whether the answers that follow from its rows need no other fact, and no changing table. */
  private boolean isOnlyPassedOn(String relation, Set<String> beneath) {
    if (!beneath.add(relation)) {
      return false;
    }
    for (Rule reader : own.program().rules()) {
      var others = new ArrayList<>(reader.body());
      Optional<Literal> read =
          others.stream()
              .filter(one -> one instanceof Literal.Atom atom && atom.relation().equals(relation))
              .findFirst();
      read.ifPresent(others::remove);
      if (read.isPresent()
          && !(others.stream().allMatch(one -> own.needs().timeless(one) && !changes(one))
              && isOnlyPassedOn(reader.head().relation(), beneath))) {
        return false;
      }
    }
    return true;
  }

  private boolean changes(Literal literal) {
    List<String> read =
        Literals.atoms(List.of(literal)).stream().map(Literal.Atom::relation).toList();
    return own.needs().dependencies().beneath(read, _ -> false).stream()
        .anyMatch(changing::contains);
  }

  /**
   * Negations over tables alone. No table may have given the row in its own time, or have taken it
   * over from another.
   */
  private List<Literal> guardsOf(Rule rule) {
    List<Literal> facts =
        rule.body().stream()
            .filter(literal -> literal instanceof Literal.Atom && !own.needs().timeless(literal))
            .toList();
    Set<Variable> ofFacts =
        Variables.bound(
            rule.body().stream().filter(Literal.Comparison.class::isInstance).toList(),
            Variables.of(facts));
    if (facts.isEmpty()
        || !ofFacts.containsAll(Variables.of(rule.head()))
        || !rule.body().stream().allMatch(literal -> canBeCompared(rule, literal, ofFacts))) {
      return List.of();
    }
    Binding giver = bindingIn("giver", rule, ofFacts);
    var inItsOwnTime = new ArrayList<>(giver.body);
    inItsOwnTime.addAll(StampTests.between(giver.times, giver.from, giver.until));

    Binding waiter = bindingIn("waiter", rule, ofFacts);
    Binding taker = bindingIn("taker", rule, ofFacts);
    if (waiter.times.equals(taker.times)) {
      return List.of(negated(inItsOwnTime, rule));
    }
    var handedOver = new ArrayList<>(waiter.body);
    handedOver.addAll(taker.body);
    handedOver.add(atMost(waiter.until, taker.from));
    handedOver.add(StampTests.noneLater(timesOfFacts(rule), waiter.until));
    handedOver.add(StampTests.noneLater(taker.times, taker.from));
    handedOver.addAll(StampTests.between(waiter.times, taker.from, taker.until));
    return List.of(negated(inItsOwnTime, rule), negated(handedOver, rule));
  }

  private boolean canBeCompared(Rule rule, Literal literal, Set<Variable> ofFacts) {
    if (own.needs().timeless(literal)) {
      return !(literal instanceof Literal.Aggregate fold && ofFacts.contains(fold.result()));
    }
    if (changes(literal)) {
      return false;
    }
    if (literal instanceof Literal.Atom atom) {
      return stamps.isExact(atom.relation());
    }
    Literal.Point point = (Literal.Point) literal;
    List<Wait> need = needOf(rule, point);
    return !need.isEmpty()
        && need.stream().allMatch(wait -> AwaitedDepots.bodyOf(wait, point.outer()).isEmpty())
        && (ofFacts.containsAll(point.outer())
            || (point instanceof Literal.Negation
                && point.body().stream()
                    .allMatch(
                        one ->
                            !readsATable(one, point, ofFacts) || edgeOf(one, point).isPresent())));
  }

  /** Whether a part of a point has a variable that the rule takes from a table. */
  private static boolean readsATable(Literal part, Literal.Point point, Set<Variable> ofFacts) {
    return Variables.of(part).stream()
        .anyMatch(one -> point.outer().contains(one) && !ofFacts.contains(one));
  }

  /**
   * If the part only holds a variable of the point below or above a value from outside: that
   * comparison, with the variable on the left.
   */
  private static Optional<Literal.Comparison> edgeOf(Literal part, Literal.Point point) {
    if (!(part instanceof Literal.Comparison(var operator, var left, var right, var span))
        || operator == operator.turned()
        || !Linear.isInteger(left.type())) {
      return Optional.empty();
    }
    return Stream.of(
            new Literal.Comparison(operator, left, right, span),
            new Literal.Comparison(operator.turned(), right, left, span))
        .filter(one -> one.left() instanceof Variable inner && !point.outer().contains(inner))
        .filter(one -> point.outer().containsAll(Variables.of(one.right())))
        .findFirst();
  }

  private Binding bindingIn(String role, Rule rule, Set<Variable> ofFacts) {
    Substitution apart =
        Substitution.by(
            one -> ofFacts.contains(one) ? one : new Variable(role + " " + one.name(), one.type()));
    var from = new Variable("beginning for the " + role, Type.TIME);
    var until = new Variable("end for the " + role, Type.TIME);
    var ofTables = new ArrayList<Literal>();
    var narrower = new ArrayList<Literal>();
    var times = new LinkedHashSet<>(timesOfFacts(rule));
    for (Literal literal : rule.body()) {
      if (own.needs().timeless(literal)) {
        if (!(literal instanceof Literal.Comparison
            && ofFacts.containsAll(Variables.of(literal)))) {
          ofTables.add(apart.apply(literal));
        }
      } else if (literal instanceof Literal.Point point) {
        needOf(rule, point).forEach(wait -> times.add(apart.terms(wait.through())));
        if (point instanceof Literal.Aggregate aggregate) {
          narrower.add(Literals.equal(apart.apply(aggregate.result()), aggregate.result()));
        }
        for (Literal part : point.body()) {
          if (readsATable(part, point, ofFacts)) {
            narrower.add(noWider(edgeOf(part, point).orElseThrow(), apart));
          }
        }
      }
    }
    var body =
        new ArrayList<>(periods.inPeriod(ScopedProgram.renamed(ofTables, copies), until, from));
    body.addAll(narrower);
    return new Binding(body, List.copyOf(times), from, until);
  }

  private static Literal noWider(Literal.Comparison edge, Substitution apart) {
    Term other = apart.apply(edge.right());
    return switch (edge.operator()) {
      case LESS, LESS_OR_EQUAL -> atMost(other, edge.right());
      default -> atMost(edge.right(), other);
    };
  }

  private List<List<Term>> timesOfFacts(Rule rule) {
    var times = new LinkedHashSet<List<Term>>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && !own.needs().timeless(atom)) {
        stamps.settling(atom).forEach(wait -> times.add(wait.through()));
      }
    }
    return List.copyOf(times);
  }

  /** It is empty for a threshold. */
  private List<Wait> needOf(Rule rule, Literal.Point point) {
    for (Analysis.Verdict verdict : own.points()) {
      if (verdict instanceof Analysis.Waits waits
          && waits.rule().equals(rule)
          && waits.point().equals(point)) {
        return waits.need();
      }
    }
    return List.of();
  }

  private static Literal negated(List<Literal> body, Rule rule) {
    Set<Variable> outer = Variables.of(body);
    outer.retainAll(Variables.of(rule.body()));
    return new Literal.Negation(List.copyOf(outer), List.copyOf(body), Span.NOWHERE);
  }

  private static Literal atMost(Term low, Term high) {
    return new Literal.Comparison(Literal.Operator.LESS_OR_EQUAL, low, high, Span.NOWHERE);
  }
}
