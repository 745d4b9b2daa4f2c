package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What seals say of a pack's strays. Thousands may wait for a backfill without moving, so it is
 * worked out again only when one of them has changed (I6).
 */
final class PackSummary {
  /** All that the strays' places depend on. One that is at the pack's position is not listed. */
  private record PlacesKey(long revision, long unlistedAt) {}

  /** All that decides who is far behind. {@code groups} counts the old groups of strays. */
  private record BehindKey(long revision, long groups, long starts, int running) {}

  private final CommittedLog log;
  private final Parts parts;
  private final Pack pack;
  private Coverage coverage = Coverage.nothing();
  private ProgramSet backfilling = ProgramSet.NONE;
  private @Nullable PlacesKey placesKey;
  private @Nullable BehindKey behindKey;

  PackSummary(CommittedLog log, Parts parts, Pack pack) {
    this.log = log;
    this.parts = parts;
    this.pack = pack;
  }

  Coverage coverage() {
    long usual = pack.position();
    if (pack.strayCount() == 0) {
      return Coverage.level(Sealer.reach(log, usual));
    }
    var key = new PlacesKey(pack.revision(), pack.strays().containsKey(usual) ? usual : -1);
    if (!key.equals(placesKey)) {
      placesKey = key;
      var reaches = new Long2ObjectOpenHashMap<Reach>();
      pack.straysBefore(Long.MAX_VALUE)
          .map(group -> group.getFirst().position)
          .forEach(position -> reaches.put((long) position, Sealer.reach(log, position)));
      reaches.remove(usual);
      coverage =
          Coverage.listing(
              Reach.START,
              reaches.isEmpty() ? ProgramSet.NONE : pack.strayIds(),
              id -> pack.stray(id) instanceof Pack.Stray one ? reaches.get(one.position) : null);
    }
    return coverage.withUsual(Sealer.reach(log, usual));
  }

  /** The strays that run here, and are before {@code recent}. */
  ProgramSet backfilling(long recent) {
    long groups = pack.strayCount() == 0 ? 0 : pack.straysBefore(recent).count();
    if (groups == 0) {
      return ProgramSet.NONE;
    }
    var key = new BehindKey(pack.revision(), groups, parts.starts(), parts.runningCount());
    if (!key.equals(behindKey)) {
      behindKey = key;
      // Until a new program has been placed, nobody can tell how far behind it is.
      backfilling =
          pack.strayIds()
              .filter(
                  id ->
                      pack.stray(id) instanceof Pack.Stray one
                          && one.placed
                          && one.position < recent
                          && parts.running(id) != null);
    }
    return backfilling;
  }
}
