package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.NoLaterChange;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives each read of a reference rules of its own, in which its key is known before any row is
 * looked at. The shards can then search one shared copy in place.
 *
 * <pre>
 * asked(x, k, t) :- whatever binds the key and the time.
 * found(x, k, a) :- asked(x, k, t), a = max b : { r(k, b), b &lt; t }.
 * row(x, v)      :- found(x, k, a), r(k, a, v).
 * </pre>
 *
 * As it is written, the read would pair each asker with every earlier row of its key, in a join
 * with all the rule's other atoms.
 *
 * <p>A read that stays in its rule finds its row by that maximum too. Its two atoms may be served
 * by copies that were purged at different times, and "no later change" would then hold of a row
 * whose deletion has gone.
 */
public final class ReferenceReads {
  /** {@code row, row's clock < time, !{ later, row's clock < later's clock < time }} */
  private record Read(Atom row, Variable changed, NoLaterChange last) {
    List<Variable> given() {
      return last.given();
    }
  }

  private final Namespace names;

  /** Of the relations that the program had before this pass. */
  private final Feeds feeds;

  private final Map<Literal.Point, Literal.Point> written;
  private final List<Clause> clauses = new ArrayList<>();

  private ReferenceReads(Draft draft, Namespace names) {
    this.names = names;
    feeds = Feeds.of(draft.program(names));
    written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft, Namespace names) {
    if (names.schema().references().isEmpty()) {
      return draft;
    }
    var pass = new ReferenceReads(draft, names);
    for (Clause clause : draft.clauses()) {
      // A cycle through a point must keep its shape, for the order in which it is decided.
      if (pass.feeds.temporal(clause.rule().head().relation())) {
        pass.clauses.add(clause);
      } else {
        pass.split(clause);
      }
    }
    return new Draft(
        pass.clauses.stream().map(pass::withMaximums).toList(), draft.ranks(), pass.written);
  }

  private Clause withMaximums(Clause clause) {
    List<Literal> body = withMaximums(clause.rule().body());
    return body.equals(clause.rule().body()) ? clause : clause.part(clause.rule().head(), body);
  }

