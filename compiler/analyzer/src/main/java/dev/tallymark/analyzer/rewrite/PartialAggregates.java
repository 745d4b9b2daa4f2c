package dev.tallymark.analyzer.rewrite;

import static dev.tallymark.analyzer.rewrite.Points.isExtreme;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Has each depot fold its own facts, and the shard fold the depots' results (I5). A partial result
 * is sent once its window is closed at its depot, and is keyed by that depot. A count or a sum is
 * exact only if what is counted includes the owner: else a parcel seen at two depots counts twice.
 * A minimum or a maximum always is.
 */
public final class PartialAggregates {
  private final Draft draft;
  private final Analysis analysis;
  private final Namespace names;
  private final Homes homes;
  private final List<Clause> clauses = new ArrayList<>();
  private final Map<Point, Point> written;

  /**
   * Those that the shards make from rows which they have anyway. A sliding window still needs its
   * panes.
   */
  private final Predicate<Aggregate> isLeftWhole;

  private PartialAggregates(Draft draft, Analysis analysis, Layout layout, Namespace names) {
    this.draft = draft;
    this.analysis = analysis;
    this.names = names;
    this.homes = draft.homes(analysis.needs(), names);
    this.written = new HashMap<>(draft.written());
    if (layout instanceof Layout.Fleet fleet && fleet.localWork() == LocalWork.ALL_ON_SHARDS) {
      var narrowness = new Narrowness(homes.feeds(), names);
      isLeftWhole =
          aggregate ->
              isExtreme(aggregate)
                  || narrowness.isNarrow(aggregate.body())
                  || Groups.of(aggregate).filter(groups -> groups.choice().isEmpty()).isPresent();
    } else {
      isLeftWhole = _ -> false;
    }
  }

  public static Draft apply(Draft draft, Analysis analysis, Layout layout, Namespace names) {
    var pass = new PartialAggregates(draft, analysis, layout, names);
    draft.clauses().forEach(pass::rewrite);
    return new Draft(pass.clauses, draft.ranks(), pass.written);
  }

  private void rewrite(Clause clause) {
    List<Literal> body = clause.rule().body();
    clauses.add(
        clause.part(clause.rule().head(), homes.local(body) ? body : rewrite(clause, body)));
  }

  private List<Literal> rewrite(Clause clause, List<Literal> literals) {
    var body = new ArrayList<Literal>();
    for (Literal literal : literals) {
      if (literal instanceof Aggregate aggregate
          && aggregate.fold().isDistributive()
          && !isLeftWhole.test(aggregate)
          && !StreamThresholds.streams(aggregate, clause, analysis)
          && !(isExtreme(aggregate) && savesNothing(aggregate, clause))) {
        body.add(split(clause, aggregate).orElse(aggregate));
      } else if (literal instanceof Literal.Negation test && Points.onlyTestsAggregates(test)) {
        Point inShares = Points.with(test, rewrite(clause, test.body()));
        if (!inShares.equals(test)) {
          written.put(inShares, test);
        }
        body.add(inShares);
      } else {
        body.add(literal);
      }
    }
    return body;
  }

  /** Where the rule looks for the rows at which the extreme is reached, they all travel anyway. */
  private static boolean savesNothing(Aggregate extreme, Clause clause) {
    List<Literal> body = clause.rule().body();
    Set<Variable> ofRows = Variables.of(body.stream().filter(Atom.class::isInstance).toList());
    return body.stream()
        .anyMatch(
            literal ->
                literal instanceof Comparison(var operator, var left, var right, _)
                    && operator == Operator.EQUAL
                    && right.equals(extreme.result())
                    && !Collections.disjoint(Variables.of(left), ofRows));
  }

  private Optional<Aggregate> split(Clause clause, Aggregate asked) {
    Aggregate whole =
        isExtreme(asked) && homes.owners(asked.body()).isEmpty() ? unfolded(asked) : asked;
    if (!(Groups.of(whole).orElse(null) instanceof Groups groups)
        || !homes.local(groups.members())
        || !Literals.points(whole.body()).stream().allMatch(homes.feeds()::fixed)
        || !isOneWait(analysis.needs().need(draft.asWritten(asked)))) {
      return Optional.empty();
    }
    var identity = new HashSet<>(whole.over());
    identity.addAll(whole.outer());
    Optional<Aggregate> total =
        homes.owners(groups.members()).stream()
            .filter(owner -> isExtreme(whole) || identity.containsAll(Variables.of(owner)))
            .filter(owner -> arrivesInTime(groups, owner))
            .findFirst()
            .map(owner -> split(clause, whole, groups, owner));
    total.ifPresent(point -> written.put(point, asked));
    return total;
  }

