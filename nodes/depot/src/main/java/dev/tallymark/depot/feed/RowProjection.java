package dev.tallymark.depot.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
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
      for (Filter filter : wanted.selection().filters()) {
        var tests = new ArrayList<>(filter.equalities());
        tests.removeIf(new Equality(owner, depot)::equals);
        if (tests.stream().noneMatch(test -> test.column() == owner)) {
          filters.add(
              new Filter(
                  List.copyOf(tests),
                  filter.since() <= wanted.since() ? Time.NEVER : filter.since()));
        }
      }
      var description =
          new Description(wanted.spec(), Set.copyOf(filters), wanted.selection().blanks());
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

  /** With only the filters that a fact of this depot can pass. */
  private record Description(ArrangementSpec spec, Set<Filter> filters, List<Integer> blanks) {}

  /** Writes one value of a row, or several that lie side by side in the fact. */
  private interface Writer {
    void write(OutgoingFact fact, Out out);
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
        description.filters.contains(new Filter(List.of(), Time.NEVER))
            ? null
            : new RowMatcher(description.filters, column -> column);
    writers = writersOf(spec, columns, description.blanks).toArray(Writer[]::new);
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
            .map(test -> new Guard.Among(test.column(), Guard.hashOf(test.value())))
            .toList();
    return new Guard(List.of(new Guard.Alternative(stream, conditions, List.of())));
  }

  private static List<Writer> writersOf(
      ArrangementSpec spec, List<Column> all, List<Integer> blanks) {
    var writers = new ArrayList<Writer>();
    int runFirst = -1;
    int runEnd = -1;
    for (int at = 0; at < spec.columns().size(); at++) {
      int column = spec.columns().get(at);
      if (blanks.contains(at)) {
        writers.add(blank(all.get(column)));
      } else if (isBlinded(all.get(column))) {
        writers.add((fact, out) -> fact.writeToken(column, out));
      } else {
        if (column == runEnd) {
          writers.removeLast();
        } else {
          runFirst = column;
        }
        runEnd = column + 1;
        int first = runFirst;
        writers.add((fact, out) -> fact.stored().copy(first, column + 1, out));
      }
    }
    for (int i = 0; i < spec.flags().size(); i++) {
      ValueFlag flag = spec.flags().get(i);
      byte[] text = flag.text().getBytes(UTF_8);
      boolean isRead = !blanks.contains(spec.columns().size() + i);
      writers.add(
          (fact, out) -> Values.writeNumber(out, isRead && fact.stored().has(flag, text) ? 1 : 0));
    }
    return writers;
  }

  private static Writer blank(Column column) {
    if (isBlinded(column)) {
      return OutgoingFact::writeBlankToken;
    }
    byte[] value = Values.encode(List.of(column.type() == Type.SYMBOL ? "" : (Object) 0L));
    return (_, out) -> out.raw(value);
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

  void write(OutgoingFact fact, Out out) {
    for (Writer writer : writers) {
      writer.write(fact, out);
    }
  }
}
