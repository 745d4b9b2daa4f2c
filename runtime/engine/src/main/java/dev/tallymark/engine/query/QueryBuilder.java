package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.OuterPeriods;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Store;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the order of a body, greedily: whatever can be checked is checked at once, and the next
 * loop is over the atom about which most is known. It asks the stores for the indexes that it uses.
 */
public final class QueryBuilder {
  /** The relations that a body may name. */
  public interface Sources {
    Store store(String relation);

    /** Whether it is done before any query of a changing relation starts, and loses no row. */
    boolean isFixed(String relation);

    /** Where its rows are, if they are not in its store. */
    default Optional<RowSource> inPlace(String relation) {
      return Optional.empty();
    }
  }

  private static final int WHOLE_TUPLE = 1000;
  private static final int JOINED_COLUMN = 8;
  private static final int LIMIT = 3;
  private static final int LEVEL_BYTES = 400;

  /** With its scope, its trigger and its rule. A fact in the source is a query with no level. */
  private static final int QUERY_BYTES = 500;

  private static final int LITERAL_BYTES = 128;
  private static final int RESULT_BYTES = 64;

  /** A step of the budget stands for about four bytes, and making a loop allocates two KiB. */
  private static final int STEPS_PER_LEVEL = 500;

  private final Sources sources;
  private final Scope scope;
  private final List<Literal> remaining;
  private final List<? extends Term> results;
  private final List<Refutation> refutations;
  private final Set<String> wanted;
  private final Map<String, Integer> occurrences = new HashMap<>();
  private final Map<Literal, Set<String>> variables = new IdentityHashMap<>();
  private final List<Level> levels = new ArrayList<>();
  private final List<Match> matches = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();
  private Check[] entry = {};
  private int deepestWanted = -1;
  private boolean mayRepeat;
  private boolean isJoin;

  /** What the last loop seeks, if it is a {@link ValueSearch}. */
  private @Nullable SoughtValues sought;

  /** The point whose need is met whenever the query runs, if there is one. */
  private @Nullable Literal decided;

  private QueryBuilder(
      Sources sources,
      Scope scope,
      List<Literal> body,
      List<? extends Term> results,
      List<Refutation> refutations) {
    this.sources = sources;
    this.refutations = refutations;
    this.scope = scope;
    this.results = results;
    remaining = new ArrayList<>(body);
    refutations.stream()
        .filter(one -> !one.isApplied())
        .forEach(one -> remaining.add(one.negation()));
    wanted = Variables.of(results).collect(Collectors.toSet());
    for (Literal literal : remaining) {
      List<String> names = Variables.of(literal).toList();
      names.forEach(name -> occurrences.merge(name, 1, Integer::sum));
      variables.put(literal, Set.copyOf(names));
    }
  }

  /** All the bindings of a body, given what the scope knows. */
  public static Query whole(
      Sources sources, Scope scope, List<Literal> body, List<? extends Term> results) {
    return new QueryBuilder(sources, scope, body, results, List.of()).build(null);
  }

  /** The bindings in which the atom at a position of the body is one given row. */
  public static Query delta(
      Sources sources, Scope scope, List<Literal> body, int at, List<? extends Term> results) {
    return delta(sources, scope, body, at, results, List.of());
  }

  /** The same without those that are refuted. It may give a binding twice. */
  public static Query delta(
      Sources sources,
      Scope scope,
      List<Literal> body,
      int at,
      List<? extends Term> results,
      List<Refutation> refutations) {
    var builder = new QueryBuilder(sources, scope, body, results, refutations);
    builder.isJoin = true;
    return builder.build(builder.match((Atom) builder.remaining.remove(at), new int[0]));
  }

  /** The verdict on a candidate, which is the body's first atom, once its point's need is met. */
  public static Query verdict(
      Sources sources,
      Scope scope,
      List<Literal> body,
      Literal point,
      List<? extends Term> results) {
    var builder = new QueryBuilder(sources, scope, body, results, List.of());
    builder.decided = point;
    return builder.build(builder.match((Atom) builder.remaining.removeFirst(), new int[0]));
  }

