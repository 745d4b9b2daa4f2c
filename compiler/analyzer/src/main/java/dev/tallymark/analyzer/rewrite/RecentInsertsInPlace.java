package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes the last day out of a state whose deletes read it, such as the latest status of each
 * parcel. Such a state changes with nearly every fact, and each program would keep it for itself.
 *
 * <p>A delete reads the state only to name what it deletes, and deleting what is absent does
 * nothing. So an insert holds until the first fact that the delete's rule selects. A read searches
 * the facts of the last day for that, which lie in an arrangement. The state gets only the inserts
 * that have held for a day, and gets them a day late.
 *
 * <p>A plan that reads only the store keeps no state at all, if few facts read it. Each of those
 * then searches all the facts of its key. A fleet chooses such a plan where it keeps them anyway.
 */
public final class RecentInsertsInPlace {
  private static final Term DAY = new Term.Numeric(86_400_000, Type.TIME);

  /** Each reader is doubled, so a rule that read many such states would grow exponentially. */
  private static final int MAX_READERS = 8;

  /** The four literals by which a rule reads a state, and the atom of its inserts among them. */
  private record Read(Atom insert, NoneBetween inserts, NoneBetween deletes) {
    List<Term> key() {
      return insert.arguments().subList(0, insert.arguments().size() - 1);
    }

    List<Literal> removedFrom(List<Literal> body) {
      return body.stream().filter(l -> !Variables.of(l).contains(inserts.from())).toList();
    }
  }

  /** A rule that selects facts of one stream, and whose head ends with their clock. */
  private record Selection(Atom head, List<Literal> body) {}

  private final Namespace names;
  private final Map<Point, Point> written;
  private final boolean readsOnlyTheStore;
  private Draft draft;

  private RecentInsertsInPlace(Draft draft, LocalWork localWork, Namespace names) {
    readsOnlyTheStore = localWork == LocalWork.ALL_ON_SHARDS;
    this.draft = draft;
    this.names = names;
    written = new HashMap<>(draft.written());
  }

  /** {@code needs} is that of the program as it was written. */
  public static Draft apply(Draft draft, Needs needs, LocalWork localWork, Namespace names) {
    var pass = new RecentInsertsInPlace(draft, localWork, names);
    List<Clause> deleting =
        draft.clauses().stream()
            .filter(clause -> headOf(clause).startsWith("-") && clause.order().isPresent())
            .toList();
    if (!deleting.isEmpty()) {
      Homes homes = draft.homes(needs, names);
      deleting.stream().filter(one -> !homes.local(one.rule().body())).forEach(pass::rewrite);
    }
    return pass.draft;
  }

  private void rewrite(Clause deleting) {
    String deletes = headOf(deleting);
    String inserts = "+" + deletes.substring(1);
    List<Clause> inserting = definitions(inserts);
    List<Clause> readers =
        draft.clauses().stream()
            .filter(clause -> !clause.equals(deleting) && uses(clause, inserts, deletes) > 0)
            .toList();
    if (inserting.size() != 1
        || readers.size() > MAX_READERS
        || !definitions(deletes).equals(List.of(deleting))
        || !readers.stream().allMatch(reader -> readsByKey(reader, inserts, deletes))
        || !(selection(inserting.getFirst(), inserting.getFirst().rule().body()).orElse(null)
            instanceof Selection insert)
        || !(withoutOwnRead(deleting, inserts).orElse(null) instanceof Selection delete)) {
      return;
    }
    var clauses = new ArrayList<>(draft.clauses());
    if (readsOnlyTheStore && readers.stream().allMatch(this::isForFewFacts)) {
      for (Clause reader : readers) {
        Read read = readOf(reader, inserts, deletes).orElseThrow();
        clauses.set(clauses.indexOf(reader), searching(reader, read, insert, delete, List.of()));
      }
      draft = new Draft(clauses, draft.ranks(), written);
      return;
    }
    clauses.set(clauses.indexOf(inserting.getFirst()), delayed(inserting.getFirst(), delete));
    for (Clause reader : readers) {
      Read read = readOf(reader, inserts, deletes).orElseThrow();
      clauses.add(searching(reader, read, insert, delete, List.of(isOfTheLastDay(read))));
      // Which insert is the last in the state now depends on the deletes too.
      written.put(read.inserts.negation(), wholeRead(read));
    }
    draft = new Draft(clauses, draft.ranks(), written);
  }

  /** The rule for the inserts that no delete has followed within a day. */
  private Clause delayed(Clause inserting, Selection delete) {
    Atom head = inserting.rule().head();
    Term time = head.arguments().getLast();
    List<Term> key = head.arguments().subList(0, head.arguments().size() - 1);
    Variable later = names.fresh("held", Type.TIME);
    var body = new ArrayList<>(inserting.rule().body());
    body.add(noDelete(delete, key, time, Operator.LESS_OR_EQUAL, dayAfter(time), head.span()));
    body.add(Literals.equal(later, dayAfter(time)));
    return inserting.part(new Atom(head.relation(), withLast(key, later), head.span()), body);
  }

  /** If every fact of a key read all its earlier ones, a key that lives long would be quadratic. */
  private boolean isForFewFacts(Clause reader) {
    return reader.rule().body().stream()
        .anyMatch(
            literal ->
                literal instanceof Atom fact
                    && names.isStream(fact.relation())
                    && fact.arguments().stream().anyMatch(Term.Symbol.class::isInstance));
  }

  private static Literal isOfTheLastDay(Read read) {
    Variable time = read.inserts.from();
    Term to = read.inserts.to();
    return new Comparison(Operator.LESS_OR_EQUAL, to, dayAfter(time), Span.NOWHERE);
  }

