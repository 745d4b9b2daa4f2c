package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Has each depot count or sum its own facts, and the shard add up the depots' results (I5). A
 * partial result is sent once its window is closed at its depot, and is keyed by that depot. It is
 * exact only if what is counted includes the owner: else a parcel seen at two depots counts twice.
 */
public final class PartialAggregates {
  private final Analysis analysis;
  private final Namespace names;
  private final Homes homes;
  private final List<Clause> clauses = new ArrayList<>();
  private final Map<Point, Point> written;

  private PartialAggregates(Draft draft, Analysis analysis, Namespace names) {
    this.analysis = analysis;
    this.names = names;
    this.homes = draft.homes(analysis.needs(), names);
    this.written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Analysis analysis, Namespace names) {
    var pass = new PartialAggregates(draft, analysis, names);
    draft.clauses().forEach(pass::rewrite);
    return new Draft(pass.clauses, draft.ranks(), pass.written);
  }

  private void rewrite(Clause clause) {
    boolean local = homes.local(clause.rule().body());
    var body = new ArrayList<Literal>();
    for (Literal literal : clause.rule().body()) {
      if (!local
          && literal instanceof Aggregate aggregate
          && addsUp(aggregate)
          && !StreamThresholds.streams(aggregate, clause, analysis)) {
        body.add(owner(aggregate).map(owner -> split(clause, aggregate, owner)).orElse(aggregate));
      } else {
        body.add(literal);
      }
    }
    clauses.add(clause.part(clause.rule().head(), body));
  }

  /** A float sum does not: its parts would each be rounded. */
  private static boolean addsUp(Aggregate aggregate) {
    return aggregate.fold() == Literal.Fold.COUNT
        || (aggregate.fold() == Literal.Fold.SUM
            && aggregate.result().type() != Type.FLOAT
            && aggregate.target().orElseThrow() instanceof Variable);
  }

  /** The term for the depot that has a binding, if each depot can work out its share alone. */
  private Optional<Term> owner(Aggregate aggregate) {
    var alone = new Schedule(aggregate.body());
    alone.takeAll(_ -> true);
    if (!alone.rest().isEmpty()
        || !alone.bound().containsAll(aggregate.outer())
        || !homes.local(aggregate.body())
        || !Literals.points(aggregate.body()).stream().allMatch(homes.feeds()::fixed)) {
      return Optional.empty();
    }
    Set<Variable> identity = new HashSet<>(aggregate.over());
    identity.addAll(aggregate.outer());
    return homes.owners(aggregate.body()).stream()
        .filter(owner -> identity.containsAll(Variables.of(owner)))
        .filter(owner -> arrivesInTime(aggregate, owner))
        .findFirst();
  }

  /**
   * Whether the whole's need covers that of every share. It does if both are one wait, because a
   * depot that has a share is among those waited for. With several it may be in only one of them.
   */
  private boolean arrivesInTime(Aggregate whole, Term owner) {
    List<Wait> share = analysis.needs().settle(whole.body(), group(whole, owner));
    return analysis.needs().need(written.getOrDefault(whole, whole)).size() == 1
        && share.size() == 1
        && share.getFirst() instanceof Wait.Close(_, Wait.One(var depot), var through)
        && depot.equals(owner)
        && !through.isEmpty();
  }

  private Aggregate split(Clause clause, Aggregate whole, Term owner) {
    Set<Variable> group = group(whole, owner);
    Variable share =
        names.fresh(whole.fold().name().toLowerCase(Locale.ROOT), whole.result().type());
    var apart = new HashMap<Variable, Variable>();
    for (Variable variable : Variables.deep(whole.body())) {
      if (!group.contains(variable)) {
        apart.put(variable, names.fresh(variable.name(), variable.type()));
      }
    }
    // A depot has a share in the groups for which it has a binding.
    var body = new ArrayList<>(Substitution.of(apart).body(whole.body()));
    body.add(
        new Aggregate(
            share,
            whole.fold(),
            whole.target(),
            whole.over().stream().filter(variable -> !group.contains(variable)).toList(),
            List.copyOf(group),
            whole.body(),
            whole.span()));
    var row = new ArrayList<>(group);
    row.add(share);
    Atom shares = names.declare(clause.name("share"), row, body, clause.span());
    clauses.add(clause.part(shares, body));

    row.removeAll(whole.outer());
    var total =
        new Aggregate(
            whole.result(),
            Literal.Fold.SUM,
            Optional.of(share),
            List.copyOf(row),
            whole.outer(),
            List.of(new Atom(shares.relation(), shares.arguments(), whole.span())),
            whole.span());
    written.put(total, whole);
    return total;
  }

  private static Set<Variable> group(Aggregate aggregate, Term owner) {
    var group = new LinkedHashSet<>(aggregate.outer());
    group.addAll(Variables.of(owner));
    return group;
  }
}
