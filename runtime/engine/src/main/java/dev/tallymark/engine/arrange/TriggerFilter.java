package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedRead.Lookup;
import dev.tallymark.analyzer.arrange.ArrangedRead.Trigger;
import dev.tallymark.analyzer.arrange.ListedPairs;
import dev.tallymark.analyzer.arrange.ListedSymbols;
import dev.tallymark.analyzer.arrange.VariableWait;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.PartnerColumn;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.engine.arrange.BatchOperator.KeyLookup;
import dev.tallymark.engine.arrange.BatchOperator.KeyTest;
import dev.tallymark.engine.arrange.BatchOperator.Membership;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The triggers of one arranged table, compiled to batch operators. It discards only rows from which
 * nothing can follow. So whatever the operators cannot evaluate is left out in the safe direction:
 * a filter or a condition of a semi-join is skipped, and an anti-join is skipped whole. An operator
 * that would make a batch too costly is left out too, since a batch cannot be interrupted.
 */
final class TriggerFilter {

  /**
   * How many values the operators of one table may read or compute for a row, at the worst. That
   * keeps a batch to a few million, and a row to far less work than it earns its program.
   */
  private static final long MAX_VALUES_PER_ROW = 16_384;

  /** Each further column that is read of a partner costs a cache miss. */
  private static final Comparator<Filter> LIKELIEST_TO_FAIL =
      Comparator.comparing((Filter one) -> one.operator() != Operator.EQUAL)
          .thenComparing(one -> one.operator() == Operator.NOT_EQUAL);

  private final Map<String, ArrangedTable> tables;
  private final Map<String, List<byte[]>> statics;
  private final ArrangedTable own;

  /** The table may have moved to another arrangement by the time that this is closed. */
  private final Arrangement sifted;

  private Sieve whole;

  /**
   * For rows after which none has been skipped: its joins look only at the rows that came before.
   */
  private Sieve backward;

  private final boolean isDelayed;
  private final long leastClock;

  private final Optional<VariableWait> variableWait;
  private final List<StaticValues> unreadStatics = new ArrayList<>();
  private List<BatchExpression> deadlines = List.of();

  TriggerFilter(
      ArrangedRead read,
      List<Trigger> triggers,
      Map<String, ArrangedTable> tables,
      Map<String, List<byte[]>> statics) {
    this.tables = tables;
    this.statics = statics;
    own = requireNonNull(tables.get(read.relation()));
    sifted = own.arrangement();
    variableWait = read.variableWait();
    isDelayed = read.delay().isPresent();
    var pipelines = new ArrayList<List<BatchOperator>>();
    for (Trigger trigger : triggers) {
      pipelines.add(affordable(compile(trigger), MAX_VALUES_PER_ROW / triggers.size()));
    }
    whole = new Sieve(sifted, pipelines, true);
    List<List<BatchOperator>> lookingBack = lookingBack(pipelines);
    backward = lookingBack.equals(pipelines) ? whole : new Sieve(sifted, lookingBack, true);
    leastClock = triggers.stream().mapToLong(Trigger::leastClock).min().orElse(Time.NEVER);
  }

  private static List<List<BatchOperator>> lookingBack(List<List<BatchOperator>> pipelines) {
    UnaryOperator<BatchOperator> turn =
        one -> one instanceof KeyLookup lookup ? lookup.lookingBack() : one;
    return pipelines.stream().map(pipeline -> pipeline.stream().map(turn).toList()).toList();
  }

  /** No row with an earlier clock passes. */
  long leastClock() {
    return leastClock;
  }

  /** For a table with a variable wait. */
  SiftOrder order(long horizonMillis, boolean overdue) {
    var clock = new OwnColumn(sifted, sifted.clockColumn());
    return new SiftOrder(clock, deadlines, horizonMillis, own.since(), overdue);
  }

  /** Until it has read its static relations, it cannot tell when a row is due. */
  boolean isReady() {
    return unreadStatics.isEmpty();
  }

  void readStatics(Engine engine) {
    unreadStatics.forEach(values -> values.read(engine));
    unreadStatics.clear();
  }

  @Nullable ConstantGuards guards() {
    return whole.guards();
  }

  long lastSkip() {
    return own.lastSkip();
  }

  /** For a range of rows that begins at this position. */
  Sieve sieveAt(long position) {
    return position >= own.skippedBefore() ? backward : whole;
  }

