package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.blind.TokenUses;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ArrangementSpec.Guard;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A relation that depots derive from single facts of one stream, written out as one rule over that
 * stream. It uses no private column.
 *
 * @param head the terms of the relation's columns
 * @param fact the atom of the stream
 * @param number the term that has the fact's number, if the relation has one: see {@link
 *     NumberFacts}
 * @param rest literals that read no stream
 * @param clocks the fact's clock and, for a late fact that a lateness admits, that of its event
 */
record StreamSelection(
    Relation stream,
    int streamNumber,
    List<Term> head,
    Atom fact,
    Optional<Term> number,
    List<Literal> rest,
    List<Term> clocks) {

  private static final Set<Functor> SHIFTS =
      Set.of(Functor.ADD, Functor.SUBTRACT, Functor.BUCKET, Functor.WRAPPING, Functor.WAIT_TIME);

  /** A union has a table for each of its selections. */
  private static final int MAX_ALTERNATIVES = 8;

  /** Empty unless the relation is one selection. */
  static Optional<StreamSelection> of(
      String relation, List<Step> atDepots, Feeds feeds, Namespace names) {
    return unionOf(relation, atDepots, feeds, names, 1).stream().findFirst();
  }

  /**
   * The selections of which the depots' part of a relation is the union. Empty if it is anything
   * else.
   */
  static List<StreamSelection> unionOf(
      String relation, List<Step> atDepots, Feeds feeds, Namespace names) {
    return unionOf(relation, atDepots, feeds, names, MAX_ALTERNATIVES);
  }

  private static List<StreamSelection> unionOf(
      String relation, List<Step> atDepots, Feeds feeds, Namespace names, int maxAlternatives) {
    record Partial(Atom source, Optional<Term> number, List<Literal> rest, int depth) {}
    Atom whole = names.whole(relation);
    var open = new ArrayDeque<>(List.of(new Partial(whole, Optional.empty(), List.of(), 0)));
    var found = new ArrayList<StreamSelection>();
    while (open.poll()
        instanceof Partial(Atom atom, Optional<Term> number, List<Literal> rest, int depth)) {
      String name = atom.relation();
      if (names.isStream(name)) {
        found.add(
            new StreamSelection(
                names.relation(name),
                names.schema().streamNumber(name),
                whole.arguments(),
                atom,
                number.filter(
                    one -> whole.arguments().contains(one) || Variables.of(rest).contains(one)),
                rest,
                clocksOf(atom, names)));
        continue;
      }
      List<Step> rules = atDepots.stream().filter(s -> s.head().relation().equals(name)).toList();
      if (depth > atDepots.size()
          || rules.isEmpty()
          || found.size() + open.size() + rules.size() > maxAlternatives) {
        return List.of();
      }
      if (NumberFacts.isNumbering(rules.getFirst())
          && rules.getFirst() instanceof Step.Rank(Atom numbered, Atom facts)) {
        List<Literal> unfolded = unfold(atom, numbered.arguments(), List.of(facts), names);
        open.add(
            new Partial(
                (Atom) unfolded.getFirst(),
                Optional.of(atom.arguments().getLast()),
                Stream.concat(rest.stream(), unfolded.stream().skip(1)).toList(),
                depth + 1));
        continue;
      }
      for (Step rule : rules) {
        List<Literal> unfolded =
            rule instanceof Step.Join(Atom derived, List<Literal> body)
                ? unfold(atom, derived.arguments(), body, names)
                : List.of();
        List<Literal> changing = unfolded.stream().filter(one -> !feeds.fixed(one)).toList();
        if (changing.size() != 1 || !(changing.getFirst() instanceof Atom source)) {
          return List.of();
        }
        open.add(
            new Partial(
                source,
                number,
                Stream.concat(rest.stream(), unfolded.stream().filter(feeds::fixed)).toList(),
                depth + 1));
      }
    }
    return found.stream().allMatch(StreamSelection::isPublic) ? found : List.of();
  }

  private static List<Term> clocksOf(Atom fact, Namespace names) {
    Term clock = fact.arguments().get(names.relation(fact.relation()).indexOf(Column.Role.CLOCK));
    return Stream.concat(Stream.of(clock), LateUnions.ownClock(fact, names.schema()).stream())
        .toList();
  }

  /** The relation's columns that are columns of the fact, likeliest to name a thing first. */
  List<Integer> possibleKeys() {
    return IntStream.range(0, head.size())
        .filter(column -> streamColumn(column) >= 0)
        .filter(column -> head.get(column).type() != Type.FLOAT)
        .filter(column -> roleOf(streamColumn(column)) != Column.Role.CLOCK)
        .boxed()
        .sorted(
            Comparator.comparing((Integer c) -> roleOf(streamColumn(c)) == Column.Role.OWNER)
                .thenComparing(c -> head.get(c).type() != Type.SYMBOL)
                .thenComparing(this::streamColumn))
        .toList();
  }

  /** The least arrangement that it can be computed from. {@code key} is one of its own columns. */
  ArrangementSpec spec(int key) {
    return specByStreamColumn(streamColumn(key));
  }

  /** Empty if the stream has no subject. The relation need not have it. */
  Optional<ArrangementSpec> specBySubject() {
    return Optional.of(Subjects.columnOf(stream))
        .filter(column -> column >= 0)
        .map(this::specByStreamColumn);
  }

  /** Empty unless it selects from a reference, and gives an open column of the key a constant. */
  Optional<ArrangementSpec> specByConstantKey() {
    return constants().stream()
        .map(Guard::column)
        .filter(column -> Reference.of(stream).key().contains(column))
        .filter(column -> roleOf(column) != Column.Role.BLINDED)
        .min(Comparator.comparing(column -> column != Subjects.columnOf(stream)))
        .map(this::specByStreamColumn);
  }

  /** The facts and columns that its own tuples show. The clock stands in for a key. */
  ArrangementSpec shown() {
    int clock = stream.indexOf(Column.Role.CLOCK);
    List<Guard> guards = guards();
    List<Integer> columns =
        usedColumns().stream()
            .filter(
                column ->
                    column == clock
                        || head.contains(fact.arguments().get(column))
                        || guards.stream().anyMatch(guard -> guard.column() == column))
            .toList();
    return new ArrangementSpec(streamNumber, clock, columns, guards);
  }

  /** Whether one of its columns names a parcel or the like, which many programs will search by. */
  boolean isUsualKey(int key) {
    return streamColumn(key) == Subjects.columnOf(stream)
        || roleOf(streamColumn(key)) == Column.Role.BLINDED;
  }

  /** Whether one of its columns is part of the key of the reference that it selects from. */
  boolean isOfReferenceKey(int column) {
    return Reference.of(stream).key().contains(streamColumn(column));
  }

  private ArrangementSpec specByStreamColumn(int key) {
    var all = new TreeSet<>(usedColumns());
    all.add(key);
    if (stream.isReference()) {
      // A purge goes by these.
      all.addAll(Reference.of(stream).key());
      all.add(Reference.of(stream).deleted());
    }
    List<Integer> columns = List.copyOf(all);
    List<ValueFlag> place = number.stream().map(_ -> ValueFlag.placeIn(stream)).toList();
    var plain =
        new ArrangementSpec(streamNumber, key, columns, guards(), OptionalInt.empty(), place);
    return plain.withFlags(flags()).orElse(plain);
  }

  /** Whether, beyond its guards, it only computes and rules out single values. */
  boolean keepsMostGuardedRows() {
    return rest.stream()
        .allMatch(literal -> literal instanceof Comparison test && keepsMostRows(test));
  }

  /** Whether it has a test that few facts may pass. A join with a whole static table is none. */
  boolean testsValues() {
    return rest.stream()
        .anyMatch(
            literal ->
                literal instanceof Negation
                    || (literal instanceof Comparison test && !keepsMostRows(test)));
  }

  private boolean keepsMostRows(Comparison test) {
    return test.operator() == Operator.NOT_EQUAL
        || guardOf(test).isPresent()
        || isDefinition(test)
        || boundsTheClock(test);
  }

  /**
   * Whether it is about one value of the key, or about one depot, and so is taken to be small. A
   * program is offloaded because its depot is not.
   */
  boolean isPinned(int key, LocalWork localWork) {
    return guards().stream()
        .anyMatch(
            guard ->
                guard.column() == streamColumn(key)
                    || (roleOf(guard.column()) == Column.Role.OWNER && !localWork.offloads()));
  }

  /** Has the depots derive the arrangement's rows, and returns their new relation. */
  String deriveRows(ArrangementSpec spec, Span span, Outline depots, Namespace names) {
    Atom whole = names.whole(stream.name());
    var body = new ArrayList<Literal>(List.of(whole));
    for (Guard guard : spec.guards()) {
      body.add(Literals.equal(whole.arguments().get(guard.column()), guard.constant()));
    }
    var row = new ArrayList<Variable>();
    spec.columns().forEach(column -> row.add((Variable) whole.arguments().get(column)));
    for (ValueFlag flag : spec.flags()) {
      if (flag.equals(ValueFlag.placeIn(stream))) {
        List<Variable> agreeing =
            usedColumns().stream().map(names.row(stream.name())::get).toList();
        depots.steps.addAll(
            NumberFacts.numbering(stream.name(), agreeing, List.of(whole), span, names));
        Atom numbered = depots.steps.getLast().head();
        row.add((Variable) numbered.arguments().getLast());
        body.add(numbered);
      } else {
        row.add(names.fresh(stream.columns().get(flag.column()).name() + "_test", Type.NUMBER));
        body.add(flag.definition(row.getLast(), whole));
      }
    }
    Atom rows = names.declare(stream.name() + "/arranged", row, body, span);
    depots.steps.add(new Step.Join(rows, List.copyOf(body)));
    return rows.relation();
  }

  /** What can stand for an atom of the relation, given a table with the arrangement's rows. */
  List<Literal> unfold(Atom use, String table, ArrangementSpec spec, Namespace names) {
    var row = new ArrayList<>(spec.columns().stream().map(fact.arguments()::get).toList());
    for (ValueFlag flag : spec.flags()) {
      row.add(
          number
              .filter(_ -> flag.equals(ValueFlag.placeIn(stream)))
              .orElseGet(() -> names.fresh("test", Type.NUMBER)));
    }
    var body = new ArrayList<Literal>(List.of(new Atom(table, List.copyOf(row), use.span())));
    number.ifPresent(
        place ->
            body.add(
                new Comparison(
                    Operator.GREATER_OR_EQUAL,
                    place,
                    new Term.Numeric(0, Type.NUMBER),
                    use.span())));
    for (Literal literal : rest) {
      int flag = flagOf(literal).map(spec.flags()::indexOf).orElse(-1);
      body.add(
          flag >= 0 && literal instanceof Comparison test
              ? new Comparison(
                  test.operator() == Operator.EQUAL || test.operator() == Operator.MATCH
                      ? Operator.EQUAL
                      : Operator.NOT_EQUAL,
                  row.get(spec.columns().size() + flag),
                  new Term.Numeric(1, Type.NUMBER),
                  test.span())
              : literal);
    }
    return unfold(use, head, body, names);
  }

  private Optional<ValueFlag> flagOf(Literal literal) {
    return ValueFlag.deciding(literal, fact, stream);
  }

  private List<ValueFlag> flags() {
    return rest.stream().flatMap(literal -> flagOf(literal).stream()).toList();
  }

  /** The body of a rule with that head, in terms of one use of it. Its own variables are fresh. */
  private static List<Literal> unfold(
      Atom use, List<Term> head, List<Literal> body, Namespace names) {
    var image = new HashMap<Variable, Term>();
    var equated = new ArrayList<Integer>();
    for (int column = 0; column < head.size(); column++) {
      if (head.get(column) instanceof Variable variable
          && !image.containsKey(variable)
          && use.arguments().get(column) instanceof Variable argument) {
        image.put(variable, argument);
      } else {
        equated.add(column);
      }
    }
    var renaming =
        Substitution.by(v -> image.computeIfAbsent(v, _ -> names.fresh(v.name(), v.type())));
    var unfolded = new ArrayList<>(renaming.body(body));
    for (int column : equated) {
      unfolded.add(Literals.equal(use.arguments().get(column), renaming.apply(head.get(column))));
    }
    return unfolded;
  }

  /** If so, it has about as many tuples as an arrangement would have rows. */
  boolean hasClock() {
    return clocks.stream().anyMatch(head::contains);
  }

  /**
   * Whether it links the stream's subject to other columns, and so folds few facts into one tuple.
   */
  boolean linksSubject() {
    return subjectInHead() >= 0
        && head.size() > 1
        && head.stream().allMatch(fact.arguments()::contains);
  }

  /** The column that has the stream's subject, or -1. */
  int subjectInHead() {
    return Subjects.columnOf(stream) < 0
        ? -1
        : head.indexOf(fact.arguments().get(Subjects.columnOf(stream)));
  }

  /** The term that names the depot of the fact behind a tuple with these arguments, if any does. */
  Optional<Term> ownerIn(List<Term> arguments) {
    int owner = stream.indexOf(Column.Role.OWNER);
    int column = head.indexOf(fact.arguments().get(owner));
    return column >= 0
        ? Optional.of(arguments.get(column))
        : guards().stream()
            .filter(guard -> guard.column() == owner)
            .map(Guard::constant)
            .findFirst();
  }

  boolean isGuarded() {
    return !guards().isEmpty();
  }

  /** Whether a shard could compute it from rows that have tokens for their blinded columns. */
  boolean worksOnTokens() {
    return worksOnTokens(rest);
  }

  /** The same, where the rows also have the flags of this arrangement. */
  boolean worksOnTokens(ArrangementSpec spec) {
    return worksOnTokens(
        rest.stream().filter(one -> flagOf(one).filter(spec.flags()::contains).isEmpty()).toList());
  }

  /** Its head is all variables, so what the rules compute is among these literals. */
  private boolean worksOnTokens(List<Literal> onShards) {
    var body = new ArrayList<>(onShards);
    body.add(fact);
    return TokenUses.areAllowed(
        new Step.Join(new Atom("", List.of(), fact.span()), body),
        (relation, column) ->
            relation.equals(stream.name()) && roleOf(column) == Column.Role.BLINDED);
  }

  private boolean isPublic() {
    return usedColumns().stream().noneMatch(column -> roleOf(column) == Column.Role.PRIVATE);
  }

  private List<Integer> usedColumns() {
    var elsewhere = Variables.of(rest);
    elsewhere.addAll(Variables.ofTerms(head));
    return IntStream.range(0, fact.arguments().size())
        .filter(
            column ->
                !(fact.arguments().get(column) instanceof Variable variable)
                    || roleOf(column) == Column.Role.CLOCK
                    || elsewhere.contains(variable)
                    || Collections.frequency(fact.arguments(), variable) > 1)
        .boxed()
        .toList();
  }

  /** A reference has none, so that all its readers share one copy. */
  private List<Guard> guards() {
    return stream.isReference() ? List.of() : constants();
  }

  private List<Guard> constants() {
    var guards = new ArrayList<Guard>();
    for (int column = 0; column < fact.arguments().size(); column++) {
      if (isExactConstant(fact.arguments().get(column))) {
        guards.add(new Guard(column, fact.arguments().get(column)));
      }
    }
    for (Literal literal : rest) {
      if (literal instanceof Comparison test) {
        guardOf(test).ifPresent(guards::add);
      }
    }
    return guards.stream().distinct().sorted(Comparator.comparingInt(Guard::column)).toList();
  }

  private Optional<Guard> guardOf(Comparison test) {
    boolean turned = isExactConstant(test.left());
    Term constant = turned ? test.left() : test.right();
    Term other = turned ? test.right() : test.left();
    return test.operator() == Operator.EQUAL
            && isExactConstant(constant)
            && other instanceof Variable
            && fact.arguments().contains(other)
        ? Optional.of(new Guard(fact.arguments().indexOf(other), constant))
        : Optional.empty();
  }

  /** True of the bounds that a start, an end or a version's stretch puts on the clock. */
  private boolean boundsTheClock(Comparison test) {
    return test.operator() != Operator.EQUAL
        && !Variables.of(test).isEmpty()
        && clocks.containsAll(Variables.of(test))
        && Stream.of(test.left(), test.right()).allMatch(StreamSelection::onlyShifts);
  }

  private static boolean onlyShifts(Term term) {
    return !(term instanceof Term.Call call)
        || (SHIFTS.contains(call.functor())
            && call.arguments().stream().allMatch(StreamSelection::onlyShifts));
  }

  private boolean isDefinition(Comparison test) {
    return test.operator() == Operator.EQUAL
        && test.left() instanceof Variable variable
        && head.contains(variable)
        && !fact.arguments().contains(variable);
  }

  private int streamColumn(int column) {
    return fact.arguments().indexOf(head.get(column));
  }

  private Column.Role roleOf(int streamColumn) {
    return stream.columns().get(streamColumn).role();
  }

  private static boolean isExactConstant(Term term) {
    return term instanceof Term.Symbol
        || (term instanceof Term.Numeric && term.type() != Type.FLOAT);
  }
}
