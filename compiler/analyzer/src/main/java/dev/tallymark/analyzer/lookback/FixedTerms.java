package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The terms that have one value in all those bindings of a way which agree on some columns of the
 * row. Each gets a name that is made of those columns, so terms of different ways are equal if
 * their names are.
 */
final class FixedTerms {
  /**
   * What the ways of one version share.
   *
   * @param coined the names that are no arithmetic, by what they are made of
   * @param withinAYear whether only bindings within one year of each other count
   * @param form present if the columns are a whole {@link TotalGroup}. A time among them then says
   *     which window a table's deadline is for.
   */
  record Context(
      Derivations version,
      FixedTables tables,
      Map<List<Object>, Integer> coined,
      boolean withinAYear,
      Optional<TotalGroup.Form> form) {}

  private final Context context;
  private final Way way;
  private final Windows windows;
  private final Map<Term, Term> names = new LinkedHashMap<>();
  private final Map<Term, List<Term>> equated = new HashMap<>();

  FixedTerms(Context context, Way way, Collection<Integer> columns) {
    this.context = context;
    this.way = way;
    windows =
        new Windows(this, call -> context.tables.isSteady(call, way.body()), context.withinAYear);
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL) {
        equated.computeIfAbsent(left, _ -> new ArrayList<>()).add(right);
        equated.computeIfAbsent(right, _ -> new ArrayList<>()).add(left);
      }
    }
    for (int column : columns) {
      Term shown = way.row().get(column);
      add(shown, RowTest.column(column, shown.type()));
    }
    for (int known = -1; known < names.size(); ) {
      known = names.size();
      new LinkedHashMap<>(names).forEach(this::learnFrom);
      way.body().forEach(this::learnFrom);
      termsIn(way.body()).forEach(this::addWindowsIn);
    }
  }

  Windows windows() {
    return windows;
  }

  boolean has(Term term) {
    return nameOf(term).isPresent();
  }

  Optional<Term> nameOf(Term term) {
    if (names.get(term) instanceof Term name) {
      return Optional.of(name);
    }
    return switch (term) {
      case Variable _ -> Optional.empty();
      case Term.Symbol _, Term.Numeric _ -> Optional.of(term);
      case Term.Call call ->
          namesOf(call.arguments()).map(parts -> new Term.Call(call.functor(), parts, call.type()));
    };
  }

  Optional<List<Term>> namesOf(List<Term> terms) {
    var found = new ArrayList<Term>();
    for (Term term : terms) {
      if (!(nameOf(term).orElse(null) instanceof Term name)) {
        return Optional.empty();
      }
      found.add(name);
    }
    return Optional.of(found);
  }

  /** The name of an aggregate's result, if all that it takes from outside is fixed. */
  Optional<Term> nameOf(Literal.Aggregate fold) {
    var group = new ArrayList<Object>();
    Literals.atoms(fold.body()).forEach(atom -> group.add(atom.relation()));
    return Stream.concat(fold.target().stream(), termsIn(fold.body()))
            .allMatch(term -> addOuterNames(term, fold.outer(), group))
        ? Optional.of(coin(fold.span(), fold.fold(), group))
        : Optional.empty();
  }

  private boolean addOuterNames(Term term, List<Variable> outer, List<Object> group) {
    Optional<Term> name = nameOf(term);
    name.ifPresent(group::add);
    return name.isPresent()
        || (term instanceof Term.Call call
            ? call.arguments().stream().allMatch(part -> addOuterNames(part, outer, group))
            : !outer.contains(term));
  }

  /** A name that equals no other unless its parts do. */
  Term coin(Object... parts) {
    int number = context.coined.computeIfAbsent(List.of(parts), _ -> context.coined.size());
    return new Variable("name " + number, Type.TIME);
  }

  boolean areEqual(Term one, Term other) {
    return !Collections.disjoint(spellingsOf(one), spellingsOf(other));
  }

  /** The name of the difference between two times, if that is fixed. */
  Optional<Term> distance(Term one, Term other) {
    return spellingsOf(one).stream()
        .flatMap(a -> spellingsOf(other).stream().map(b -> Linear.of(a).minus(Linear.of(b))))
        .flatMap(difference -> nameOf(difference.toTerm()).stream())
        .findFirst();
  }

  private List<Term> spellingsOf(Term term) {
    return Stream.concat(Stream.of(term), equated.getOrDefault(term, List.of()).stream()).toList();
  }

  private void add(Term term, Term name) {
    if (!Variables.of(term).isEmpty()) {
      names.putIfAbsent(term, name);
    }
  }

  /** Undoes what can be undone. */
  private void learnFrom(Term term, Term name) {
    windows.learnFrom(term, name);
    if (!(term instanceof Term.Call call)) {
      return;
    }
    List<Term> told = DateParts.toldBy(call, this::calendarCallOf);
    IntStream.range(0, told.size()).forEach(i -> add(told.get(i), coin(call.functor(), name, i)));
    Functor functor = call.functor();
    List<Term> parts = call.arguments();
    List<Optional<Term>> known = parts.stream().map(this::nameOf).toList();
    List<Integer> open =
        IntStream.range(0, parts.size()).filter(i -> known.get(i).isEmpty()).boxed().toList();
    for (int i : open) {
      Term part = parts.get(i);
      boolean isKept =
          switch (functor) {
            case ADD, SUBTRACT, NEGATE, TO_STRING -> open.size() == 1;
            case MULTIPLY -> parts.get(1 - i) instanceof Term.Numeric(long by, _) && by != 0;
            case CAT ->
                isADate(part)
                    || open.stream().noneMatch(j -> Math.abs(i - j) == 1 && !isADate(parts.get(j)));
            case UPPER, LOWER, TRIM -> isADate(part);
            case TO_NUMBER -> isADate(part) || Linear.isInteger(part.type());
            default -> false;
          };
      if (isKept) {
        add(part, inverse(functor, name, known, i));
      }
    }
  }

  private Term inverse(Functor functor, Term name, List<Optional<Term>> known, int part) {
    if (part == 0 && (functor == Functor.ADD || functor == Functor.SUBTRACT)) {
      Functor back = functor == Functor.ADD ? Functor.SUBTRACT : Functor.ADD;
      return new Term.Call(back, List.of(name, known.getLast().orElseThrow()), name.type());
    }
    return coin(functor, name, known, part);
  }

  private boolean isADate(Term text) {
    return calendarCallOf(text).filter(call -> call.functor() == Functor.FORMAT_TIME).isPresent();
  }

  private Optional<CalendarCall> calendarCallOf(Term term) {
    return spellingsOf(term).stream().flatMap(one -> CalendarCall.of(one).stream()).findFirst();
  }

  private void learnFrom(Literal literal) {
    switch (literal) {
      case Literal.Comparison(var operator, var left, var right, _) -> {
        if (operator == Literal.Operator.EQUAL) {
          nameOf(left)
              .or(() -> nameOf(right))
              .ifPresent(name -> List.of(left, right).forEach(side -> add(side, name)));
        }
      }
      case Literal.Aggregate fold -> nameOf(fold).ifPresent(name -> add(fold.result(), name));
      case Literal.Atom atom -> learnFrom(atom);
      case Literal.Negation _, Literal.Range _ -> {}
    }
  }

  private void addWindowsIn(Term term) {
    if (term instanceof Term.Call call) {
      windows.nameOf(call).filter(_ -> !has(call)).ifPresent(name -> add(call, name));
      call.arguments().forEach(this::addWindowsIn);
    }
  }

  private void learnFrom(Literal.Atom atom) {
    List<Term> arguments = atom.arguments();
    if (context.version.tickOf(atom).orElse(null) instanceof Relation.Tick tick) {
      windows
          .nameOfTick(arguments.getFirst(), tick.period())
          .ifPresent(name -> add(arguments.getFirst(), name));
    } else if (context.version.needs().timeless(atom)) {
      List<Column> columns = context.version.program().relation(atom.relation()).columns();
      List<Optional<Term>> known = arguments.stream().map(this::nameOf).toList();
      List<Integer> given =
          IntStream.range(0, known.size()).filter(i -> known.get(i).isPresent()).boxed().toList();
      for (int column = 0; column < known.size(); column++) {
        Term value = arguments.get(column);
        // A table may give a row's window a zone or a length. But a window that only the table
        // dates may be another one in the next table.
        boolean isDated =
            context.form.equals(Optional.of(TotalGroup.Form.BY_START))
                || hasATime(
                    columns.get(column).type() == Type.TIME && context.form.isEmpty()
                        ? given.stream().map(arguments::get).toList()
                        : names.keySet());
        if (known.get(column).isEmpty()
            && isDated
            && isUsedBeside(atom, value)
            && context.tables.fixes(atom.relation(), given, column)) {
          add(value, coin(atom.relation(), known, column));
        }
      }
    }
  }

  /** A variable that is computed from a time may have the type of a number. */
  private boolean hasATime(Collection<Term> terms) {
    Set<Variable> reached = Variables.ofTerms(terms);
    for (int known = -1; known < reached.size(); ) {
      known = reached.size();
      List.copyOf(reached).forEach(one -> reached.addAll(Variables.ofTerms(spellingsOf(one))));
    }
    return reached.stream().anyMatch(one -> one.type() == Type.TIME);
  }

  private boolean isUsedBeside(Literal.Atom atom, Term value) {
    return Variables.ofTerms(way.row()).contains(value)
        || way.body().stream()
            .anyMatch(other -> !other.equals(atom) && Variables.of(other).contains(value));
  }

  private static Stream<Term> termsIn(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Literal.Atom atom -> atom.arguments().stream();
                  case Literal.Comparison test -> Stream.of(test.left(), test.right());
                  case Literal.Range _ -> Variables.of(literal).stream();
                  case Literal.Negation negation -> termsIn(negation.body());
                  case Literal.Aggregate fold ->
                      Stream.concat(fold.target().stream(), termsIn(fold.body()));
                });
  }
}
