package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.seal.Invariant;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the static relations that one node knows. As a map it lists the founding tables, and
 * also finds each later table by {@linkplain StaticTable.Rows#name its own name}. What a name means
 * never changes, so any thread may use it.
 */
public final class KnownStatics extends AbstractMap<String, List<byte[]>> {
  private final Map<String, List<byte[]>> founding;
  private final Map<String, StaticTable.Rows> later = new ConcurrentHashMap<>();
  private final Map<String, List<byte[]>> unpacked = new ConcurrentHashMap<>();

  public KnownStatics(Map<String, List<byte[]>> founding) {
    this.founding = founding;
  }

  /** Learns each table before the watchers that are added later hear of it. */
  public void follow(Catalog catalog) {
    Consumer<Fleet> learnAll =
        fleet -> fleet.revisions().tables().values().forEach(table -> learn(table.rows()));
    learnAll.accept(catalog.current());
    catalog.watch(learnAll);
  }

  public void learn(StaticTable.Rows rows) {
    later.putIfAbsent(rows.name(), rows);
  }

  /** An unknown table must never pass for an empty one. */
  public StaticTable.Rows later(String table) {
    StaticTable.Rows rows = later.get(table);
    Invariant.check(rows != null, "a table is known before a plan that reads it");
    return requireNonNull(rows);
  }

  @Override
  public @Nullable List<byte[]> get(@Nullable Object name) {
    return name instanceof String table && !RunScope.relationOf(table).equals(table)
        ? unpacked.computeIfAbsent(table, _ -> later(table).unpack())
        : founding.get(name);
  }

  @Override
  public Set<Entry<String, List<byte[]>>> entrySet() {
    return founding.entrySet();
  }
}
