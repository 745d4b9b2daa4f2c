package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the row of one {@link Selection} shows, and so what it stands for. */
final class RowShape {
  private static final Set<Functor> ROUNDING =
      EnumSet.of(Functor.BUCKET, Functor.START_OF, Functor.END_OF, Functor.DIVIDE);

  private final Selection way;
  private final Analysis version;
  private final Set<Variable> ofEvents;
  private final Set<Variable> clocks = new LinkedHashSet<>();
  private final Map<Variable, Set<String>> tablesOf = new HashMap<>();
  private final List<String> formulas;
  private final Map<List<Term>, Boolean> ends = new HashMap<>();

  RowShape(Selection way, Analysis version) {
    this.way = way;
    this.version = version;
    ofEvents = Variables.of(way.events());
    ofEvents.stream().filter(one -> isClock(one, way, new HashMap<>())).forEach(clocks::add);
    for (Literal test : way.tests().stream().filter(version.needs()::timeless).toList()) {
      for (Literal.Atom table : Literals.atoms(List.of(test))) {
        Variables.of(test)
            .forEach(
                one -> tablesOf.computeIfAbsent(one, _ -> new HashSet<>()).add(table.relation()));
      }
    }
    tablesOf.keySet().removeAll(ofEvents);
    formulas = formulas(LateUnions::writtenName);
  }

  /** How it computes each column, whatever the relations hold. */
  List<String> formulas() {
    return formulas;
  }

  /** The same, with these names for the relations that its aggregates read. */
  List<String> formulas(UnaryOperator<String> relations) {
    return way.row().stream().map(spelling(relations, new HashMap<>())::of).toList();
  }

  /** The columns from which the clock of one of its facts follows. */
  Set<Integer> clockColumns() {
    return columnsWhere(this::tellsAClock);
  }

