package dev.tallymark.tally.arrange;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the programs of a twin that have filled the disk. Rows leave only when every reader that
 * holds them has gone, so the choice is between groups of readers.
 *
 * <p>Arrangements that are still being backfilled go first, so that live programs go on. Among
 * those, the author who holds the most loses, so that nobody can push another's program out with
 * many small arrangements. Of that author's groups, the one goes that frees most for each program.
 */
public final class RowHoarders {
  /** Backfills that hold less than this part of all the room are not why it ran out. */
  private static final int LEAST_BACKFILL_PART = 16;

  /** The readers that hold one arrangement furthest back, and about what they alone hold. */
  public record Group<R>(List<R> readers, int programs, Set<String> authors, double bytes) {}

  /** One arrangement, and the groups that could free some of it. */
  public record Hoard<R>(long bytes, boolean isBackfilling, List<Group<R>> groups) {
    /** State that one program has to itself. */
    public static <R> Hoard<R> of(R owner, String author, long bytes) {
      return new Hoard<>(
          bytes, false, List.of(new Group<>(List.of(owner), 1, Set.of(author), (double) bytes)));
    }
  }

  private RowHoarders() {}

  /**
   * @param present how far most depots have closed
   */
  static List<Hoard<Long>> hoardsOf(
      Collection<SharedArrangement> all, Set<Long> backfilling, long present) {
    return all.stream()
        .map(one -> new Hoard<>(bytesOf(one), backfilling.contains(one.id), groupsOf(one, present)))
        .toList();
  }

  public static <R> List<R> among(List<Hoard<R>> all) {
    List<Hoard<R>> behind = all.stream().filter(Hoard::isBackfilling).toList();
    var groups = new ArrayList<Group<R>>();
    var charges = new TreeMap<String, Double>();
    for (Hoard<R> one : bytesOf(behind) > bytesOf(all) / LEAST_BACKFILL_PART ? behind : all) {
      var shares = new TreeMap<String, Double>();
      for (Group<R> group : one.groups) {
        groups.add(group);
        group.authors.forEach(
            author -> shares.merge(author, group.bytes / group.authors.size(), Math::max));
      }
      shares.forEach((author, share) -> charges.merge(author, share, Double::sum));
    }
    return charges.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .flatMap(
            author ->
                groups.stream()
                    .filter(group -> group.authors.contains(author.getKey()))
                    .max(Comparator.comparingDouble(group -> group.bytes / group.programs)))
        .map(Group::readers)
        .orElse(List.of());
  }

  /** The first group is those that hold the oldest rows, and each further one adds the next. */
  private static List<Group<Long>> groupsOf(SharedArrangement one, long present) {
    long oldest = one.oldestClock();
    // A row from a scanner with a wrong clock says nothing of where the others lie.
    long newest = one.rows.greatestClock();
    double span = (double) (present > oldest ? Math.min(newest, present) : newest) - oldest;
    var readers = new ArrayList<>(one.readers);
    readers.sort(Comparator.comparingLong(reader -> reader.input.floor()));
    var groups = new ArrayList<Group<Long>>();
    var programs = new HashSet<Long>();
    var authors = new HashSet<String>();
    List<Long> owners = readers.stream().map(reader -> reader.name.program()).toList();
    double partBefore = 0;
    for (int count = 1; count <= readers.size(); count++) {
      programs.add(readers.get(count - 1).name.program());
      authors.add(readers.get(count - 1).author);
      double part =
          count == readers.size()
              ? 1
              : Math.min(
                  1, ((double) readers.get(count).input.floor() - oldest) / Math.max(1, span));
      if (part > partBefore) {
        partBefore = part;
        groups.add(
            new Group<>(
                owners.subList(0, count),
                programs.size(),
                Set.copyOf(authors),
                part * bytesOf(one)));
      }
    }
    return groups;
  }

  private static long bytesOf(SharedArrangement one) {
    return one.rows.heapBytes() + one.rows.diskBytes();
  }

  private static <R> long bytesOf(List<Hoard<R>> some) {
    return some.stream().mapToLong(Hoard::bytes).sum();
  }
}