  /**
   * Replaces a relation that does not say which depot derived a tuple by its one rule, which does.
   * Repeats may result, which a minimum or a maximum does not notice.
   */
  private Aggregate unfolded(Aggregate extreme) {
    var body = new ArrayList<Literal>();
    for (Literal literal : extreme.body()) {
      if (literal instanceof Atom atom
          && selection(atom.relation()).orElse(null) instanceof Rule rule) {
        Rule copy = names.apart(List.of()).apply(rule);
        body.addAll(copy.body());
        for (int i = 0; i < atom.arguments().size(); i++) {
          body.add(Literals.equal(atom.arguments().get(i), copy.head().arguments().get(i)));
        }
      } else {
        body.add(literal);
      }
    }
    return (Aggregate) Points.with(extreme, body);
  }

  /** The relation's only rule, if that reads nothing that changes but streams. */
  private Optional<Rule> selection(String relation) {
    List<Rule> rules = homes.feeds().dependencies().rules(relation);
    return rules.size() == 1
            && homes.local(relation)
            && rules.getFirst().body().stream()
                .allMatch(
                    l ->
                        homes.feeds().fixed(l)
                            || (l instanceof Atom atom && names.isStream(atom.relation())))
        ? Optional.of(rules.getFirst())
        : Optional.empty();
  }

  /**
   * Whether the whole's need covers that of every share. It does if both are one wait, because a
   * depot that has a share is among those waited for. With several it may be in only one of them.
   */
  private boolean arrivesInTime(Groups groups, Term owner) {
    List<Wait> share = analysis.needs().settle(groups.members(), group(groups, owner));
    return isOneWait(share)
        && share.getFirst() instanceof Wait.Close(_, Wait.One(var depot), _)
        && depot.equals(owner)
        && share.stream().noneMatch(wait -> wait.through().isEmpty());
  }

  /** Under a lateness, the same depots must also close the stream's companion. */
  private boolean isOneWait(List<Wait> need) {
    return need.size() == 1
        || (need.size() == 2
            && need.getFirst() instanceof Wait.Close(var stream, var owners, _)
            && need.getLast() instanceof Wait.Close late
            && late.stream().equals(Schema.companionOf(stream))
            && owners.equals(late.owners())
            && LateUnions.areIn(analysis.program()));
  }

  private Aggregate split(Clause clause, Aggregate whole, Groups groups, Term owner) {
    Set<Variable> group = group(groups, owner);
    // The parts of a float sum must not be rounded, so they travel spelled out in full.
    boolean spelled = whole.fold() == Literal.Fold.SUM && whole.result().type() == Type.FLOAT;
    Variable share =
        names.fresh(
            whole.fold().name().toLowerCase(Locale.ROOT),
            spelled ? Type.SYMBOL : whole.result().type());
    // A depot has a share in the groups for which it has a binding.
    var body = new ArrayList<>(names.apart(group).body(groups.members()));
    body.add(
        new Aggregate(
            share,
            whole.fold(),
            whole.target(),
            whole.over().stream().filter(variable -> !group.contains(variable)).toList(),
            List.copyOf(group),
            groups.members(),
            whole.span()));
    var row = new ArrayList<>(group);
    row.add(share);
    Atom shares = names.declare(clause.name("share"), row, body, clause.span());
    clauses.add(clause.part(shares, body));
    row.removeAll(whole.outer());
    var chosen = new ArrayList<>(groups.choice());
    chosen.addFirst(new Atom(shares.relation(), shares.arguments(), whole.span()));
    return new Aggregate(
        whole.result(),
        isExtreme(whole) ? whole.fold() : Literal.Fold.SUM,
        Optional.of(share),
        List.copyOf(row),
        whole.outer(),
        List.copyOf(chosen),
        whole.span());
  }

  private static Set<Variable> group(Groups groups, Term owner) {
    var group = new LinkedHashSet<>(groups.key());
    group.addAll(Variables.of(owner));
    return group;
  }
}
