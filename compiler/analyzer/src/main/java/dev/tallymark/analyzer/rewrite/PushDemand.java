package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Derives only the tuples that something asks about, so that {@code !path(w, "d000", d)} does not
 * build all pairs. This is the part of magic sets whose demand is known before any fact is: it
 * needs no message against the flow, and cannot break a stratification.
 */
public final class PushDemand {
  private final Demand demand;
  private final Namespace names;
  private final List<Clause> clauses = new ArrayList<>();
  private final Map<Set<Demand.Asked>, String> lists = new HashMap<>();

  private PushDemand(Draft draft, Namespace names) {
    this.demand = new Demand(draft.program(names));
    this.names = names;
  }

  public static Draft apply(Draft draft, Namespace names) {
    var pass = new PushDemand(draft, names);
    draft.clauses().forEach(pass::restrict);
    return new Draft(pass.clauses, draft.ranks(), draft.written());
  }

  private void restrict(Clause clause) {
    Atom head = clause.rule().head();
    var body = new ArrayList<>(clause.rule().body());
    for (int i = 0; i < head.arguments().size(); i++) {
      if (head.arguments().get(i) instanceof Variable variable) {
        demand
            .of(head.relation(), i)
            .filter(asked -> worthTesting(variable, asked, clause.rule().body()))
            .ifPresent(asked -> body.add(test(variable, asked, clause)));
      }
    }
    clauses.add(clause.part(head, body));
  }

  /** Whether an atom binds the variable, and none that is restricted in the same way already. */
  private boolean worthTesting(Variable variable, Set<Demand.Asked> asked, List<Literal> body) {
    boolean bound = false;
    for (Literal literal : body) {
      if (literal instanceof Atom atom && atom.arguments().contains(variable)) {
        bound = true;
        int column = atom.arguments().indexOf(variable);
        if (demand.of(atom.relation(), column).equals(Optional.of(asked))) {
          return false;
        }
      }
    }
    return bound;
  }

  private Literal test(Variable variable, Set<Demand.Asked> asked, Clause clause) {
    if (asked.size() == 1 && asked.iterator().next() instanceof Demand.Constant(var value)) {
      return Literals.equal(variable, value);
    }
    String list = lists.computeIfAbsent(asked, _ -> list(variable, asked, clause));
    return new Atom(list, List.of(variable), clause.span());
  }

  /** A static relation with the values that are asked about. */
  private String list(Variable variable, Set<Demand.Asked> asked, Clause clause) {
    Span span = clause.span();
    String list =
        names
            .declare(clause.name("demand"), List.of(variable), clause.rule().body(), span)
            .relation();
    for (Demand.Asked values : asked) {
      if (values instanceof Demand.Constant(var value)) {
        clauses.add(clause.part(new Atom(list, List.of(value), span), List.of()));
      } else if (values instanceof Demand.Listed(var relation, int column)) {
        Atom all = names.whole(relation);
        clauses.add(
            clause.part(new Atom(list, List.of(all.arguments().get(column)), span), List.of(all)));
      }
    }
    return list;
  }
}