  /** Lets only the rows pass that have one of these symbols in a column of the table. */
  void restrict(int column, Collection<String> symbols) {
    var members = new LongOpenHashSet();
    symbols.forEach(symbol -> members.add(Symbols.wordOf(symbol)));
    var test = new Membership(new OwnColumn(sifted, own.arrangedColumn(column)), members);
    change(pipeline -> Stream.concat(Stream.of(test), pipeline));
  }

  /** Lets only the rows pass whose keys have such a hash. */
  void restrictKeys(LongPredicate hashes) {
    var test = new KeyTest(sifted, hashes);
    change(pipeline -> Stream.concat(pipeline, Stream.of(test)));
  }

  /** It then shares no verdicts. */
  private void change(UnaryOperator<Stream<BatchOperator>> ofPipeline) {
    close();
    List<List<BatchOperator>> changed =
        whole.pipelines().stream().map(one -> ofPipeline.apply(one.stream()).toList()).toList();
    whole = new Sieve(sifted, changed, false);
    backward = whole;
  }

  long bytes() {
    return whole.bytes() + (backward == whole ? 0 : backward.bytes());
  }

  void close() {
    whole.close();
    backward.close();
  }

  /** A row's likeliest witness is in its own arrangement, where its key need not be looked up. */
  private List<Lookup> cheapestFirst(List<Lookup> lookups) {
    Predicate<Lookup> isElsewhere =
        one -> requireNonNull(tables.get(one.atom().relation())).arrangement() != sifted;
    return lookups.stream()
        .sorted(
            Comparator.comparing(Lookup::negated)
                .thenComparing(one -> one.negated() && isElsewhere.test(one)))
        .toList();
  }

  private List<BatchOperator> compile(Trigger trigger) {
    var scope = new Scope(Map.of());
    scope.bind(trigger.atom(), own, column -> new OwnColumn(sifted, column));
    scope.pair(variableWait.isEmpty() ? trigger.pairs() : List.of());
    variableWait.ifPresentOrElse(wait -> compile(wait, scope), () -> scope.test(trigger.filters()));
    trigger.listed().forEach(scope::test);
    var pipeline = new ArrayList<BatchOperator>(scope.filters);
    var tested = new HashSet<>(trigger.filters());
    tested.removeIf(test -> !scope.known.keySet().containsAll(Variables.of(test)));
    for (Lookup lookup : cheapestFirst(trigger.lookups())) {
      var inner = new Scope(scope.known);
      compile(lookup, inner, tested)
          .map(
              one ->
                  one.negated() ? one : one.with(one.conditions(), nested(trigger, scope, inner)))
          .ifPresent(pipeline::add);
    }
    return pipeline;
  }

  /**
   * The anti-joins that need a partner's values too, as that for the next scan of a parcel does.
   */
  private List<KeyLookup> nested(Trigger trigger, Scope row, Scope pair) {
    var joined = new HashMap<>(pair.known);
    joined.replaceAll(
        (name, value) ->
            row.known.containsKey(name) ? value : value.map(BatchExpression.Joined::new));
    return trigger.lookups().stream()
        .filter(one -> one.negated() && !row.known.keySet().containsAll(one.outer()))
        .flatMap(one -> compile(one, new Scope(joined), Set.of()).stream())
        .toList();
  }

  /** Empty for an anti-join that the operators cannot evaluate exactly. It extends the scope. */
  private Optional<KeyLookup> compile(Lookup lookup, Scope inner, Set<Comparison> tested) {
    ArrangedTable table = requireNonNull(tables.get(lookup.atom().relation()));
    Arrangement searched = table.arrangement();
    Set<Variable> given = Set.copyOf(inner.known.keySet());
    inner.bind(lookup.atom(), table, column -> new PartnerColumn(searched, column));
    inner.pair(
        lookup.pairs().stream()
            .filter(
                one -> lookup.negated() || !given.containsAll(List.of(one.first(), one.second())))
            .toList());
    inner.test(
        lookup.conditions().stream()
            .filter(one -> lookup.negated() || !tested.contains(one))
            .toList());
    lookup.listed().stream()
        .filter(one -> lookup.negated() || !given.contains(one.value()))
        .forEach(inner::test);
    var partnerClock = new PartnerColumn(searched, searched.clockColumn());
    if (table.since() > own.since() || !isNoEarlier(partnerClock, inner.filters)) {
      inner.filters.add(
          new Filter(Operator.GREATER_OR_EQUAL, partnerClock, new Constant(table.since())));
    }
    inner.filters.sort(LIKELIEST_TO_FAIL);
    // A variable that only the enclosing join binds must not be taken for the negation's own.
    return !lookup.negated() || (inner.isExact && given.containsAll(lookup.outer()))
        ? Optional.of(
            new KeyLookup(
                lookup.negated(), sifted, searched, inner.filters, walkOf(lookup), List.of()))
        : Optional.empty();
  }

