package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Versions that have ended are kept, so that their answers can be derived again, but only in the
 * room that running programs leave. They count against nobody's quota.
 */
final class EndedVersions {
  private PagedMap<Deployment> programs;
  private long excess;

  private EndedVersions(Fleet fleet, long excess) {
    programs = fleet.programs();
    this.excess = excess;
  }

  /**
   * Forgets as many as the catalog is too full by: first those whose facts have expired, and then
   * the oldest of the author whose history is largest, so that nobody can push out another's.
   */
  static Fleet makeRoom(Fleet fleet) {
    long total = ProgramQuota.SIZE.of(fleet);
    if (total <= ProgramQuota.TOTAL) {
      return fleet;
    }
    var ended = new EndedVersions(fleet, total - ProgramQuota.TOTAL);
    ended.forgetExpired(fleet.retention().expiredThrough());
    ended.forgetLargest();
    return fleet.with(fleet.version(), ended.programs, fleet.revisions());
  }

  private void forgetExpired(long expiredThrough) {
    for (Deployment program : programs.values()) {
      Versions versions = program.options().versions();
      int ended = versions.ended().size();
      int count = 0;
      while (count < ended && versions.stored().get(count + 1).from() <= expiredThrough) {
        count++;
      }
      if (count > 0) {
        excess -= forget(program, count);
      }
    }
  }

  private void forgetLargest() {
    var byAuthor = new TreeMap<String, Long>();
    var byProgram = new TreeMap<String, Map<String, Long>>();
    for (Deployment program : programs.values()) {
      long size = program.options().versions().endedSize();
      byAuthor.merge(program.author(), size, Long::sum);
      byProgram.computeIfAbsent(program.author(), _ -> new TreeMap<>()).put(program.name(), size);
    }
    while (excess > 0 && byAuthor.values().stream().anyMatch(size -> size > 0)) {
      String author = largest(byAuthor);
      Map<String, Long> own = requireNonNull(byProgram.get(author));
      Deployment program = requireNonNull(programs.get(largest(own)));
      // A quarter at a time, so that a long list of small versions takes few rounds.
      long freed = forget(program, Math.ceilDiv(program.options().versions().ended().size(), 4));
      own.merge(program.name(), -freed, Long::sum);
      byAuthor.merge(author, -freed, Long::sum);
      excess -= freed;
    }
  }

  private static String largest(Map<String, Long> sizes) {
    return Collections.max(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Says how much room that has made. */
  private long forget(Deployment program, int count) {
    Versions before = program.options().versions();
    Versions after = before.withoutOldest(count);
    programs = programs.with(program.name(), program.with(program.options().withVersions(after)));
    return before.size() - after.size();
  }
}
