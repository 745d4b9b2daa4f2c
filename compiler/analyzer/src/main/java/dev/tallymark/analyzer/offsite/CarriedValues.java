package dev.tallymark.analyzer.offsite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the values that a recursion hands from row to row. Each such row may be dropped soon
 * after its latest fact, while the time of a parcel's first scan lives on in the next. So this
 * bounds the times in a row against the clock of the fact that each of its values came from.
 */
final class CarriedValues {
  /** A bound that still grows after so many rounds is given up. */
  private static final int MOST_ROUNDS = 4;

  /** Then these rounds win back the bounds that a rule states, as {@code u <= first + 1d} does. */
  private static final int NARROWING_ROUNDS = 2;

  private static final int LONGEST_CHAIN = 8;

  /** A time that goes with a row: one of its columns, or the clock of the fact behind one. */
  private record Anchor(int column, boolean isItsFact) {}

  /** The left is at most the right plus a constant. */
  private record AtMost(Variable left, Variable right, long plus) {}

  private record Occurrence(Atom atom, int column) {}

  private final FactColumns columns;
  private final Dependencies dependencies;

  /**
   * By table, anchor and column: how far the column can lie after the anchor, where that is
   * bounded.
   */
  private final Map<String, Map<Anchor, Map<Integer, Long>>> leads = new HashMap<>();

  /** By table, the columns whose value may have gone round a recursion. */
  private final Map<String, BitSet> carried = new HashMap<>();

  CarriedValues(Plan plan, Relation stream, FactColumns columns) {
    this.columns = columns;
    dependencies = Dependencies.of(rulesOf(plan));
    if (dependencies.components().stream()
        .noneMatch(
            one -> dependencies.recursive(one) && one.stream().anyMatch(columns::hasSingleFacts))) {
      return;
    }
    var ofFacts = new HashMap<Anchor, Map<Integer, Long>>();
    for (int column = 0; column < stream.columns().size(); column++) {
      ofFacts.put(new Anchor(column, true), Map.of(stream.indexOf(Column.Role.CLOCK), 0L));
    }
    leads.put(stream.name(), ofFacts);
    for (List<String> component : dependencies.components()) {
      if (dependencies.rules(component.getFirst()).isEmpty()
          || dependencies.timeless(component.getFirst())) {
        component.forEach(table -> leads.putIfAbsent(table, Map.of()));
      } else {
        solve(component);
      }
    }
  }

  /** How long after the fact of its oldest carried value these waits of a row are met, or 0. */
  long lag(Atom row, List<Wait> waits) {
    return carried.getOrDefault(row.relation(), new BitSet()).stream()
        .mapToLong(column -> FactColumns.lag(waits, leadsIn(row, new Anchor(column, true))))
        .max()
        .orElse(0);
  }

  private static Program rulesOf(Plan plan) {
    var relations = new LinkedHashMap<String, Relation>();
    var rules = new ArrayList<Rule>();
    for (Stage stage : plan.stages()) {
      stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
      stage.strata().forEach(steps -> steps.forEach(step -> rules.add(Steps.asRule(step))));
    }
    return new Program(plan.schema(), relations, rules, List.of(), List.of());
  }

  private void solve(List<String> component) {
    var bodies = new LinkedHashMap<String, List<Body>>();
    component.forEach(
        table -> bodies.put(table, dependencies.rules(table).stream().map(Body::new).toList()));
    boolean changed = dependencies.recursive(component);
    for (int round = 0; changed; round++) {
      long carriedBefore = carriedCount(component);
      changed = false;
      for (var table : bodies.entrySet()) {
        changed |= grow(table.getKey(), table.getValue(), round >= MOST_ROUNDS + component.size());
      }
      changed |= carriedCount(component) != carriedBefore;
    }
    int rounds = dependencies.recursive(component) ? NARROWING_ROUNDS : 1;
    for (int round = 0; round < rounds; round++) {
      bodies.forEach((table, rules) -> leads.put(table, derive(rules)));
    }
  }

  private long carriedCount(List<String> tables) {
    return tables.stream()
        .mapToLong(one -> carried.getOrDefault(one, new BitSet()).cardinality())
        .sum();
  }

  /** Says whether the table's bounds have changed. */
  private boolean grow(String table, List<Body> rules, boolean givingUp) {
    if (rules.stream().noneMatch(Body::hasRows)) {
      return false;
    }
    Map<Anchor, Map<Integer, Long>> after = derive(rules);
    leads
        .getOrDefault(table, Map.of())
        .forEach(
            (anchor, before) -> {
              Map<Integer, Long> both = weaker(before, after.getOrDefault(anchor, before));
              if (givingUp) {
                both.entrySet().retainAll(before.entrySet());
              }
              after.put(anchor, both);
            });
    return !after.equals(leads.put(table, after));
  }

  private static Map<Anchor, Map<Integer, Long>> derive(List<Body> rules) {
    var derived = new HashMap<Anchor, Map<Integer, Long>>();
    rules.stream().filter(Body::hasRows).forEach(rule -> rule.addHeadTo(derived));
    return derived;
  }

  private static Map<Integer, Long> weaker(Map<Integer, Long> some, Map<Integer, Long> others) {
    var both = new HashMap<>(some);
    both.keySet().retainAll(others.keySet());
    both.replaceAll((column, lead) -> Math.max(lead, others.getOrDefault(column, lead)));
    return both;
  }

  private Map<Variable, Long> leadsIn(Atom atom, Anchor anchor) {
    var known = new HashMap<Variable, Long>();
    leads
        .getOrDefault(atom.relation(), Map.of())
        .getOrDefault(anchor, Map.of())
        .forEach((column, lead) -> FactColumns.limit(atom.arguments().get(column), lead, known));
    return known;
  }