  /** The witness that a candidate has waited for is likely to have come after it. */
  private KeyLookup.Walk walkOf(Lookup lookup) {
    if (!lookup.negated()) {
      return KeyLookup.Walk.NEWEST_FIRST;
    }
    return isDelayed ? KeyLookup.Walk.NEXT_FIRST : KeyLookup.Walk.PREVIOUS_FIRST;
  }

  /** The columns that it wants in the sketches of {@link NextRows}, if it can use those. */
  Optional<Set<Integer>> sketchedColumns() {
    List<SketchTests> tests =
        whole.pipelines().stream()
            .flatMap(List::stream)
            .flatMap(
                one ->
                    one instanceof KeyLookup lookup
                            && lookup.walk() == KeyLookup.Walk.NEXT_FIRST
                            && lookup.searched() == sifted
                        ? SketchTests.of(lookup.conditions()).stream()
                        : Stream.empty())
            .toList();
    var columns = new HashSet<Integer>();
    tests.forEach(one -> columns.addAll(one.columns()));
    return tests.isEmpty() ? Optional.empty() : Optional.of(columns);
  }

  /**
   * Whether a partner cannot be from before its row. It then needs no test of the program's {@code
   * since}, and programs that began at different times have equal operators.
   */
  private boolean isNoEarlier(PartnerColumn partner, List<Filter> conditions) {
    var row = new OwnColumn(sifted, sifted.clockColumn());
    return conditions.contains(new Filter(Operator.LESS, row, partner))
        || conditions.contains(new Filter(Operator.LESS_OR_EQUAL, row, partner))
        || conditions.contains(new Filter(Operator.GREATER, partner, row))
        || conditions.contains(new Filter(Operator.GREATER_OR_EQUAL, partner, row));
  }

  private void compile(VariableWait wait, Scope scope) {
    for (VariableWait.StaticValue source : wait.statics()) {
      var values = new StaticValues(source);
      unreadStatics.add(values);
      scope.known.put(
          source.value(),
          scope.expression(source.key()).map(key -> new BatchExpression.Translation(key, values)));
    }
    scope.test(wait.comparisons());
    List<BatchExpression> computed =
        wait.deadlines().stream().flatMap(term -> scope.expression(term).stream()).toList();
    deadlines = computed.size() == wait.deadlines().size() ? computed : List.of();
  }

  private static List<BatchOperator> affordable(List<BatchOperator> pipeline, long valuesPerRow) {
    var kept = new ArrayList<BatchOperator>();
    long left = valuesPerRow;
    for (BatchOperator operator : pipeline) {
      long cost = worstValuesPerRow(operator);
      if (cost <= left) {
        kept.add(operator);
        left -= cost;
      }
    }
    return kept;
  }

  private static long worstValuesPerRow(BatchOperator operator) {
    return switch (operator) {
      case Filter filter -> filter.left().nodes() + filter.right().nodes();
      case Membership membership -> membership.symbol().nodes();
      case KeyTest _ -> 1;
      case BatchOperator.EarlierRows _ -> ArrangementLimits.DEFAULT.probeSteps();
      case KeyLookup lookup ->
          ArrangementLimits.DEFAULT.probeSteps() * valuesPerStep(lookup)
              + (long) KeyLookup.NESTED_STEPS
                  * KeyLookup.NESTED_STEPS
                  * lookup.unless().stream().mapToLong(TriggerFilter::valuesPerStep).sum();
    };
  }

  private static long valuesPerStep(KeyLookup lookup) {
    return 1 + lookup.conditions().stream().mapToLong(TriggerFilter::worstValuesPerRow).sum();
  }

