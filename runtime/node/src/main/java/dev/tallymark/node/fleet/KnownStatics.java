package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.AbstractMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the static relations that one node knows. As a map it lists the founding tables, and
 * also finds each later table by {@linkplain StaticTable.Rows#name its own name}. What a name means
 * never changes, so any thread may use it.
 */
public final class KnownStatics extends AbstractMap<String, List<byte[]>> {
  private final Map<String, List<byte[]>> founding;
  private final Map<String, Supplier<StaticTable.Rows>> later = new ConcurrentHashMap<>();
  private final Map<String, List<byte[]>> unpacked = new ConcurrentHashMap<>();

  private Map<String, StaticTable> followed = Map.of();
  private volatile Revisions known = Revisions.NONE;

  /** They stay known until more are dropped, for a thread that is behind the catalog. */
  private Set<String> droppedLast = Set.of();

  public KnownStatics(Map<String, List<byte[]>> founding) {
    this.founding = founding;
  }

  /** Learns each table before the watchers that are added later hear of it. */
  public void follow(Catalog catalog) {
    learnAll(catalog.current());
    catalog.watch(this::learnAll);
  }

  @SuppressWarnings("ReferenceEquality") // most changes leave the very same map of tables
  private void learnAll(Fleet fleet) {
    Revisions revisions = fleet.revisions();
    if (revisions.tables() == followed) {
      return;
    }
    followed = revisions.tables();
    var dropped = new HashSet<String>();
    // In the order of their versions, so the newest of equal tables decides.
    for (StaticTable table : followed.values()) {
      if (table.rows().form() == StaticTable.Form.DROPPED) {
        dropped.add(table.rows().name());
      } else {
        dropped.remove(table.rows().name());
        later.put(table.rows().name(), () -> OldTables.wholeRows(table, revisions));
      }
    }
    if (!droppedLast.containsAll(dropped)) {
      droppedLast.stream().filter(dropped::contains).forEach(later::remove);
    }
    droppedLast = dropped;
    unpacked.keySet().retainAll(OldTables.readByRuns(fleet));
    known = revisions;
  }

  /** It names the later tables that this map finds. Its fences may be old. */
  public Revisions revisions() {
    return known;
  }

  /** The rows that a program will go on with: the newest of a relation, or those of a table. */
  public List<byte[]> newest(String name) {
    return getOrDefault(
        known.tablesAfter(Time.FOR_EVER, List.of(name)).getOrDefault(name, name), List.of());
  }

  public void learn(StaticTable.Rows rows) {
    later.putIfAbsent(rows.name(), () -> rows);
  }

  /** Whether it knows a later table by this name. */
  public boolean has(String table) {
    return later.containsKey(table);
  }

  /** An unknown table must never pass for an empty one. */
  public StaticTable.Rows later(String table) {
    Supplier<StaticTable.Rows> rows = later.get(table);
    Invariant.check(rows != null, "a table is known before a plan that reads it");
    return requireNonNull(rows).get();
  }

  @Override
  public @Nullable List<byte[]> get(@Nullable Object name) {
    if (!(name instanceof String table) || RunScope.relationOf(table).equals(table)) {
      return founding.get(name);
    }
    String relation = RunScope.relationOf(table);
    return table.equals(RunScope.foundingTable(relation))
        ? founding.getOrDefault(relation, List.of())
        : unpacked.computeIfAbsent(table, _ -> later(table).unpack());
  }

  @Override
  public Set<Entry<String, List<byte[]>>> entrySet() {
    return founding.entrySet();
  }
}
