package dev.tallymark.tally.answers;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Report;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells which programs would stand still if one twin of a shard were left alone: those that are
 * live at the other, and have yet to get as far here as they were there some seconds ago.
 */
final class TwinLags {
  /** A twin is compared with a report that is between one and two of these old. */
  private static final long SLACK_MILLIS = 2_500;

  /** A program that is further behind its twin's others, by the facts' clock, is not live there. */
  private static final long LIVE_MILLIS = 60_000;

  private record Recent(Report older, Report newer, long newerAt, Report latest) {}

  private static final Recent UNHEARD =
      new Recent(Report.NOTHING, Report.NOTHING, 0, Report.NOTHING);

  private final Map<TwinName, Recent> recent = new HashMap<>();

  void heard(TwinName twin, Report report, long now) {
    Recent before = recent.get(twin);
    if (before == null) {
      recent.put(twin, new Recent(report, report, now, report));
    } else if (now - before.newerAt >= SLACK_MILLIS) {
      recent.put(twin, new Recent(before.newer, report, now, report));
    } else {
      recent.put(twin, new Recent(before.older, before.newer, before.newerAt, report));
    }
  }

  long countBehind(TwinName twin, TwinName other) {
    Report own = recent.getOrDefault(twin, UNHEARD).latest;
    Report others = recent.getOrDefault(other, UNHEARD).latest;
    Report earlier = recent.getOrDefault(other, UNHEARD).older;
    Long2LongMap here = progressOf(own);
    Long2LongMap there = progressOf(others);
    Long2LongMap goals = progressOf(earlier);
    long behind = 0;
    for (Report.Group group : earlier.groups()) {
      for (long program : group.programs()) {
        if (there.containsKey(program)
            && isLive(there.get(program), group.through())
            && (here.containsKey(program) || own.version() < program)
            && here.getOrDefault(program, Time.NEVER) < goals.get(program)) {
          behind++;
        }
      }
    }
    return behind;
  }

  private static boolean isLive(long progress, long usual) {
    return Saturating.add(progress, LIVE_MILLIS) >= usual;
  }

  private static Long2LongMap progressOf(Report report) {
    var progress = new Long2LongOpenHashMap();
    report.since(Report.NOTHING, progress::put);
    return progress;
  }
}
