package dev.tallymark.node.fleet;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The names of the programs that were removed last. A copy of the catalog from before such a
 * removal means another program by that name.
 *
 * @param versions by name, the version that removed it. The empty name stands for all those that
 *     are no longer listed, and has the newest of their versions.
 */
public record RemovedNames(SortedMap<String, Long> versions) {
  public static final RemovedNames NONE = new RemovedNames(Collections.emptySortedMap());

  static final int KEPT = 1_024;
  private static final String ALL_OTHERS = "";

  /** No copy of this version or a later one has a removed program under the name. */
  public long freeSince(String name) {
    return versions.getOrDefault(name, versions.getOrDefault(ALL_OTHERS, 0L));
  }

  RemovedNames with(String name, long version) {
    if (QuestionName.isQuestion(name)) {
      return this;
    }
    var more = new TreeMap<>(versions);
    more.put(name, version);
    if (more.size() > KEPT) {
      String oldest =
          Collections.min(more.tailMap(ALL_OTHERS, false).entrySet(), Map.Entry.comparingByValue())
              .getKey();
      more.put(ALL_OTHERS, more.remove(oldest));
    }
    return new RemovedNames(Collections.unmodifiableSortedMap(more));
  }
}
