package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.NoLaterChange;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the earliest time as of which a run reads a reference, by carrying the least clocks of its
 * facts and ticks up through its rules. A purge through an earlier time changes none of its rows.
 */
final class FirstRead {
  private final Program program;
  private final Needs needs;
  private final Map<String, Long> readsFrom;

  /** Of the derived relations that may have a row. */
  private final Map<String, LowerBounds> derived = new HashMap<>();

  private long first = Time.FOR_EVER;

  private FirstRead(Program program, Needs needs, Map<String, Long> readsFrom) {
    this.program = program;
    this.needs = needs;
    this.readsFrom = readsFrom;
  }

  /** {@link Time#FOR_EVER} if none of the used relations is a reference. */
  static long of(Program program, Needs needs, Set<String> used, Map<String, Long> readsFrom) {
    if (used.stream().noneMatch(name -> program.relation(name).isReference())) {
      return Time.FOR_EVER;
    }
    var search = new FirstRead(program, needs, readsFrom);
    Dependencies dependencies = Dependencies.of(program);
    Set<String> beneath = dependencies.beneath(used, _ -> false);
    for (List<String> component : dependencies.components()) {
      if (beneath.contains(component.getFirst())) {
        search.derive(
            component.stream().flatMap(name -> dependencies.rules(name).stream()).toList(),
            dependencies.recursive(component));
      }
    }
    return Math.min(search.first, LookBack.LAST_CLOCK);
  }

  private void derive(List<Rule> rules, boolean recursive) {
    int roundsToSettle = rules.size() + 1;
    boolean changed = true;
    for (int round = 0; changed; round++) {
      changed = false;
      for (Rule rule : rules) {
        if (given(new ImpliedBounds(needs, List.of()), rule.body()).orElse(null)
            instanceof ImpliedBounds body) {
          String head = rule.head().relation();
          LowerBounds before = derived.get(head);
          LowerBounds after =
              derived.merge(
                  head,
                  body.lowerBounds(rule.head().arguments()),
                  round < roundsToSettle ? LowerBounds::hull : LowerBounds::widen);
          changed |= recursive && !after.equals(before);
        }
      }
    }
  }

  /** What holds where a body does, unless it never does. Notes the reads in it. */
  private Optional<ImpliedBounds> given(ImpliedBounds around, List<Literal> body) {
    ImpliedBounds known = around.and(body);
    for (Literal literal : body) {
      if (isFalse(literal)) {
        return Optional.empty();
      } else if (literal instanceof Literal.Atom atom) {
        Optional<LowerBounds> bounds = boundsOf(program.relation(atom.relation()));
        if (bounds.isEmpty()) {
          return Optional.empty();
        }
        known = known.and(atom.arguments(), bounds.get());
      }
    }
    // An extreme may give another point its time, whichever is written first.
    for (Literal literal : body) {
      if (literal instanceof Literal.Aggregate extreme && isExtreme(extreme)) {
        long before = first;
        List<Term> target = extreme.target().stream().toList();
        Optional<LowerBounds> least =
            given(known, extreme.body()).map(it -> it.lowerBounds(target));
        known = least.isEmpty() ? known : known.and(List.of(extreme.result()), least.get());
        first = before;
      }
    }
    for (Literal literal : body) {
      if (NoLaterChange.in(literal, program::relation).orElse(null) instanceof NoLaterChange read) {
        first = Math.min(first, known.lowerBounds(List.of(read.time())).get(0));
      } else if (literal instanceof Literal.Point point && readsAReference(point)) {
        var _ = given(known, point.body());
      }
    }
    return Optional.of(known);
  }

  private boolean readsAReference(Literal.Point point) {
    return Literals.atoms(point.body()).stream()
        .anyMatch(atom -> program.relation(atom.relation()).isReference());
  }

  private static boolean isExtreme(Literal.Aggregate aggregate) {
    return aggregate.fold() == Literal.Fold.MIN || aggregate.fold() == Literal.Fold.MAX;
  }

  /** A start switches a rule off so, if all its answers were final before. */
  private static boolean isFalse(Literal literal) {
    return literal instanceof Literal.Comparison test
        && test.operator() == Literal.Operator.EQUAL
        && test.left() instanceof Term.Numeric left
        && test.right() instanceof Term.Numeric right
        && left.type() == Type.NUMBER
        && left.bits() != right.bits();
  }

  private Optional<LowerBounds> boundsOf(Relation relation) {
    LowerBounds none = LowerBounds.none(relation.columns().size());
    return switch (relation.kind()) {
      case Relation.Derived _ -> Optional.ofNullable(derived.get(relation.name()));
      case Relation.Tick tick -> Optional.of(none.with(0, tick.from().orElse(0)));
      default ->
          Optional.of(
              readsFrom.get(relation.name()) instanceof Long from
                  ? none.with(LookBackAnalysis.clockOf(relation), from)
                  : none);
    };
  }
}