  private List<Literal> withMaximums(List<Literal> body) {
    var changed = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (NoLaterChange.in(literal, names::relation).orElse(null) instanceof NoLaterChange last) {
        Literal.Aggregate latest = last.latest(names.fresh("latest", Type.TIME));
        written.put(latest, last.negation());
        changed.addAll(List.of(latest, Literals.equal(latest.result(), last.changed())));
      } else if (literal instanceof Literal.Point point
          && withMaximums(point.body()) instanceof List<Literal> inner
          && !inner.equals(point.body())) {
        Literal.Point other = Points.with(point, inner);
        written.put(other, written.getOrDefault(point, point));
        changed.add(other);
      } else {
        changed.add(literal);
      }
    }
    return List.copyOf(changed);
  }

  private void split(Clause clause) {
    List<Literal> body = clause.rule().body();
    for (boolean changed = true; changed; ) {
      List<Literal> before = body;
      List<Read> reads = before.stream().flatMap(one -> readOf(one, before).stream()).toList();
      body =
          reads.stream()
              .flatMap(read -> without(read, reads, clause, before).stream())
              .findFirst()
              .or(
                  () ->
                      reads.stream()
                          .flatMap(read -> listing(read, reads, clause, before).stream())
                          .findFirst())
              .orElse(before);
      changed = !body.equals(before);
    }
    body =
        body.stream()
            .map(
                literal ->
                    literal instanceof Literal.Point point ? hoisted(point, clause) : literal)
            .toList();
    clauses.add(
        body.equals(clause.rule().body()) ? clause : clause.part(clause.rule().head(), body));
  }

  /**
   * Where a point reads a reference for each of its own facts, that becomes a rule. The facts then
   * go to their keys' shards, and not all to the one where the point is decided.
   */
  private Literal.Point hoisted(Literal.Point point, Clause clause) {
    List<Literal> body = point.body();
    List<Read> reads = body.stream().flatMap(one -> readOf(one, body).stream()).toList();
    for (Literal fact : body) {
      if (!(fact instanceof Atom) || feeds.fixed(fact) || readsOnlyReferences(fact)) {
        continue;
      }
      var schedule = new Schedule(body.stream().distinct().toList());
      schedule.take(fact);
      var taken = new ArrayList<>(List.of(fact));
      taken.addAll(
          schedule.takeAll(
              literal ->
                  literal instanceof Atom
                      ? reads.stream()
                          .anyMatch(
                              read ->
                                  read.row.equals(literal)
                                      && schedule.bound().containsAll(read.given()))
                      : literal instanceof Comparison || readsOnlyReferences(literal)));
      if (Literals.atoms(taken).stream().anyMatch(atom -> hasKeyOfItsOwn(atom, point))) {
        Set<Variable> used = Points.read(point);
        used.addAll(Points.counted(point));
        Atom head = names.declare(clause.name("read"), schedule.live(used), taken, clause.span());
        split(clause.part(head, taken));
        Literal.Point shorter =
            Points.with(point, Stream.concat(Stream.of(head), schedule.rest().stream()).toList());
        written.put(shorter, point);
        return shorter;
      }
    }
    return point;
  }

  private boolean readsOnlyReferences(Literal literal) {
    List<Atom> atoms = Literals.atoms(List.of(literal));
    return !atoms.isEmpty()
        && atoms.stream().allMatch(atom -> names.relation(atom.relation()).isReference());
  }

  private boolean hasKeyOfItsOwn(Atom atom, Literal.Point point) {
    Relation relation = names.relation(atom.relation());
    return relation.isReference()
        && atom.arguments().get(Subjects.columnOf(relation)) instanceof Variable key
        && !point.outer().contains(key);
  }

  private Optional<Read> readOf(Literal literal, List<Literal> body) {
    if (!(NoLaterChange.in(literal, names::relation).orElse(null) instanceof NoLaterChange last
        && last.changed() instanceof Variable changed
        && !last.given().contains(changed)
        && body.stream().anyMatch(one -> isLess(one, changed, last.time())))) {
      return Optional.empty();
    }
    Atom later = last.later();
    Reference reference = Reference.of(names.relation(later.relation()));
    return body.stream()
        .flatMap(one -> one instanceof Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(atom -> atom.relation().equals(later.relation()))
        .filter(atom -> atom.arguments().get(reference.clock()).equals(changed))
        .filter(
            atom ->
                reference.key().stream()
                    .allMatch(
                        column ->
                            atom.arguments().get(column).equals(later.arguments().get(column))))
        .findFirst()
        .map(row -> new Read(row, changed, last));
  }

  private static boolean isRowOf(Literal literal, List<Read> reads) {
    return reads.stream().anyMatch(read -> read.row.equals(literal));
  }

  private static boolean isLess(Literal literal, Term left, Term right) {
    return literal instanceof Comparison test
        && test.operator() == Operator.LESS
        && test.left().equals(left)
        && test.right().equals(right);
  }

  /** The body with one atom for the read and what binds its key. Empty if nothing else does. */
  private Optional<List<Literal>> without(
      Read read, List<Read> reads, Clause clause, List<Literal> body) {
    var schedule = new Schedule(body.stream().distinct().toList());
    List<Literal> asking = asking(read, reads, schedule);
    if (!schedule.bound().containsAll(read.given()) || schedule.bound().contains(read.changed)) {
      return Optional.empty();
    }
    Set<Variable> shown = Variables.of(clause.rule().head());
    Literal.Aggregate latest = read.last.latest(read.changed);
    written.put(latest, read.last.negation());
    var finding = new ArrayList<Literal>();
    if (!asking.isEmpty()) {
      finding.add(derive(clause, "asked", schedule.live(shown), asking));
    }
    finding.add(latest);
    schedule.take(read.last.negation());

    Atom found = derive(clause, "found", schedule.live(shown), finding);
    schedule.take(read.row);
    var joined = new ArrayList<Literal>(List.of(found, read.row));
    joined.addAll(schedule.takeAll(Comparison.class::isInstance));
    var rest = new ArrayList<Literal>();
    rest.add(derive(clause, "row", schedule.live(shown), joined));
    rest.addAll(schedule.rest());
    return Optional.of(rest);
  }

  /**
   * For a read whose key nothing binds: the body with one atom for what binds its time, and for the
   * subjects that have had such a row. Only those then leave the shared copy. If it looks for a
   * value, the atom is only for what binds that and the time.
   */
  private Optional<List<Literal>> listing(
      Read read, List<Read> reads, Clause clause, List<Literal> body) {
    var schedule = new Schedule(body.stream().distinct().toList());
    List<Literal> asking = asking(read, reads, schedule);
    Term subject = read.row.arguments().get(Subjects.columnOf(names.relation(read.row.relation())));
    boolean isFoundByAValue =
        body.stream()
            .filter(one -> one instanceof Atom && !one.equals(read.row))
            .filter(one -> !isRowOf(one, reads))
            .anyMatch(one -> !Collections.disjoint(Variables.of(one), Variables.of(read.row)));
    if (isFoundByAValue && Literals.atoms(asking).size() > 1) {
      var rest = new ArrayList<Literal>();
      rest.add(derive(clause, "asked", schedule.live(Variables.of(clause.rule().head())), asking));
      rest.addAll(schedule.rest());
      return Optional.of(rest);
    }
    if (!(subject instanceof Variable listed)
        || isFoundByAValue
        || schedule.bound().contains(listed)
        || !schedule.bound().containsAll(Variables.of(read.last.time()))) {
      return Optional.empty();
    }
    var own = new HashMap<Variable, Variable>(Map.of(listed, listed));
    var apart = Substitution.by(one -> own.computeIfAbsent(one, _ -> names.fresh("_", one.type())));
    var rule = new ArrayList<Literal>(asking);
    rule.add(apart.apply(read.row));
    rule.add(
        new Comparison(
            Operator.LESS, apart.apply(read.changed), read.last.time(), read.row.span()));
    var row = new ArrayList<>(schedule.live(Variables.of(clause.rule().head())));
    row.add(listed);
    var rest = new ArrayList<Literal>(List.of(derive(clause, "listed", row, rule)));
    rest.addAll(schedule.rest());
    return Optional.of(rest);
  }

  /** Takes what is connected to the read's key and time, but for the rows of references. */
  private static List<Literal> asking(Read read, List<Read> reads, Schedule schedule) {
    var wanted = new HashSet<>(read.given());
    for (int before = -1; before != wanted.size(); ) {
      before = wanted.size();
      for (Literal literal : schedule.rest()) {
        Set<Variable> own = Variables.of(literal);
        if (reads.stream()
                .noneMatch(other -> other.row.equals(literal) || own.contains(other.changed))
            && !Collections.disjoint(own, wanted)) {
          wanted.addAll(own);
        }
      }
    }
    return schedule.takeAll(
        literal -> {
          Set<Variable> own = Variables.of(literal);
          return wanted.containsAll(own)
              && reads.stream().noneMatch(other -> other.row.equals(literal));
        });
  }

  private Atom derive(Clause clause, String purpose, List<Variable> row, List<Literal> body) {
    Atom head = names.declare(clause.name(purpose), row, body, clause.span());
    clauses.add(clause.part(head, body));
    return head;
  }
}
