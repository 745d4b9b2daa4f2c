package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How far behind its progress a change of a program could derive an answer again, or another total
 * for its key. That is two look-backs: one to the rows that catch up, and one from those to the
 * rows that they are held against. A row whose deadline a table gives can be listed again at any
 * age.
 *
 * @param lookBacks by some versions' numbers. Each stands for the versions before it too.
 */
public record ChangeReach(NavigableMap<Integer, Long> lookBacks) {
  private static final long ALL_HISTORY = Time.FOR_EVER;

  /** Analyzes the last two versions, and the last of each other text. That is work for a worker. */
  public static ChangeReach of(
      Deployment program, long progress, Genesis genesis, Revisions revisions) {
    var planner = new RunPlanner(genesis);
    var analyses = new VersionAnalyses(genesis, revisions);
    long now = Math.clamp(progress, -LookBack.LAST_CLOCK, LookBack.LAST_CLOCK);
    var lookBacks = new TreeMap<Integer, Long>();
    var texts = new HashSet<String>();
    List<ProgramVersion> newestFirst = program.history().reversed();
    for (ProgramVersion version : newestFirst) {
      if (texts.add(version.source()) || lookBacks.size() < 2) {
        lookBacks.put(
            version.number(),
            analyses.hasListedDeadlines(version)
                ? ALL_HISTORY
                : planner.lookBackOfChange(version, now, revisions).orElse(ALL_HISTORY));
      }
    }
    return new ChangeReach(lookBacks);
  }

  public int newestVersion() {
    return lookBacks.lastKey();
  }

  /** Whether a change at this progress or later could meet an answer of that version and stamp. */
  public boolean covers(int version, long stamp, long progress) {
    long own =
        lookBacks.ceilingEntry(version) instanceof Map.Entry<Integer, Long> known
            ? known.getValue()
            : ALL_HISTORY;
    long longest = Math.max(own, lookBacks.lastEntry().getValue());
    return progress != Time.FOR_EVER
        && (longest == ALL_HISTORY || progress == Time.NEVER || stamp > progress - 2 * longest);
  }
}
