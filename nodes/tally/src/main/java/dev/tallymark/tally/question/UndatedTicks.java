package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells the questions that {@link FirstTick} may give a start, which cuts all their outputs. */
final class UndatedTicks {
  private UndatedTicks() {}

  /** Whether every answer rests on a tick, and nothing that is read may name a date. */
  static boolean giveEveryAnswer(Analysis question) {
    Dependencies graph = question.needs().dependencies();
    List<String> outputs = question.program().outputs();
    Set<String> read = graph.beneath(outputs, _ -> false);
    var ticking = new HashSet<String>();
    for (String name :
        graph.components().stream().flatMap(List::stream).filter(read::contains).toList()) {
      Relation relation = question.program().relation(name);
      List<Rule> rules = graph.rules(name);
      if (mayHoldDate(relation) || rules.stream().anyMatch(UndatedTicks::isDated)) {
        return false;
      }
      if (relation.kind() instanceof Relation.Tick
          || (relation.kind() instanceof Relation.Derived
              && rules.stream().allMatch(rule -> joins(rule, ticking)))) {
        ticking.add(name);
      }
    }
    return ticking.containsAll(outputs);
  }

  private static boolean joins(Rule rule, Set<String> relations) {
    return rule.body().stream()
        .anyMatch(one -> one instanceof Literal.Atom atom && relations.contains(atom.relation()));
  }

  private static boolean mayHoldDate(Relation table) {
    return (table.kind() instanceof Relation.Static || table.kind() instanceof Relation.Input)
        && table.columns().stream().anyMatch(column -> column.type() != Type.SYMBOL);
  }

  private static boolean isDated(Rule rule) {
    return mayNameDate(rule.head()) || rule.body().stream().anyMatch(UndatedTicks::mayNameDate);
  }

  private static boolean mayNameDate(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> hasDate(atom.arguments());
      case Literal.Range range -> hasDate(List.of(range.from(), range.to()));
      case Literal.Point point -> point.body().stream().anyMatch(UndatedTicks::mayNameDate);
      case Literal.Comparison test -> {
        List<Term> sides = List.of(test.left(), test.right());
        List<Term> free = variables(sides).distinct().toList();
        yield hasDate(sides)
            || (free.size() == 1
                && free.getFirst().type() == Type.TIME
                && sides.stream().noneMatch(UndatedTicks::isPeriodic));
      }
    };
  }

  private static boolean isPeriodic(Term term) {
    return term instanceof Term.Call call && call.functor() == Functor.MODULO;
  }

  /** A constant that is computed counts too, whatever its value. */
  private static boolean hasDate(List<Term> terms) {
    return parts(terms)
        .anyMatch(
            term ->
                (term instanceof Term.Numeric(long bits, Type type)
                        && type != Type.FLOAT
                        && bits >= FirstTick.REAL_TIMES_FROM)
                    || (term instanceof Term.Call call
                        && variables(call.arguments()).findAny().isEmpty()));
  }

  private static Stream<Term> variables(List<Term> terms) {
    return parts(terms).filter(Term.Variable.class::isInstance);
  }

  private static Stream<Term> parts(List<Term> terms) {
    var all = new ArrayList<>(terms);
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i) instanceof Term.Call call) {
        all.addAll(call.arguments());
      }
    }
    return all.stream();
  }
}