  private Query build(@Nullable Match delta) {
    scope
        .machine()
        .countCode(
            QUERY_BYTES
                + (long) LITERAL_BYTES * remaining.size()
                + (long) RESULT_BYTES * results.size());
    addChecks();
    while (!remaining.isEmpty()) {
      var limits = new Limits(scope, remaining);
      addLevel(best(limits), limits);
    }
    int[] registers = results.stream().mapToInt(term -> scope.compile(term, checks)).toArray();
    attachChecks();
    for (int i = 0; i < levels.size(); i++) {
      levels.get(i).stopsEarly = levels.get(i).once || i > deepestWanted;
    }
    return new Query(
        scope,
        delta,
        entry,
        levels.toArray(Level[]::new),
        matches.toArray(Match[]::new),
        registers,
        deepestWanted,
        mayRepeat);
  }

  private Literal best(Limits limits) {
    int[] merits = remaining.stream().mapToInt(literal -> merit(literal, limits)).toArray();
    int best = 0;
    for (int i = 1; i < merits.length; i++) {
      best = merits[i] > merits[best] ? i : best;
    }
    Invariant.check(merits[best] >= 0, "a body is grounded");
    return remaining.get(best);
  }

  private void addLevel(Literal literal, Limits limits) {
    CompileBudget.spend(STEPS_PER_LEVEL);
    remaining.remove(literal);
    List<String> known = scope.names();
    int before = known.size();
    List<Literal> rest = List.copyOf(remaining);
    Level level =
        switch (literal) {
          case Atom atom ->
              sources
                  .inPlace(atom.relation())
                  .map(rows -> probeInPlace(atom, rows, limits, known))
                  .orElseGet(() -> probe(atom, limits, known));
          case Literal.Range range -> sequence(range);
          case Literal.Negation negation -> absence(negation);
          case Literal.Aggregate aggregate -> aggregation(aggregate);
          case Comparison _ -> throw new IllegalStateException("a comparison is no loop");
        };
    List<String> chosen = namesFrom(before);
    attachChecks();
    levels.add(level);
    scope.machine().countCode(LEVEL_BYTES);
    if (literal instanceof Literal.Range range) {
      yields(range.value(), ((Sequence) level).result());
    } else if (literal instanceof Literal.Aggregate aggregate) {
      yields(aggregate.result(), ((Aggregation) level).result());
    }
    addChecks();
    List<String> bound = namesFrom(before);
    boolean givesResults = bound.stream().anyMatch(wanted::contains);
    deepestWanted = givesResults ? levels.size() - 1 : deepestWanted;
    level.once = !givesResults && !isUsedLater(bound);
    if (level instanceof ValueSearch search) {
      leaveOutRepeats(search, requireNonNull(sought), bound, rest);
    }
    List<String> free = literal instanceof Literal.Range ? bound : chosen;
    mayRepeat |=
        !level.once
            && (level instanceof InPlaceProbe
                || level instanceof Narrowing
                || level instanceof ValueSearch
                || !wanted.containsAll(free));
  }

  private void leaveOutRepeats(
      ValueSearch search, SoughtValues values, List<String> bound, List<Literal> rest) {
    List<String> used =
        bound.stream().filter(name -> wanted.contains(name) || isUsedLater(List.of(name))).toList();
    if (scope.knows(values.value()) && values.gives(used, rest)) {
      var naming = new ArrayList<Check>();
      int register = scope.compile(values.value(), naming);
      search.giveEachValueOnce(naming.toArray(Check[]::new), register);
    }
  }

