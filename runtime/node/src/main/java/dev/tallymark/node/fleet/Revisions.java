package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.seal.Time;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The catalog's later tables of static relations, its modules and restrictions, the replacements
 * that are under way, the names that have been given up, and when each resource was last changed.
 *
 * @param askedThrough by static relation, the latest end of a question that read it and did not
 *     wait for every depot. No table of it may begin earlier.
 */
public record Revisions(
    SortedMap<String, StaticTable> tables,
    SortedMap<String, AnswerFence> fences,
    RemovedNames removed,
    ChangeStamps stamps,
    Modules modules,
    Restrictions restrictions,
    SortedMap<String, Long> askedThrough) {
  public static final Revisions NONE =
      new Revisions(
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          RemovedNames.NONE,
          ChangeStamps.NONE,
          Modules.NONE,
          Restrictions.NONE,
          Collections.emptySortedMap());

  /** All tables together, compressed. A whole fleet must fit one message. */
  public static final int MAX_TABLE_BYTES = 4 << 20;

  /** Oldest first. A later one overrides the others from its time on. */
  public List<StaticTable> tablesOf(String relation) {
    return List.copyOf(tables.subMap(relation + "/", relation + "0").values());
  }

  /** For {@link RunScope#tables}: those in force for the answers just after a time. */
  public SortedMap<String, String> tablesAfter(long time, Collection<String> relations) {
    return RunScope.byRelation(
        relations.stream()
            .flatMap(relation -> tablesOf(relation).stream())
            .filter(table -> table.from() <= time)
            .map(table -> table.rows().name())
            .toList());
  }

  /** False only if the source surely reads no static relation that has a later table. */
  public boolean mayConcern(String source) {
    return tables.values().stream()
        .map(StaticTable::relation)
        .distinct()
        .anyMatch(source::contains);
  }

  /**
   * Whether the rows of one of these tables, by {@linkplain StaticTable.Rows#name name}, are gone.
   */
  public boolean hasDroppedAny(Collection<String> names) {
    for (String name : names) {
      Optional<StaticTable.Rows> newest =
          tablesOf(RunScope.relationOf(name)).reversed().stream()
              .map(StaticTable::rows)
              .filter(rows -> rows.name().equals(name))
              .findFirst();
      if (newest.isPresent() && newest.get().form() == StaticTable.Form.DROPPED) {
        return true;
      }
    }
    return false;
  }

  public boolean hasRoomFor(StaticTable table) {
    return table.bytes() + tables.values().stream().mapToLong(StaticTable::bytes).sum()
        <= MAX_TABLE_BYTES;
  }

  public Optional<AnswerFence> fenceWith(long token) {
    return fences.values().stream().filter(fence -> fence.token() == token).findFirst();
  }

  public Revisions with(StaticTable table) {
    var more = new TreeMap<>(tables);
    more.put(table.key(), table);
    return new Revisions(
        Collections.unmodifiableSortedMap(more),
        fences,
        removed,
        stamps,
        modules,
        restrictions,
        askedThrough);
  }

  public long askedThrough(String relation) {
    return askedThrough.getOrDefault(relation, Time.NEVER);
  }

  Revisions with(Change.NoteQuestionEnd end) {
    var later = new TreeMap<>(askedThrough);
    end.relations().forEach(relation -> later.merge(relation, end.through(), Math::max));
    return new Revisions(
        tables,
        fences,
        removed,
        stamps,
        modules,
        restrictions,
        Collections.unmodifiableSortedMap(later));
  }

  Revisions with(AnswerFence fence) {
    var more = new TreeMap<>(fences);
    more.put(fence.key(), fence);
    return new Revisions(
        tables,
        Collections.unmodifiableSortedMap(more),
        removed,
        stamps,
        modules,
        restrictions,
        askedThrough);
  }

  Revisions without(AnswerFence fence) {
    var fewer = new TreeMap<>(fences);
    fewer.remove(fence.key());
    return new Revisions(
        tables,
        Collections.unmodifiableSortedMap(fewer),
        removed,
        stamps,
        modules,
        restrictions,
        askedThrough);
  }

  Revisions withRemoved(String program, long version) {
    return new Revisions(
        tables,
        fences,
        removed.with(program, version),
        stamps,
        modules,
        restrictions.withReaders(program, Optional.empty()),
        askedThrough);
  }

  Revisions with(ChangeStamps newer) {
    return new Revisions(tables, fences, removed, newer, modules, restrictions, askedThrough);
  }

  Revisions with(Modules newer) {
    return new Revisions(tables, fences, removed, stamps, newer, restrictions, askedThrough);
  }

  Revisions with(Restrictions newer) {
    return new Revisions(tables, fences, removed, stamps, modules, newer, askedThrough);
  }
}
