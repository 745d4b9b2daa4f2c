package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a rule the clocks that its derived atoms leave out, as {@code customer(p, c)} leaves out
 * the booking's. It then reads a copy of each such relation, with a last column that no clock or
 * wait of the derivation is later than.
 */
final class HiddenClocks {
  private final Needs needs;
  private final Namespace names;
  private final Map<String, String> copies = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  HiddenClocks(Needs needs, Namespace names) {
    this.needs = needs;
    this.names = names;
  }

  /** Those of the copies so far. */
  List<Rule> rules() {
    return List.copyOf(rules);
  }

  Rule shownIn(Rule rule) {
    return hidesAClock(rule.body())
        ? new Rule(rule.head(), rule.body().stream().map(this::shown).toList(), rule.span())
        : rule;
  }

  /** The least of a wait's bounds, as far as that can be shown. Empty if it has none. */
  static Optional<Term> earliest(Wait wait, List<Literal> body, Needs needs) {
    return wait.through().stream()
        .reduce((one, next) -> needs.proves(body, next, one) ? next : one);
  }

  private boolean hidesAClock(List<Literal> body) {
    return needs.settle(body, Variables.of(body)).stream()
        .anyMatch(wait -> wait.through().isEmpty());
  }

  private Literal shown(Literal literal) {
    if (!(literal instanceof Atom atom && hidesAClock(List.of(atom)))) {
      return literal;
    }
    Term latest = names.fresh("latest clock", Type.TIME);
    return new Atom(copyOf(atom.relation()), with(atom.arguments(), latest), atom.span());
  }

  private String copyOf(String name) {
    if (copies.get(name) instanceof String copy) {
      return copy;
    }
    Relation relation = names.relation(name);
    var column = new Column("latest clock", Type.TIME, Column.Role.PLAIN);
    String copy =
        names.declare(
            name + "/timed",
            with(relation.columns(), column),
            new Relation.Derived(),
            relation.span());
    copies.put(name, copy);
    for (Rule rule : needs.dependencies().rules(name)) {
      var body = new ArrayList<Literal>();
      var times = new LinkedHashSet<Term>();
      for (Literal literal : rule.body()) {
        body.add(shown(literal));
        if (body.getLast() instanceof Atom timed && !timed.equals(literal)) {
          times.add(timed.arguments().getLast());
        } else {
          needs.settle(List.of(literal), Variables.of(literal)).stream()
              .flatMap(wait -> earliest(wait, List.of(literal), needs).stream())
              .forEach(times::add);
        }
      }
      Term.Variable latest = names.fresh("latest clock", Type.TIME);
      body.add(Literals.equal(latest, greatest(List.copyOf(times))));
      var head = new Atom(copy, with(rule.head().arguments(), latest), rule.head().span());
      rules.add(new Rule(head, List.copyOf(body), rule.span()));
    }
    return copy;
  }

  private static Term greatest(List<Term> times) {
    return switch (times.size()) {
      case 0 -> new Term.Numeric(Reference.BEGINNING, Type.TIME);
      case 1 -> times.getFirst();
      default -> new Term.Call(Functor.MAX, times, Type.TIME);
    };
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