  /** The variables that have values so far, and the filters that have been compiled. */
  private final class Scope {
    // A key is known, but has no expression: its ids mean nothing outside its arrangement.
    final Map<Variable, Optional<BatchExpression>> known;
    final List<Filter> filters = new ArrayList<>();

    /** Whether the filters say all that the literals do. */
    boolean isExact = true;

    Scope(Map<Variable, Optional<BatchExpression>> outer) {
      known = new HashMap<>(outer);
    }

    void bind(Atom atom, ArrangedTable table, IntFunction<BatchExpression> column) {
      if (atom.arguments().get(table.keyColumn()) instanceof Variable key) {
        known.putIfAbsent(key, Optional.empty());
      }
      for (int i = 0; i < atom.arguments().size(); i++) {
        if (i == table.keyColumn()) {
          continue;
        }
        Optional<BatchExpression> value = Optional.of(column.apply(table.arrangedColumn(i)));
        if (atom.arguments().get(i) instanceof Variable variable && !known.containsKey(variable)) {
          known.put(variable, value);
        } else {
          add(Operator.EQUAL, value, expression(atom.arguments().get(i)));
        }
      }
    }

    void test(List<Comparison> comparisons) {
      var left = new ArrayList<>(comparisons);
      while (left.removeIf(this::define)) {
        // Each definition may make another possible.
      }
      for (Comparison test : left) {
        boolean supported =
            switch (test.operator()) {
              case EQUAL, NOT_EQUAL -> true;
              case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> isSigned(test.left());
              default -> false;
            };
        add(
            test.operator(),
            supported ? expression(test.left()) : Optional.empty(),
            expression(test.right()));
      }
    }

    void test(ListedSymbols listed) {
      add(
          listed.negated() ? Operator.EQUAL : Operator.NOT_EQUAL,
          expression(listed.value())
              .flatMap(
                  symbol ->
                      SymbolSet.of(listed, statics)
                          .map(set -> new BatchExpression.IsListed(symbol, set))),
          Optional.of(new Constant(0)));
    }

    void pair(List<ListedPairs> listed) {
      var left = new ArrayList<>(listed);
      while (left.removeIf(one -> pair(one) || pair(one.turned()))) {
        // Each partner may have one of its own.
      }
      isExact &= left.isEmpty();
    }

    private boolean pair(ListedPairs listed) {
      Optional<BatchExpression> partner = expression(listed.second());
      boolean defines = !listed.negated() && !known.containsKey(listed.second());
      if (!(expression(listed.first()).orElse(null) instanceof BatchExpression symbol)
          || (partner.isEmpty() && !defines)
          || !(SymbolPairs.of(listed, statics).orElse(null) instanceof SymbolPairs pairs)
          || (defines && !pairs.hasOnePartnerEach())) {
        return false;
      }
      filters.add(
          new Filter(
              listed.negated() ? Operator.EQUAL : Operator.NOT_EQUAL,
              new BatchExpression.IsPaired(symbol, partner, pairs),
              new Constant(0)));
      known.putIfAbsent(listed.second(), Optional.of(new BatchExpression.PartnerOf(symbol, pairs)));
      return true;
    }

    private boolean define(Comparison test) {
      return test.operator() == Operator.EQUAL
          && (define(test.left(), test.right()) || define(test.right(), test.left()));
    }

    private boolean define(Term target, Term term) {
      if (!(target instanceof Variable variable)
          || known.containsKey(variable)
          || !(expression(term).orElse(null) instanceof BatchExpression value)) {
        return false;
      }
      known.put(variable, Optional.of(value));
      // A definition fails where its term has no value, even if nothing reads the variable.
      if (value.nodes() > 1
          && !(value instanceof Arithmetic arithmetic && arithmetic.isBucketOfClock())) {
        filters.add(Filter.hasValue(value));
      }
      return true;
    }

    private void add(Operator operator, Optional<BatchExpression> a, Optional<BatchExpression> b) {
      if (a.isPresent() && b.isPresent()) {
        filters.add(new Filter(operator, a.get(), b.get()));
      } else {
        isExact = false;
      }
    }

    private Optional<BatchExpression> expression(Term term) {
      return BatchExpression.of(term, variable -> known.getOrDefault(variable, Optional.empty()));
    }
  }

  private static boolean isSigned(Term term) {
    return term.type() == Type.NUMBER || term.type() == Type.TIME;
  }
}
