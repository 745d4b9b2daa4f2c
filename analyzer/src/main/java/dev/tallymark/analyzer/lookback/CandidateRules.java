package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Copies the rules for some outputs, so that their candidates follow from the facts between two
 * times. Their negations and aggregates still read whole relations, so each of their rows is true.
 */
final class CandidateRules {
  private CandidateRules() {}

  /** The copied relations have the prefix, and are declared in {@code into}. */
  static List<Rule> of(
      Analysis of,
      List<String> outputs,
      long first,
      long until,
      String prefix,
      Map<String, Relation> into) {
    var copies = new ArrayList<Rule>();
    var copied = new HashSet<>(outputs);
    var pending = new ArrayDeque<>(outputs);
    while (!pending.isEmpty()) {
      Relation relation = of.program().relation(pending.remove());
      String name = prefix + relation.name();
      into.put(
          name, new Relation(name, relation.columns(), new Relation.Derived(), relation.span()));
      for (Rule rule : of.needs().dependencies().rules(relation.name())) {
        var body = new ArrayList<Literal>();
        for (Literal literal : rule.body()) {
          if (!(literal instanceof Literal.Atom atom) || of.needs().timeless(atom)) {
            body.add(literal);
            continue;
          }
          int clock = LookBackAnalysis.clockOf(of.program().relation(atom.relation()));
          if (clock >= 0) {
            body.add(atom);
            body.addAll(between(atom.arguments().get(clock), first, until));
            continue;
          }
          body.add(named(atom, prefix + atom.relation()));
          if (copied.add(atom.relation())) {
            pending.add(atom.relation());
          }
        }
        copies.add(new Rule(named(rule.head(), name), List.copyOf(body), rule.span()));
      }
    }
    return copies;
  }

  static Literal.Atom named(Literal.Atom atom, String relation) {
    return new Literal.Atom(relation, atom.arguments(), atom.span());
  }

  private static List<Literal> between(Term clock, long first, long last) {
    Literal atMost = ImpliedBounds.atMost(clock, last);
    return first == Time.NEVER
        ? List.of(atMost)
        : List.of(ImpliedBounds.atLeast(clock, first), atMost);
  }
}