  private boolean isUsedLater(List<String> names) {
    for (String name : names) {
      for (Literal literal : CompileBudget.read(remaining)) {
        if (requireNonNull(variables.get(literal)).contains(name)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<String> namesFrom(int position) {
    List<String> names = scope.names();
    return names.subList(position, names.size());
  }

  // Negative for what cannot run yet.
  private int merit(Literal literal, Limits limits) {
    return switch (literal) {
      case Comparison _ -> -1;
      case Literal.Point point -> scope.knowsAll(point.outer()) ? WHOLE_TUPLE : -1;
      case Literal.Range range ->
          scope.knowsAll(Variables.arguments(range))
              ? (scope.knows(range.value()) ? WHOLE_TUPLE : 0)
              : -1;
      case Atom atom -> {
        if (sources.inPlace(atom.relation()).orElse(null) instanceof RowSource rows
            && !scope.knows(atom.arguments().get(rows.keyColumn()))) {
          yield rows.mayBeListed() ? 0 : -1;
        }
        if (scope.knowsAll(atom.arguments())) {
          yield WHOLE_TUPLE + 1;
        }
        int merit = 1;
        for (Term argument : atom.arguments()) {
          merit += scope.knows(argument) ? (argument instanceof Variable ? JOINED_COLUMN : 1) : 0;
          merit += LIMIT * Math.min(2, limits.on(argument).size());
        }
        yield merit;
      }
    };
  }

  private Level probe(Atom atom, Limits limits, List<String> known) {
    Store store = sources.store(atom.relation());
    store.markProbed();
    List<Term> arguments = atom.arguments();
    int[] key =
        IntStream.range(0, arguments.size()).filter(c -> scope.knows(arguments.get(c))).toArray();
    int[] keyRegisters =
        Arrays.stream(key).map(column -> Match.operand(arguments.get(column), scope)).toArray();
    List<Limits.Found> best = List.of();
    int rangeColumn = -1;
    for (int column = 0; column < arguments.size(); column++) {
      List<Limits.Found> found = limits.on(arguments.get(column));
      if (found.size() > best.size()) {
        best = found;
        rangeColumn = column;
      }
    }
    Limit[] compiled = best.stream().map(found -> found.compile(scope)).toArray(Limit[]::new);
    boolean everyRow = key.length == 0 && rangeColumn < 0 && sources.isFixed(atom.relation());
    Index index = everyRow || key.length == arguments.size() ? null : store.index(key, rangeColumn);
    seek(atom, best.isEmpty() ? -1 : rangeColumn, IntStream.of(key));
    var probe =
        new Probe(
            scope.machine(), match(atom, key), key, keyRegisters, index, rangeColumn, compiled);
    int ranged = rangeColumn;
    return ranged < 0
        ? probe
        : shortened(probe, arguments.get(ranged), known, () -> store.watch(ranged));
  }

  private Level probeInPlace(Atom atom, RowSource rows, Limits limits, List<String> known) {
    Term clock = atom.arguments().get(rows.clockColumn());
    Limit[] compiled =
        (scope.knows(clock) ? List.of(Limits.exactly(clock)) : limits.on(clock))
            .stream().map(found -> found.compile(scope)).toArray(Limit[]::new);
    Term wanted = atom.arguments().get(rows.keyColumn());
    int key = scope.knows(wanted) ? Match.operand(wanted, scope) : InPlaceProbe.EVERY_KEY;
    var found = new Store(sources.store(atom.relation()).types());
    boolean isWindow = compiled.length > 0 && key != InPlaceProbe.EVERY_KEY;
    seek(atom, isWindow ? rows.clockColumn() : -1, IntStream.of(rows.keyColumn()));
    var probe =
        new InPlaceProbe(scope.machine(), rows, match(found, atom, new int[0]), key, compiled);
    return shortened(probe, clock, known, rows::watch);
  }

  /** To be called before the atom's variables are bound. A negative column stands for none. */
  private void seek(Atom atom, int timeColumn, IntStream indexed) {
    sought =
        isJoin
                && timeColumn >= 0
                && atom.arguments().get(timeColumn) instanceof Variable time
                && time.type() == Type.TIME
                && !scope.knows(time)
                && !sources.isFixed(atom.relation())
            ? SoughtValues.of(
                    atom, time, remaining, indexed.boxed().collect(Collectors.toSet()), scope)
                .orElse(null)
            : null;
  }

  private Level shortened(
      RangedLevel loop, Term column, List<String> known, Supplier<LongSupplier> watch) {
    Level narrowed = narrowed(loop, column, known);
    if (narrowed instanceof Narrowing || !(sought instanceof SoughtValues values)) {
      return narrowed;
    }
    Scope inner = scope.inner(Variables.of(values.key()).toList());
    WindowPlace place = placeOf(values.key(), new Limit[0], inner);
    Query rows = whole(sources, inner, values.rows(), List.of(values.value()));
    return new ValueSearch(scope, values, loop, rows, place, watch.get());
  }

  /** {@code known} are the variables that stay the same throughout the loop. */
  private Level narrowed(RangedLevel loop, Term column, List<String> known) {
    var ends = new ArrayList<Narrowing.End>();
    for (Refutation refutation : refutations) {
      if (column instanceof Variable ranged
          && !known.contains(ranged.name())
          && (refutation.upwards().contains(ranged) || refutation.downwards().contains(ranged))
          && refutation.negation().outer().stream()
              .allMatch(one -> one.equals(ranged) || known.contains(one.name()))) {
        Scope inner = scope.inner(known);
        int tried = inner.bind(ranged.name(), inner.fresh());
        Query witness = whole(sources, inner, refutation.negation().body(), List.of());
        if (refutation.isApplied()) {
          witness.seeOnlyPublishedRows();
        }
        ends.add(new Narrowing.End(witness, tried, refutation.upwards().contains(ranged)));
      }
    }
    return ends.isEmpty() ? loop : new Narrowing(loop, ends);
  }

  private Match match(Atom atom, int[] key) {
    return match(sources.store(atom.relation()), atom, key);
  }

  private Match match(Store store, Atom atom, int[] key) {
    Predicate<String> used = name -> wanted.contains(name) || occurrences.getOrDefault(name, 0) > 1;
    var match = new Match(store, atom, key, scope, used);
    if (!sources.isFixed(atom.relation())) {
      matches.add(match);
    }
    return match;
  }

  private Sequence sequence(Literal.Range range) {
    int[] arguments =
        Variables.arguments(range).stream().mapToInt(term -> scope.compile(term, checks)).toArray();
    return new Sequence(range.value().type(), arguments, scope.fresh());
  }

  private Level absence(Literal.Negation negation) {
    Query body = whole(sources, inner(negation), negation.body(), List.of());
    List<Atom> changing =
        Literals.atoms(negation.body()).stream()
            .filter(atom -> !sources.isFixed(atom.relation()))
            .toList();
    List<RowSource> searched =
        changing.stream().flatMap(atom -> sources.inPlace(atom.relation()).stream()).toList();
    boolean isFinal = negation.equals(decided);
    Scope inner = inner(negation);
    if (changing.isEmpty()
        || !(isFinal || searched.size() == changing.size())
        || !(SlidingWindow.of(negation, inner).orElse(null) instanceof SlidingWindow window)
        || window.findsAWitnessAtOnce()) {
      return new Absence(body);
    }
    WindowPlace place = placeOf(window, inner);
    ToLongFunction<RowSource> version = isFinal ? RowSource::purges : RowSource::changes;
    return new SlidingAbsence(
        scope.machine(),
        body,
        whole(sources, inner, window.body(), List.of(window.time())),
        place,
        () -> searched.stream().mapToLong(version).sum());
  }

  private static WindowPlace placeOf(SlidingWindow window, Scope inner) {
    Limit[] ends = window.ends().stream().map(end -> end.compile(inner)).toArray(Limit[]::new);
    return placeOf(window.key(), ends, inner);
  }

  private static WindowPlace placeOf(List<Variable> key, Limit[] ends, Scope inner) {
    inner.bind(SlidingWindow.FROM.name(), inner.fresh());
    inner.bind(SlidingWindow.THROUGH.name(), inner.fresh());
    return new WindowPlace(inner, key, ends);
  }

  private Aggregation aggregation(Literal.Aggregate aggregate) {
    var terms = new ArrayList<Term>(aggregate.over());
    terms.add(aggregate.target().orElse(new Term.Numeric(1, Type.NUMBER)));
    Query body = whole(sources, inner(aggregate), aggregate.body(), terms);
    var naming = new ArrayList<Check>();
    var group = new IntArrayList();
    for (Variable outer : aggregate.outer()) {
      List<Term> periods = OuterPeriods.standingFor(outer, aggregate);
      for (Term part : periods.isEmpty() ? List.<Term>of(outer) : periods) {
        group.add(scope.compile(part, naming));
      }
    }
    return new Aggregation(
        scope.machine(),
        aggregate,
        body,
        into -> aggregate.equals(decided) ? slidingFold(aggregate, terms, into) : null,
        naming.toArray(Check[]::new),
        group.toIntArray(),
        scope.fresh());
  }

  private @Nullable WindowFold slidingFold(
      Literal.Aggregate aggregate, List<Term> terms, Accumulator into) {
    Scope inner = inner(aggregate);
    if (!(SlidingWindow.of(aggregate, inner).orElse(null) instanceof SlidingWindow window)) {
      return null;
    }
    Machine machine = scope.machine();
    WindowPlace place = placeOf(window, inner);
    Type resultType = aggregate.result().type();
    if (window.addsUp(aggregate)) {
      Query body = whole(sources, inner, window.body(), terms);
      var folding = new Folding(machine, body, into.ignoresRepeats());
      List<RowSource> searched =
          Literals.atoms(window.body()).stream()
              .flatMap(atom -> sources.inPlace(atom.relation()).stream())
              .toList();
      return new SlidingFold(machine, place, folding, into, resultType, searched);
    }
    List<Term> timed = Stream.concat(Stream.of(window.time()), terms.stream()).toList();
    Query body = whole(sources, inner, window.body(), timed);
    int[] counted = IntStream.rangeClosed(1, aggregate.over().size()).toArray();
    return new MovingFold(
        machine,
        place,
        new Folding(machine, body, false),
        () ->
            switch (aggregate.fold()) {
              case COUNT ->
                  new MemberBag.Distinct(
                      binding -> place.nameOf(aggregate.over(), binding, counted), resultType);
              case PERCENTILE ->
                  new MemberBag.Ranked(RankSearch.markOf(aggregate), terms.getLast().type());
              default -> new MemberBag.Cutoff(aggregate);
            });
  }

  private Scope inner(Literal.Point point) {
    return scope.inner(Variables.of(point.outer()).toList());
  }

  private void yields(Variable variable, int register) {
    if (scope.knows(variable)) {
      int known = scope.register(variable.name());
      checks.add(r -> r[known] == r[register]);
    } else {
      scope.bind(variable.name(), register);
    }
  }

  // Tests go before definitions, so that "y != 0" guards "z = x / y".
  private void addChecks() {
    for (boolean progress = true; progress; ) {
      remaining.removeIf(literal -> literal instanceof Comparison c && isPlain(c) && test(c));
      remaining.removeIf(literal -> literal instanceof Comparison c && test(c));
      progress = false;
      for (int i = 0; i < remaining.size() && !progress; i++) {
        if (remaining.get(i) instanceof Comparison(Operator operator, Term a, Term b, Span _)
            && operator == Operator.EQUAL
            && (define(a, b) || define(b, a))) {
          remaining.remove(i);
          progress = true;
        }
      }
    }
  }

  private static boolean isPlain(Comparison comparison) {
    return !(comparison.left() instanceof Term.Call || comparison.right() instanceof Term.Call);
  }

  private boolean test(Comparison comparison) {
    if (!scope.knows(comparison.left()) || !scope.knows(comparison.right())) {
      return false;
    }
    int left = scope.compile(comparison.left(), checks);
    int right = scope.compile(comparison.right(), checks);
    Type type = comparison.left().type();
    checks.add(Comparisons.of(scope.machine(), comparison.operator(), type, left, right));
    return true;
  }

  private boolean define(Term target, Term value) {
    if (target instanceof Variable variable && scope.knows(value)) {
      scope.bind(variable.name(), scope.compile(value, checks));
      return true;
    }
    return false;
  }

  private void attachChecks() {
    if (levels.isEmpty()) {
      entry = checks.toArray(Check[]::new);
    } else {
      levels.getLast().checks = checks.toArray(Check[]::new);
    }
    checks.clear();
  }
}
