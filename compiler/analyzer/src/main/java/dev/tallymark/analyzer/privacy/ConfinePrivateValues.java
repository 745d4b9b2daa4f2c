package dev.tallymark.analyzer.privacy;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Draft;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Schedule;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Moves the literals that private variables connect into a relation that a depot derives alone, and
 * that has only their public variables. Where an aggregate tells bindings apart by a private value,
 * the depot numbers them instead: 1 to n says how many there are, and nothing of which is which.
 */
final class ConfinePrivateValues {
  private final Homes homes;
  private final Namespace names;
  private final List<Clause> clauses = new ArrayList<>();
  private final List<Step.Rank> ranks = new ArrayList<>();
  private final Map<Point, Point> written = new HashMap<>();
  private final Set<Diagnostic> refusals = new LinkedHashSet<>();

  private ConfinePrivateValues(Homes homes, Namespace names) {
    this.homes = homes;
    this.names = names;
  }

  static Result<Draft> apply(Draft draft, PrivateColumns columns, Homes homes, Namespace names) {
    var pass = new ConfinePrivateValues(homes, names);
    pass.ranks.addAll(draft.ranks());
    pass.written.putAll(draft.written());
    for (Clause clause : draft.clauses()) {
      Rule rule = clause.rule();
      if (homes.local(rule.body())) {
        pass.clauses.add(clause);
        continue;
      }
      var scope = pass.new Scope(clause, columns.variables(rule.body()), rule.body());
      scope.used.addAll(Variables.of(rule.head()));
      clause.order().ifPresent(order -> scope.used.addAll(Variables.of(order)));
      List<Literal> body = scope.confine();
      pass.clauses.add(clause.part(rule.head(), body));
    }
    return Result.of(new Draft(pass.clauses, pass.ranks, pass.written), List.copyOf(pass.refusals));
  }

  /** One body: a rule's or a point's. */
  private final class Scope {
    private final Clause clause;
    private final Map<Variable, String> secrets;
    private final List<Literal> original;

    /** Read by what surrounds the body. */
    private final Set<Variable> used = new LinkedHashSet<>();

    /** The variables whose bindings the surrounding aggregate counts. */
    private final Set<Variable> counted = new LinkedHashSet<>();

    /** Those, and the outer variables: all that is the same within one counted binding. */
    private final Set<Variable> identity = new LinkedHashSet<>();

    private final List<Literal> selected = new ArrayList<>();
    private List<Literal> rest;

    Scope(Clause clause, Map<Variable, String> secrets, List<Literal> body) {
      this.clause = clause;
      this.secrets = secrets;
      this.original = body;
      this.rest = body;
    }

    List<Literal> confine() {
      var seen = new HashSet<Literal>();
      for (Literal literal : original) {
        if (rest.contains(literal) && !seen.contains(literal) && !secretsOf(literal).isEmpty()) {
          List<Literal> connected = connected(literal);
          seen.addAll(connected);
          confine(connected);
        }
      }
      var body = new ArrayList<>(selected);
      for (Literal literal : rest) {
        boolean open = literal instanceof Point && secretsOf(literal).isEmpty();
        body.add(open ? inside((Point) literal) : literal);
      }
      return body;
    }

    private Point inside(Point point) {
      var inner = new Scope(clause, secrets, point.body());
      inner.used.addAll(Points.read(point));
      inner.counted.addAll(Points.counted(point));
      inner.identity.addAll(inner.counted);
      inner.identity.addAll(point.outer());
      List<Literal> body = inner.confine();
      Point confined =
          Points.counted(point).isEmpty()
              ? Points.with(point, body)
              : Points.with(point, body, inner.counted);
      if (!confined.equals(point)) {
        written.put(confined, point);
      }
      return confined;
    }