  /** The reader's rule for the inserts that pass these tests, which it finds among the facts. */
  private Clause searching(
      Clause reader, Read read, Selection insert, Selection delete, List<Literal> tests) {
    Variable time = read.inserts.from();
    Term to = read.inserts.to();
    Negation whole = wholeRead(read);
    var held =
        new Negation(
            whole.outer(),
            noDelete(delete, read.key(), time, Operator.LESS, to, whole.span()).body(),
            whole.span());
    written.put(held, whole);
    var body = new ArrayList<>(read.removedFrom(reader.rule().body()));
    body.addAll(instance(insert, read.insert.arguments()));
    body.add(new Comparison(Operator.LESS, time, to, Span.NOWHERE));
    body.addAll(tests);
    body.add(held);
    return reader.part(reader.rule().head(), body);
  }

  /** A point that waits for all that the analyst's read does. */
  private Negation wholeRead(Read read) {
    Negation deletes = read.deletes.negation();
    return new Negation(
        deletes.outer(),
        List.of(draft.asWritten(read.inserts.negation()), draft.asWritten(deletes)),
        deletes.span());
  }

  private Negation noDelete(
      Selection delete, List<Term> key, Term after, Operator within, Term limit, Span span) {
    Variable time = names.fresh("deleted", Type.TIME);
    var body = new ArrayList<>(instance(delete, withLast(key, time)));
    body.add(new Comparison(Operator.LESS, after, time, Span.NOWHERE));
    body.add(new Comparison(within, time, limit, Span.NOWHERE));
    return new Negation(List.copyOf(Variables.ofTerms(withLast(key, after))), body, span);
  }

  /** The selection's body, with these terms in its head and variables of its own. */
  private List<Literal> instance(Selection selection, List<Term> terms) {
    List<Term> head = selection.head.arguments();
    Substitution apart = names.apart(List.of());
    return Substitution.by(v -> head.contains(v) ? terms.get(head.indexOf(v)) : apart.apply(v))
        .body(selection.body);
  }

  private Optional<Selection> withoutOwnRead(Clause deleting, String inserts) {
    List<Term> head = deleting.rule().head().arguments();
    return readOf(deleting, inserts, headOf(deleting))
        .filter(read -> withLast(read.key(), read.inserts.to()).equals(head))
        .flatMap(read -> selection(deleting, read.removedFrom(deleting.rule().body())));
  }

  private Optional<Selection> selection(Clause clause, List<Literal> body) {
    Atom head = clause.rule().head();
    List<Literal> others = body.stream().filter(l -> !(l instanceof Comparison)).toList();
    if (others.size() != 1
        || !(others.getFirst() instanceof Atom fact)
        || !names.isStream(fact.relation())
        || Variables.of(head).size() != head.arguments().size()
        || !head.arguments().stream()
            .allMatch(t -> t instanceof Variable && t.type() != Type.FLOAT)) {
      return Optional.empty();
    }
    Relation stream = names.relation(fact.relation());
    Term clock = fact.arguments().get(stream.indexOf(Column.Role.CLOCK));
    Set<Variable> used = Variables.of(body.stream().filter(l -> !l.equals(fact)).toList());
    used.addAll(Variables.of(head));
    for (int column : stream.columnsWith(Column.Role.PRIVATE)) {
      if (!(fact.arguments().get(column) instanceof Variable unused)
          || used.contains(unused)
          || Collections.frequency(fact.arguments(), unused) > 1) {
        return Optional.empty();
      }
    }
    return Optional.of(new Selection(head, body))
        .filter(_ -> clock.equals(head.arguments().getLast()));
  }

  /** A rule that finds the whole key in the state would have to go through all the day's facts. */
  private static boolean readsByKey(Clause reader, String inserts, String deletes) {
    return reader.order().isEmpty()
        && readOf(reader, inserts, deletes).orElse(null) instanceof Read read
        && read.removedFrom(reader.rule().body()).stream()
            .anyMatch(
                l ->
                    l instanceof Atom atom
                        && read.key().stream()
                            .anyMatch(t -> t instanceof Variable && atom.arguments().contains(t)));
  }

  /** Empty unless the rule has one read of the state, outside any point, and no other use of it. */
  private static Optional<Read> readOf(Clause clause, String inserts, String deletes) {
    List<Literal> body = clause.rule().body();
    List<NoneBetween> negations =
        body.stream()
            .flatMap(literal -> NoneBetween.of(literal).stream())
            .filter(one -> List.of(inserts, deletes).contains(one.atom().relation()))
            .toList();
    if (negations.size() != 2
        || uses(clause, inserts, deletes) != 3
        || !negations.getFirst().atom().relation().equals(inserts)
        || !AnyInsertBefore.isOneRead(clause, negations.getFirst(), negations.getLast())) {
      return Optional.empty();
    }
    return body.stream()
        .filter(literal -> literal instanceof Atom atom && atom.relation().equals(inserts))
        .findFirst()
        .map(atom -> new Read((Atom) atom, negations.getFirst(), negations.getLast()));
  }

  private static long uses(Clause clause, String inserts, String deletes) {
    return Literals.atoms(clause.rule().body()).stream()
        .filter(atom -> atom.relation().equals(inserts) || atom.relation().equals(deletes))
        .count();
  }

  private List<Clause> definitions(String relation) {
    return draft.clauses().stream().filter(clause -> headOf(clause).equals(relation)).toList();
  }

  private static String headOf(Clause clause) {
    return clause.rule().head().relation();
  }

  private static Term dayAfter(Term time) {
    return new Term.Call(Functor.ADD, List.of(time, DAY), Type.TIME);
  }

  private static List<Term> withLast(List<Term> terms, Term last) {
    return Stream.concat(terms.stream(), Stream.of(last)).toList();
  }
}