  /** The columns that are computed from a clock or a tick, perhaps through a range. */
  Set<Integer> timedColumns() {
    var timed = new HashSet<>(clocks);
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Atom atom
          && version.program().relation(atom.relation()).kind() instanceof Relation.Tick) {
        timed.addAll(Variables.of(atom));
      } else if (literal instanceof Literal.Range range
          && !Collections.disjoint(Variables.of(range), timed)) {
        timed.add(range.value());
      }
    }
    return columnsWhere(one -> !Collections.disjoint(Variables.of(one), timed));
  }

  /** The columns that show an aggregate over facts. */
  Set<Integer> foldColumns() {
    return columnsShowing(_ -> true);
  }

  /** Those of them whose aggregate is the same for many facts, such as all that are due one day. */
  Set<Integer> groupColumns() {
    return columnsShowing(fold -> !isOfOneFact(fold));
  }

  boolean isOfOneFact(Literal.Aggregate fold) {
    return way.groups().getOrDefault(fold.result(), List.of()).stream().anyMatch(this::tellsAClock);
  }

  /** What its row, or an aggregate in it, takes from these tables and from no fact. */
  Stream<Variable> valuesFrom(Predicate<String> tables) {
    Set<Variable> used = Variables.ofTerms(way.row());
    way.groups()
        .forEach(
            (result, group) -> {
              if (used.contains(result)) {
                used.addAll(Variables.ofTerms(group));
              }
            });
    return fromTables(tables).filter(used::contains);
  }

  /** The columns that it computes from a value of these tables, and do not just show one. */
  Set<Integer> computedColumns(Predicate<String> tables) {
    Set<Variable> values = fromTables(tables).collect(Collectors.toSet());
    return columnsWhere(
        one ->
            !Collections.disjoint(Variables.of(one), values)
                && (one instanceof Term.Call || way.groups().containsKey(one)));
  }

  /** Those of them that also take something from a fact. */
  Set<Integer> mixedColumns(Predicate<String> tables) {
    Set<Integer> columns = computedColumns(tables);
    columns.removeIf(i -> tablesOf.keySet().containsAll(Variables.of(way.row().get(i))));
    return columns;
  }

  private Stream<Variable> fromTables(Predicate<String> tables) {
    return tablesOf.entrySet().stream()
        .filter(one -> one.getValue().stream().anyMatch(tables))
        .map(Map.Entry::getKey);
  }

  /** The largest parts of its columns that have only these variables, by place and formula. */
  Map<String, Term> partsMadeOf(Set<Variable> variables) {
    var found = new TreeMap<String, Term>();
    for (int i = 0; i < way.row().size(); i++) {
      Term whole = way.row().get(i);
      for (Term part : partsMadeOf(variables, whole).toList()) {
        found.put(i + (part.equals(whole) ? "" : " " + spelled(part)), part);
      }
    }
    return found;
  }

  private static Stream<Term> partsMadeOf(Set<Variable> variables, Term term) {
    Set<Variable> used = Variables.of(term);
    if (variables.containsAll(used)) {
      return used.isEmpty() ? Stream.empty() : Stream.of(term);
    }
    return term instanceof Term.Call call
        ? call.arguments().stream().flatMap(one -> partsMadeOf(variables, one))
        : Stream.empty();
  }

  /** Whether it computes or tests an aggregate over facts that the row shows. */
  boolean isAboutAShownFold(Literal subgoal) {
    return shownFolds()
        .map(Literal.Aggregate::result)
        .anyMatch(one -> !ofEvents.contains(one) && Variables.of(subgoal).contains(one));
  }

  /** What totals that follow no clock take from tables, although the row does not show it. */
  Set<Variable> hiddenTermsOfGroups() {
    Set<Variable> used =
        Variables.ofTerms(
            shownFolds()
                .map(fold -> way.groups().getOrDefault(fold.result(), List.of()))
                .filter(group -> Collections.disjoint(Variables.ofTerms(group), clocks))
                .flatMap(List::stream)
                .filter(one -> !way.row().contains(one))
                .toList());
    used.removeIf(one -> !tablesOf.containsKey(one) || way.row().contains(one));
    return used;
  }

  private Stream<Literal.Aggregate> shownFolds() {
    Set<Variable> shown = Variables.ofTerms(way.row());
    return way.tests().stream()
        .flatMap(test -> test instanceof Literal.Aggregate fold ? Stream.of(fold) : Stream.empty())
        .filter(fold -> shown.contains(fold.result()) && !version.needs().timeless(fold));
  }

  /**
   * Whether it shows a name from a fact, and each that its waits are about. Depots do not count.
   */
  boolean showsItsSubject() {
    var names = new HashSet<>(ofEvents);
    names.removeIf(one -> one.type() != Type.SYMBOL || owners().contains(one));
    return way.row().stream().anyMatch(one -> !Collections.disjoint(Variables.of(one), names))
        && way.tests().stream()
            .filter(test -> !version.needs().timeless(test))
            .flatMap(test -> Variables.of(test).stream())
            .filter(names::contains)
            .allMatch(Variables.ofTerms(way.row())::contains);
  }

  /** Whether it is about one step of one thing, such as a parcel's pickup. */
  boolean standsForOneStep() {
    return showsItsSubject()
        && way.events().stream()
            .allMatch(one -> one.arguments().stream().anyMatch(Term.Symbol.class::isInstance));
  }

  Set<Integer> ownerColumns() {
    return columnsWhere(owners()::contains);
  }

  boolean readsOneDepot() {
    List<Literal.Atom> facts =
        Literals.atoms(way.body()).stream()
            .filter(atom -> !version.needs().timeless(atom))
            .filter(
                atom ->
                    !(version.program().relation(atom.relation()).kind() instanceof Relation.Tick))
            .toList();
    return owners().stream()
        .anyMatch(depot -> facts.stream().allMatch(atom -> atom.arguments().contains(depot)));
  }

  private Set<Term> owners() {
    var owners = new HashSet<Term>();
    for (Literal.Atom event : way.events()) {
      List<Column> columns =
          version.program().relation(LateUnions.writtenName(event.relation())).columns();
      IntStream.range(0, columns.size())
          .filter(i -> columns.get(i).role() == Column.Role.OWNER)
          .forEach(i -> owners.add(event.arguments().get(i)));
    }
    return owners;
  }

  /** Whether a column is computed from some time of a fact. */
  boolean showsATime(int column) {
    return Variables.of(way.row().get(column)).stream()
        .anyMatch(one -> one.type() == Type.TIME && ofEvents.contains(one));
  }

  /** Whether it shows totals for a time that is no clock, and that many things have in common. */
  boolean reportsByAField() {
    boolean isOfMany = !showsItsSubject();
    Set<Variable> shown = Variables.ofTerms(way.row());
    return shownFolds()
        .flatMap(fold -> way.groups().getOrDefault(fold.result(), List.of()).stream())
        .filter(
            one ->
                isOfMany
                    || rounds(one)
                    || way.row().stream()
                        .anyMatch(column -> rounds(column) && Variables.of(column).contains(one)))
        .flatMap(one -> Variables.of(one).stream())
        .filter(one -> one.type() == Type.TIME && shown.contains(one))
        .anyMatch(one -> ofEvents.contains(one) && !clocks.contains(one));
  }

  private static boolean rounds(Term term) {
    return term instanceof Term.Call call
        && (ROUNDING.contains(call.functor())
            || call.functor() == Functor.MODULO
            || call.arguments().stream().anyMatch(RowShape::rounds));
  }

  /** The columns that show a name from a fact, such as its parcel. */
  Set<Integer> nameColumns() {
    return columnsWhere(one -> one.type() == Type.SYMBOL && ofEvents.contains(one));
  }

  /** The rounded clocks in a column that begin a new window just after this time. */
  Set<String> windowsEndingAt(int column, long clock, FixedRules fixed) {
    return roundedClocks(way.row().get(column))
        .filter(window -> endsAt(clock, window, fixed))
        .map(this::spelled)
        .collect(Collectors.toSet());
  }

  /** The rounded clocks by which its aggregates group, and whether each ends at this time. */
  Map<String, Boolean> groupingWindows(long clock, FixedRules fixed) {
    var found = new HashMap<String, Boolean>();
    Variables.ofTerms(way.row()).stream()
        .flatMap(shown -> way.groups().getOrDefault(shown, List.of()).stream())
        .flatMap(this::roundedClocks)
        .forEach(window -> found.put(spelled(window), endsAt(clock, window, fixed)));
    return found;
  }

  private boolean endsAt(long clock, Term window, FixedRules fixed) {
    return ends.computeIfAbsent(
        List.of(at(clock, window), at(clock + 1, window)),
        around ->
            fixed.rows(around, List.of()).orElse(Set.of()).stream()
                .anyMatch(pair -> !pair.getFirst().equals(pair.getLast())));
  }

  private String spelled(Term term) {
    return spelling(name -> name, new HashMap<>()).of(term);
  }

  /** The clock from which a column is computed, if it takes nothing else from a fact. */
  Optional<Variable> soleClockOf(int column) {
    Set<Variable> used = Variables.of(way.row().get(column));
    used.retainAll(ofEvents);
    return used.stream().filter(one -> used.size() == 1 && clocks.contains(one)).findFirst();
  }

  private static Term at(long clock, Term ofAClock) {
    return Substitution.by(_ -> new Term.Numeric(clock, Type.TIME)).apply(ofAClock);
  }

  private Stream<Term.Call> roundedClocks(Term term) {
    if (!(term instanceof Term.Call call)) {
      return Stream.empty();
    }
    return ROUNDING.contains(call.functor())
            && Variables.of(call).size() == 1
            && (tellsAClock(call.arguments().getFirst())
                || roundedClocks(call.arguments().getFirst())
                    .anyMatch(call.arguments().getFirst()::equals))
        ? Stream.of(call)
        : call.arguments().stream().flatMap(this::roundedClocks);
  }

  private Set<Integer> columnsShowing(Predicate<Literal.Aggregate> chosen) {
    var results = new HashSet<Variable>();
    for (Literal test : way.tests()) {
      if (test instanceof Literal.Aggregate fold
          && !version.needs().timeless(fold)
          && chosen.test(fold)) {
        results.add(fold.result());
      }
    }
    results.removeAll(clocks);
    return columnsWhere(one -> !Collections.disjoint(Variables.of(one), results));
  }

  private Set<Integer> columnsWhere(Predicate<Term> test) {
    return IntStream.range(0, way.row().size())
        .filter(i -> test.test(way.row().get(i)))
        .boxed()
        .collect(Collectors.toSet());
  }

  private boolean tellsAClock(Term term) {
    if (!Linear.isInteger(term.type())) {
      return false;
    }
    List<Term> moving =
        addends(term)
            .filter(
                one ->
                    Variables.of(one).stream()
                        .anyMatch(used -> ofEvents.contains(used) || isComputedFromFacts(used)))
            .toList();
    return moving.size() == 1 && clocks.contains(moving.getFirst());
  }

  private boolean isComputedFromFacts(Variable variable) {
    return way.tests().stream()
        .noneMatch(
            test ->
                version.needs().timeless(test)
                    && ((test instanceof Literal.Atom atom && atom.arguments().contains(variable))
                        || (test instanceof Literal.Aggregate fold
                            && fold.result().equals(variable))));
  }

  private static Stream<Term> addends(Term term) {
    return term instanceof Term.Call call
            && (call.functor() == Functor.ADD || call.functor() == Functor.SUBTRACT)
        ? call.arguments().stream().flatMap(RowShape::addends)
        : Stream.of(term);
  }

  private boolean isClock(Term value, Selection in, Map<String, Boolean> known) {
    return value instanceof Variable
        && in.events().stream()
            .filter(event -> event.arguments().contains(value))
            .anyMatch(
                event ->
                    switch (version.program().relation(event.relation()).kind()) {
                      case Relation.Stream _ ->
                          StretchGuards.clockOf(event, version.program())
                              .equals(Optional.of(value));
                      case Relation.Derived _ ->
                          holdsClocks(event.relation(), event.arguments().indexOf(value), known);
                      default -> false;
                    });
  }

  /** A recursion may assume that it does. */
  private boolean holdsClocks(String relation, int column, Map<String, Boolean> known) {
    String key = relation + "." + column;
    if (known.putIfAbsent(key, true) instanceof Boolean found) {
      return found;
    }
    boolean holds =
        Selection.ofEachRule(relation, version).stream()
            .allMatch(rule -> isClock(rule.row().get(column), rule, known));
    if (!holds) {
      known.replaceAll((_, _) -> false); // they may have rested on that assumption
    }
    return holds;
  }

  private Formulas spelling(UnaryOperator<String> relations, Map<Variable, String> known) {
    return new Formulas(
        variable -> {
          if (known.putIfAbsent(variable, "itself") instanceof String found) {
            return found;
          }
          // A digest, since aggregates of aggregates would double in length at each step.
          String source = sourceOf(variable, spelling(relations, known));
          String name = UUID.nameUUIDFromBytes(source.getBytes(StandardCharsets.UTF_8)).toString();
          known.put(variable, name);
          return name;
        },
        relations);
  }

  private String sourceOf(Variable variable, Formulas spelling) {
    if (clocks.contains(variable)) {
      return "clock";
    }
    for (Literal test : way.tests()) {
      if (test instanceof Literal.Aggregate fold && fold.result().equals(variable)) {
        return spelling.of(fold);
      }
    }

    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Atom atom && atom.arguments().contains(variable)) {
        Relation relation = version.program().relation(atom.relation());
        int column = atom.arguments().indexOf(variable);
        return relation.kind() instanceof Relation.Stream || LateUnions.isUnion(relation.name())
            ? "field " + relation.columns().get(column).name()
            : relation.name() + "." + column;
      }
    }
    for (Literal test : way.tests()) {
      if (test instanceof Literal.Range range && range.value().equals(variable)) {
        return spelling.ofAll(Formulas.boundsOf(range));
      }
      if (test instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL
          && (left.equals(variable) || right.equals(variable))) {
        return spelling.of(left.equals(variable) ? right : left);
      }
    }
    return variable.name();
  }
}