  /** One rule, with what its comparisons say. */
  private final class Body {
    private final Atom head;
    private final List<Atom> atoms = new ArrayList<>();
    private final List<AtMost> stated = new ArrayList<>();
    private final Map<Term, List<Term>> equals = new HashMap<>();
    private final FactColumns.Tellers tellers;

    Body(Rule rule) {
      head = rule.head();
      tellers = columns.tellingIn(rule.body());
      for (Literal literal : rule.body()) {
        if (literal instanceof Atom atom) {
          atoms.add(atom);
        } else if (literal instanceof Comparison(Operator operator, Term left, Term right, _)) {
          note(left, operator, right);
          note(right, operator.turned(), left);
        }
      }
    }

    private void note(Term left, Operator operator, Term right) {
      if (operator == Operator.EQUAL) {
        equals.computeIfAbsent(left, _ -> new ArrayList<>()).add(right);
      }
      if (FactColumns.isAtMost(operator) && Linear.isInteger(left.type())) {
        Set<Variable> both = Variables.ofTerms(List.of(left, right));
        for (Variable low : both) {
          both.stream()
              .filter(high -> !high.equals(low))
              .forEach(high -> noteGap(low, high, left, right));
        }
      }
    }

    /**
     * The slack, {@code right - left}, is not negative, so a bound on {@code low} with it holds
     * without.
     */
    private void noteGap(Variable low, Variable high, Term left, Term right) {
      try {
        Linear withSlack = Linear.of(low).plus(Linear.of(right)).minus(Linear.of(left));
        stated.add(new AtMost(low, high, Order.excess(withSlack, Linear.of(high))));
      } catch (ArithmeticException _) {
        // Constants that large bound nothing.
      }
    }

    /** False while some relation of its own recursion has yet to be derived. */
    boolean hasRows() {
      return atoms.stream().allMatch(atom -> leads.containsKey(atom.relation()));
    }

    void addHeadTo(Map<Anchor, Map<Integer, Long>> derived) {
      List<AtMost> gaps = gaps();
      for (int column = 0; column < head.arguments().size(); column++) {
        Term term = head.arguments().get(column);
        if (Linear.isInteger(term.type())) {
          var known = new HashMap<Variable, Long>();
          Variables.of(term).stream()
              .filter(one -> Linear.isInteger(one.type()))
              .forEach(
                  one ->
                      FactColumns.limit(one, Order.excess(Linear.of(one), Linear.of(term)), known));
          derived.merge(new Anchor(column, false), leadsOfHead(known, gaps), CarriedValues::weaker);
        }
        for (List<Occurrence> value : valuesIn(term, new HashSet<>())) {
          // A value that several facts have may stay for as long as the latest of them allows.
          var known = new HashMap<Variable, Long>();
          for (Occurrence one : value) {
            leadsIn(one.atom, new Anchor(one.column, true))
                .forEach((variable, lead) -> FactColumns.limit(variable, lead, known));
          }
          derived.merge(new Anchor(column, true), leadsOfHead(known, gaps), CarriedValues::weaker);
          if (value.stream().allMatch(this::isCarried)) {
            carried.computeIfAbsent(head.relation(), _ -> new BitSet()).set(column);
          }
        }
      }
    }

    private boolean isCarried(Occurrence one) {
      String table = one.atom.relation();
      return dependencies.componentOf(table) == dependencies.componentOf(head.relation())
          || carried.getOrDefault(table, new BitSet()).get(one.column);
    }

    /** For each value of a single fact that goes into the term, where the atoms have it. */
    private List<List<Occurrence>> valuesIn(Term term, Set<Term> visited) {
      if (!columns.tells(term, tellers) || !visited.add(term)) {
        return List.of();
      }
      var found = new ArrayList<Occurrence>();
      for (Atom atom : atoms) {
        for (int column = 0; column < atom.arguments().size(); column++) {
          if (atom.arguments().get(column).equals(term) && columns.tells(atom.relation(), column)) {
            found.add(new Occurrence(atom, column));
          }
        }
      }
      List<Term> parts =
          term instanceof Term.Call call ? call.arguments() : equals.getOrDefault(term, List.of());
      return found.isEmpty()
          ? parts.stream().flatMap(part -> valuesIn(part, visited).stream()).toList()
          : List.of(found);
    }

    private List<AtMost> gaps() {
      var gaps = new ArrayList<>(stated);
      for (Atom atom : atoms) {
        for (int column = 0; column < atom.arguments().size(); column++) {
          if (atom.arguments().get(column) instanceof Variable anchor) {
            leads
                .getOrDefault(atom.relation(), Map.of())
                .getOrDefault(new Anchor(column, false), Map.of())
                .forEach(
                    (other, lead) -> {
                      if (atom.arguments().get(other) instanceof Variable variable) {
                        gaps.add(new AtMost(variable, anchor, lead));
                      }
                    });
          }
        }
      }
      return gaps;
    }

    private Map<Integer, Long> leadsOfHead(Map<Variable, Long> known, List<AtMost> gaps) {
      for (int round = 0; round < LONGEST_CHAIN; round++) {
        var before = new HashMap<>(known);
        for (AtMost gap : gaps) {
          if (known.get(gap.right) instanceof Long lead) {
            FactColumns.limit(gap.left, FactColumns.sum(lead, gap.plus), known);
          }
        }
        if (before.equals(known)) {
          break;
        }
      }
      var ofHead = new HashMap<Integer, Long>();
      for (int column = 0; column < head.arguments().size(); column++) {
        long lead = FactColumns.lead(head.arguments().get(column), known);
        if (lead != Order.UNBOUNDED) {
          ofHead.put(column, lead);
        }
      }
      return ofHead;
    }
  }
}
