package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.SiteStreams;
import dev.tallymark.node.link.FlagTest;
import dev.tallymark.node.link.RowMatcher;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts facts down to the rows of one arrangement. It compares and copies encoded bytes, so it needs
 * no engine and no budget. It never changes, and twins that order the same rows share one.
 */
final class RowProjection implements Selector {
  /** The projections that a lane's flows have in use. */
  static final class Pool {
    private final Schema schema;
    private final String depot;
    private final Map<Description, WeakReference<RowProjection>> known = new WeakHashMap<>();

    Pool(Schema schema, String depot) {
      this.schema = schema;
      this.depot = depot;
    }

    /** It does not leave out the facts before the arrangement's {@code since}. */
    RowProjection of(RowOrder.Wanted wanted) {
      Invariant.check(wanted.isAllowedBy(schema), "no arrangement has a private column");
      int owner = schema.streams().get(wanted.spec().stream()).indexOf(Column.Role.OWNER);
      var filters = new HashSet<Filter>();
      boolean isHeld = new SiteStreams(schema, depot).include(wanted.spec().stream());
      for (Filter filter : wanted.selection().filters()) {
        var tests = new ArrayList<>(filter.equalities());
        tests.removeIf(new Equality(owner, depot)::equals);
        if (isHeld && tests.stream().noneMatch(test -> test.column() == owner)) {
          long since = filter.since() <= wanted.since() ? Time.NEVER : filter.since();
          filters.add(new Filter(List.copyOf(tests), since, filter.unread()));
        }
      }
      List<Object> blanks = wanted.selection().blanks(schema, wanted.spec());
      var description = new Description(wanted.spec(), Set.copyOf(filters), blanks);
      if (known.get(description) instanceof WeakReference<RowProjection> reference
          && reference.get() instanceof RowProjection same) {
        return same;
      }
      var made = new RowProjection(schema, description);
      known.remove(description);
      known.put(description, new WeakReference<>(made));
      return made;
    }
  }

  /** With only the filters that a fact of this depot can pass, and each column's blank. */
  private record Description(ArrangementSpec spec, Set<Filter> filters, List<Object> blanks) {
    boolean isAlwaysRead(int position) {
      Predicate<Filter> reads = filter -> !filter.unread().contains(position);
      return filters.stream().allMatch(reads)
          || filters.stream().filter(Filter::passesEveryFact).anyMatch(reads);
    }

    /** Writes the value only for the facts of which some filter reads it (I1). */
    Writer ifRead(int position, Writer value, Writer blank) {
      if (isAlwaysRead(position)) {
        return value;
      }
      RowMatcher readers = RowMatcher.ofFacts(Filter.reading(position, filters));
      return (fact, clock, out) ->
          (fact.stored().passes(readers, clock) ? value : blank).write(fact, clock, out);
    }
  }

  /** Writes one value of a row, or several that lie side by side in the fact. */
  private interface Writer {
    void write(OutgoingFact fact, long clock, Out out);
  }

  private final Description description;
  private final Guard guard;

  /** Null if every fact passes. */
  private final @Nullable RowMatcher matcher;

  private final Writer[] writers;
  private final int key;
  private final boolean isKeyBlinded;

  /** The shard that gets every row, or -1. */
  private final int home;

  private RowProjection(Schema schema, Description description) {
    this.description = description;
    ArrangementSpec spec = description.spec;
    List<Column> columns = schema.streams().get(spec.stream()).columns();
    home = spec.home().orElse(-1);
    key = spec.key();
    isKeyBlinded = isBlinded(columns.get(key));
    guard = commonGuard(spec.stream(), description.filters);
    matcher =
        description.filters.stream().anyMatch(Filter::passesEveryFact)
            ? null
            : RowMatcher.ofFacts(description.filters);
    writers = writersOf(description, columns).toArray(Writer[]::new);
  }

  private static boolean isBlinded(Column column) {
    return column.role() == Column.Role.BLINDED;
  }

  private static Guard commonGuard(int stream, Set<Filter> filters) {
    if (filters.isEmpty()) {
      return new Guard(List.of());
    }
    var common = new ArrayList<>(filters.iterator().next().equalities());
    filters.forEach(filter -> common.retainAll(filter.equalities()));
    List<Guard.Among> conditions =
        common.stream()
            .filter(test -> !(test.value() instanceof ValueFlag))
            .map(test -> new Guard.Among(test.column(), Guard.hashOf(test.value())))
            .toList();
    return new Guard(List.of(new Guard.Alternative(stream, conditions, List.of())));
  }

  private static List<Writer> writersOf(Description description, List<Column> all) {
    ArrangementSpec spec = description.spec;
    var writers = new ArrayList<Writer>();
    int runFirst = -1;
    int runEnd = -1;
    for (int at = 0; at < spec.columns().size(); at++) {
      int column = spec.columns().get(at);
      if (isBlinded(all.get(column))) {
        Writer token = (fact, _, out) -> fact.writeToken(column, out);
        writers.add(description.ifRead(at, token, (fact, _, out) -> fact.writeBlankToken(out)));
      } else if (!description.isAlwaysRead(at)) {
        writers.add(
            description.ifRead(at, copy(column, column + 1), constant(description.blanks.get(at))));
      } else {
        if (column == runEnd) {
          writers.removeLast();
        } else {
          runFirst = column;
        }
        runEnd = column + 1;
        writers.add(copy(runFirst, runEnd));
      }
    }
    for (int i = 0; i < spec.flags().size(); i++) {
      ValueFlag flag = spec.flags().get(i);
      var test = new FlagTest(flag);
      Writer verdict =
          all.get(flag.column()).role() == Column.Role.OWNER
              ? (fact, _, out) ->
                  Values.writeNumber(out, fact.identity().placeWithin(flag.length()))
              : (fact, _, out) -> Values.writeNumber(out, fact.stored().passes(test) ? 1 : 0);
      writers.add(description.ifRead(spec.columns().size() + i, verdict, constant(0L)));
    }
    return writers;
  }

  private static Writer copy(int first, int end) {
    return (fact, _, out) -> fact.stored().copy(first, end, out);
  }

  private static Writer constant(Object value) {
    byte[] encoded = Values.encode(List.of(value));
    return (_, _, out) -> out.raw(encoded);
  }

  int stream() {
    return description.spec.stream();
  }

  /** What all its filters ask. */
  @Override
  public Guard guard() {
    return guard;
  }

  @Override
  public Collector collector(Subscription subscription, HistoryScanner scanner) {
    return new RowCollector(this, subscription.earliestSince(), scanner.shards());
  }

  @Override
  public boolean isBulky() {
    return true;
  }

  boolean isGuarded() {
    return guard.passesNothing() || !guard.alternatives().getFirst().conditions().isEmpty();
  }

  /** Whether the arrangement has a row for the fact, on some shard. */
  boolean selects(LocatedFact fact, long clock) {
    return matcher == null || fact.passes(matcher, clock);
  }

  int shardOf(OutgoingFact fact, int shards) {
    if (home >= 0 || shards == 1) {
      return Math.max(home, 0);
    }
    return isKeyBlinded ? fact.shardByToken(key, shards) : fact.stored().shardBy(key, shards);
  }

  void write(OutgoingFact fact, long clock, Out out) {
    for (Writer writer : writers) {
      writer.write(fact, clock, out);
    }
  }
}