    private void confine(List<Literal> connected) {
      Set<Variable> shared = Variables.of(connected);
      shared.retainAll(secrets.keySet());
      boolean numbered = !Collections.disjoint(shared, counted);
      if (!numbered && Literals.atoms(connected).size() == 1) {
        return; // A filter: the projection that every atom gets will cut the column off.
      }
      String source = requireNonNull(secrets.get(shared.iterator().next()));
      if (!homes.local(connected)) {
        refusals.add(Refusals.joined(source, stranger(connected)));
        return;
      }
      var schedule = new Schedule(rest);
      List<Literal> body = take(connected, schedule);
      for (Literal literal : connected) {
        if (!body.contains(literal)) {
          refusals.add(Refusals.correlated(source, literal.span()));
          return;
        }
      }
      Set<Variable> outside = Variables.of(selected);
      outside.addAll(used);
      if (numbered) {
        number(body, schedule, outside, source);
      } else {
        outside.addAll(counted);
        selected.add(define("selected", schedule.live(outside), body));
      }
      rest = schedule.rest();
    }

    /** The connected literals with their filters, and if need be what binds their variables. */
    private List<Literal> take(List<Literal> connected, Schedule schedule) {
      Predicate<Literal> near =
          literal ->
              connected.contains(literal)
                  || (literal instanceof Literal.Comparison && secretsOf(literal).isEmpty());
      List<Literal> body = schedule.takeAll(near);
      if (!body.containsAll(connected)) {
        body.addAll(schedule.takeAll(near.or(literal -> canJoin(connected, literal))));
      }
      return body;
    }

    private boolean canJoin(List<Literal> connected, Literal literal) {
      var together = new ArrayList<>(connected);
      together.add(literal);
      // Another literal's private variables must go wholly with it, or stay wholly behind.
      return homes.local(together)
          && Collections.disjoint(secretsOf(literal), counted)
          && connected(literal).size() == 1;
    }

    private void number(
        List<Literal> body, Schedule schedule, Set<Variable> outside, String source) {
      Set<Variable> determined =
          Variables.bound(
              original.stream()
                  .filter(l -> l instanceof Literal.Comparison || l instanceof Point)
                  .toList(),
              identity);
      var group = new LinkedHashSet<>(schedule.live(outside));
      Optional<Term> owner =
          homes.owners(body).stream()
              .filter(term -> determined.containsAll(Variables.of(term)))
              .findFirst();
      if (owner.isEmpty() || !determined.containsAll(group)) {
        refusals.add(Refusals.counted(source, body.getFirst().span()));
        return;
      }
      group.addAll(Variables.of(owner.get()));
      var member = new LinkedHashSet<>(group);
      schedule.bound().stream().filter(counted::contains).forEach(member::add);
      Atom members = define("counted", member, body);
      group.add(names.fresh("ordinal", Type.NUMBER));
      Atom head = names.declare(clause.name("numbered"), group, body, clause.span());
      ranks.add(new Step.Rank(head, members));
      counted.removeAll(member);
      counted.addAll(group);
      selected.add(head);
    }

    private Atom define(String purpose, Collection<Variable> row, List<Literal> body) {
      Atom head = names.declare(clause.name(purpose), row, body, clause.span());
      clauses.add(clause.part(head, body));
      return head;
    }

    /** The literals that share private variables with this one, directly or through others. */
    private List<Literal> connected(Literal start) {
      Set<Variable> shared = secretsOf(start);
      for (int before = 0; before != shared.size(); ) {
        before = shared.size();
        for (Literal literal : rest) {
          if (!Collections.disjoint(secretsOf(literal), shared)) {
            shared.addAll(secretsOf(literal));
          }
        }
      }
      return rest.stream()
          .filter(l -> l.equals(start) || !Collections.disjoint(secretsOf(l), shared))
          .toList();
    }

    private Set<Variable> secretsOf(Literal literal) {
      Set<Variable> variables = Variables.of(literal);
      variables.retainAll(secrets.keySet());
      return variables;
    }

    /** The first atom that has no owner in common with those before it. */
    private Span stranger(List<Literal> connected) {
      List<Atom> atoms = Literals.atoms(connected);
      for (int count = 2; count < atoms.size(); count++) {
        if (homes.owners(atoms.subList(0, count)).isEmpty()) {
          return atoms.get(count - 1).span();
        }
      }
      return atoms.getLast().span();
    }
  }
}
